package dev.ebb.worker.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Revision;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** A keyed stage whose timers follow its watermark instead of the task's time. */
final class EventTimeKeyedOperator extends KeyedOperator {
  /**
   * Further due timers wait for the next block, so that a periodic one that starts in 1970 cannot
   * prevent checkpoints and deploys. The limit is high, as admitted records then overtake them.
   */
  private static final int MAX_BLOCK_CALLS = 4_000_000;

  private long postponedTimeMs = Long.MAX_VALUE;

  EventTimeKeyedOperator(ChainContext chain, Stage stage, Stage.KeyedProcess process) {
    super(chain, stage, process);
  }

  @Override
  public long getWatermarkMs() {
    return Objects.requireNonNull(watermark).getTimeMs();
  }

  @Override
  boolean continueTimers(BooleanSupplier shouldYield) {
    return isFiringTimers() && super.fireTimers(shouldYield);
  }

  @Override
  boolean fireTimers(BooleanSupplier shouldYield) {
    postponedTimeMs = Long.MAX_VALUE;
    if (chain.revision.isBefore(Revision.V3) || getCallNumber() < MAX_BLOCK_CALLS) {
      return releaseDeferredTimers() || super.fireTimers(shouldYield);
    }
    long dueTimeMs = findEarliestDueTimeMs();
    if (dueTimeMs <= getWatermarkMs()) {
      postponedTimeMs = dueTimeMs;
    }
    return false;
  }

  @Override
  long getPostponedTimeMs() {
    return postponedTimeMs;
  }

  @Override
  long getTimerClockMs() {
    return getWatermarkMs();
  }

  @Override
  long getReachedTimeMs() {
    return getWatermarkMs();
  }

  @Override
  boolean mustDeferSuccessors() {
    return false;
  }

  @Override
  long getPassedTimeMs(long timeMs) {
    return getWatermarkMs();
  }

  @Override
  long getWakeupTimeMs() {
    return Long.MAX_VALUE;
  }
}
