package dev.ebb.worker.operator;

import dev.ebb.api.Stage;
import java.util.Objects;

/** A keyed stage whose timers follow its watermark instead of the task's time. */
final class EventTimeKeyedOperator extends KeyedOperator {
  EventTimeKeyedOperator(ChainContext chain, Stage stage, Stage.KeyedProcess process) {
    super(chain, stage, process);
  }

  @Override
  public long getWatermarkMs() {
    return Objects.requireNonNull(watermark).getTimeMs();
  }

  @Override
  long getTimerClockMs() {
    return getWatermarkMs();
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
