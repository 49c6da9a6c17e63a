package dev.ebb.worker.scheduler;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Postpones periodic work while the worker is behind its waves. Most stalls of a shared machine end
 * within a second, and the work would lengthen them. See journal/decisions/latency-tail.md.
 */
public final class CatchUpGate {
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private final LongSupplier clock;
  private final BooleanSupplier isWorkerBehind;
  private boolean isPostponing;
  private long dueNanos;

  CatchUpGate(LongSupplier clock, BooleanSupplier isWorkerBehind) {
    this.clock = clock;
    this.isWorkerBehind = isWorkerBehind;
  }

  /** Returns whether the work starts now. It does not unless {@code isDue}. */
  public boolean tryPass(boolean isDue) {
    long nowNanos = clock.getAsLong();
    if (!isPostponing) {
      dueNanos = nowNanos;
    }
    isPostponing = isDue && nowNanos - dueNanos < MAX_DELAY_NANOS && isWorkerBehind.getAsBoolean();
    return isDue && !isPostponing;
  }
}
