package dev.ebb.runtime.operator;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.runtime.eventtime.BatchTimes;
import dev.ebb.runtime.eventtime.compat.LegacyPartitionProgress;
import dev.ebb.runtime.eventtime.compat.Stall;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.watermark.Watermark;

/** Takes the place of an {@link EventTimeSource} in the blocks of earlier releases. */
final class ReplayedEventTimeSource implements WatermarkSource {
  private final ChainContext chain;
  private final EventTimeSettings settings;
  private final BatchTimes times;
  private final TaskValue<LegacyPartitionProgress> progress;

  ReplayedEventTimeSource(
      ChainContext chain, String stageName, EventTimeSettings settings, BatchTimes times) {
    this.chain = chain;
    this.settings = settings.withMaxSkew(settings.maxSkew());
    this.times = times;
    progress =
        new TaskValue<>(
            chain.state,
            EventTimeSource.TABLE_PREFIX + stageName,
            LegacyPartitionProgress.CODEC,
            LegacyPartitionProgress.INITIAL);
  }

  @Override
  public Watermark loadWatermark() {
    return progress.get().merged().current();
  }

  void applyStall(Stall stall) {
    progress.set(progress.get().applyStall(stall, settings, chain.timeMs));
  }

  @Override
  public Watermark updateWatermark() {
    LegacyPartitionProgress previous = progress.get();
    progress.set(previous.applyUpdate(chain.createPartitionUpdate(times), settings));
    times.clear();
    if (progress.get().hasTakenIdleStepSince(previous, settings)) {
      chain.requestWatermarkRepeat();
    }
    return loadWatermark();
  }

  @Override
  public long getUpdateTimeMs() {
    return 0; // The log decides when the blocks of a replay run.
  }
}
