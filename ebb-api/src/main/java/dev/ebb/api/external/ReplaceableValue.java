package dev.ebb.api.external;

import dev.ebb.api.codec.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * An external value that its service replaces if it loses its data. While the value is in use, a
 * cluster checks it periodically, and logs how many replacements each block has seen.
 */
public abstract class ReplaceableValue extends ExternalValue {
  protected ReplaceableValue(String key) {
    super(key);
  }

  /**
   * Asks the service, and returns the value that has replaced {@code latest}, if any. It may block.
   *
   * @throws IOException if there is no such answer; a cluster then continues with {@code latest}
   */
  public abstract Optional<Bytes> fetchReplacement(Bytes latest) throws IOException;

  /**
   * Returns the result of {@link #get}, and then the replacements that the cluster had found at the
   * time of the current call. Any other program sees no replacement.
   */
  public final List<Bytes> getHistory() {
    return RESOLVER.isBound() ? RESOLVER.get().resolveHistory(this) : get().stream().toList();
  }
}
