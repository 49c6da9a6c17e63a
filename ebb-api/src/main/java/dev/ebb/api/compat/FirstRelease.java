package dev.ebb.api.compat;

import java.util.function.Supplier;

/**
 * Reproduces the encodings of release 0.1.0, under which a key's state may still be stored. That
 * release replaced unpaired surrogates, and used Jackson's unmodified mapper.
 */
public final class FirstRelease {
  private static final ScopedValue<Boolean> EMULATED = ScopedValue.newInstance();

  private FirstRelease() {}

  public static boolean isEmulated() {
    return EMULATED.orElse(false);
  }

  /** Returns the result of {@code step}, during which {@link #isEmulated} is true. */
  public static <T> T emulate(Supplier<T> step) {
    return CodecRules.FOURTH_RELEASE.call(() -> ScopedValue.where(EMULATED, true).call(step::get));
  }

  /** Returns the result of {@code step}, during which {@link #isEmulated} is false. */
  public static <T> T suspend(Supplier<T> step) {
    return ScopedValue.where(EMULATED, false).call(step::get);
  }
}
