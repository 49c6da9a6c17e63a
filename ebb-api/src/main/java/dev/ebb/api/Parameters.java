package dev.ebb.api;

import java.util.Optional;

/** The {@code --param} values of a deployment. One that the pipeline never reads is an error. */
public interface Parameters {
  Optional<String> getString(String name);

  /**
   * Returns the content of the file that the parameter names. It is read once, at deployment, and
   * stored with the pipeline, so every worker and every replay sees the same bytes.
   */
  Optional<byte[]> getFile(String name);

  default int getInt(String name, int defaultValue) {
    try {
      return getString(name).map(Integer::parseInt).orElse(defaultValue);
    } catch (NumberFormatException _) {
      // The cause would quote the value, which may be a secret.
      throw new IllegalArgumentException("parameter '" + name + "' must be an integer");
    }
  }
}
