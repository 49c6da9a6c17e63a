package dev.ebb.simulated.cluster;

import org.jspecify.annotations.Nullable;

/** The assertion that fails a seed. */
public final class Checks {
  private Checks() {}

  /** Throws {@link AssertionError} with the formatted message unless {@code condition} holds. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  public static void require(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new AssertionError(format.formatted(arguments));
    }
  }
}
