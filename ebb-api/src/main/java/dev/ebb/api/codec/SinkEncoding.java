package dev.ebb.api.codec;

import java.util.function.Function;

/**
 * Marks an encoding that only a sink or a checksum gets. It is no key of any state, so a format may
 * normalize an order that must otherwise be that of earlier releases. Pipelines have no use for
 * this class.
 */
public final class SinkEncoding {
  private static final ScopedValue<Boolean> ACTIVE = ScopedValue.newInstance();
  private static final ScopedValue.Carrier ACTIVE_BINDING = ScopedValue.where(ACTIVE, true);

  private SinkEncoding() {}

  public static boolean isActive() {
    return ACTIVE.isBound();
  }

  /** Applies {@code formatter} to {@code record}, during which {@link #isActive} is true. */
  public static <T, R> R formatRecord(Function<T, R> formatter, T record) {
    return ACTIVE_BINDING.call(() -> formatter.apply(record));
  }

  /** Runs {@code step}, during which {@link #isActive} is true. */
  public static void runStep(Runnable step) {
    ACTIVE_BINDING.run(step);
  }
}
