package dev.ebb.runtime.operator;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.api.Stage;
import dev.ebb.runtime.eventtime.BatchTimes;
import dev.ebb.runtime.eventtime.SourceReport;
import java.util.function.ToLongFunction;

/** Passes records on, and collects their event times for the partition's watermark. */
final class EventTimeOperator extends Operator {
  private final ToLongFunction<Object> timeSelector;
  private final EventTimeSettings settings;
  private final long maxSkewMs;
  private final BatchTimes times = new BatchTimes();

  EventTimeOperator(ChainContext chain, Stage stage, Stage.EventTime eventTime) {
    super(chain, stage);
    timeSelector = eventTime.timeSelector();
    settings = eventTime.settings();
    maxSkewMs = settings.maxSkew().toMillis();
  }

  WatermarkSource createWatermarkSource() {
    return new EventTimeSource(chain, stage, settings, times);
  }

  @Override
  CallLoop createLoop() {
    return CallLoop.create(this, (record, _) -> process(record));
  }

  private void process(Object record) {
    long timeMs = Math.max(0, timeSelector.applyAsLong(record));
    chain.state.rethrowMiss();
    if (watermark != null && !chain.isSpeculative && timeMs - chain.timeMs <= maxSkewMs) {
      times.addTime(
          timeMs,
          chain.timeMs,
          chain.sender instanceof SourceReport source
              && Math.min(timeMs, chain.timeMs) - source.maxTimestampMs() > maxSkewMs);
    }
    emit(record);
  }
}
