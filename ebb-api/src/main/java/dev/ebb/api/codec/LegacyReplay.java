package dev.ebb.api.codec;

import java.util.function.Supplier;

/**
 * Marks the replay of inputs that release 0.1.0 logged. Its codecs and formats lost information,
 * and a replay must repeat that to give the same outputs. Pipelines have no use for this class.
 */
public final class LegacyReplay {
  private static final ScopedValue<Boolean> ACTIVE = ScopedValue.newInstance();

  private LegacyReplay() {}

  public static boolean isActive() {
    return ACTIVE.isBound();
  }

  /** Returns the result of {@code replay}, during which {@link #isActive} is true. */
  public static <T> T call(Supplier<T> replay) {
    return ScopedValue.where(ACTIVE, true).call(replay::get);
  }
}
