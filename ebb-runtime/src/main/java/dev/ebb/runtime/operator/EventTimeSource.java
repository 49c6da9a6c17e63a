package dev.ebb.runtime.operator;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.runtime.eventtime.BatchTimes;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.eventtime.PartitionProgress;
import dev.ebb.runtime.eventtime.PartitionWatermark;
import dev.ebb.runtime.eventtime.compat.LegacyPartitionProgress;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.WatermarkPaths;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Connects a {@link PartitionWatermark} to its task. */
final class EventTimeSource implements PartitionSource {
  static final String TABLE_PREFIX = "event-time/";

  private static final Codec<PartitionProgress> CODEC =
      LegacyPartitionProgress.CODEC.addLevels(
          PartitionProgress.class, LegacyPartitionProgress::upgrade);

  private final ChainContext chain;
  private final EventTimeSettings settings;
  private final BatchTimes times;
  private final TaskValue<PartitionProgress> progress;

  /**
   * Null unless the stage leads to a join or a deduplication: event times, like timestamps, can
   * hide a backlog.
   */
  private final @Nullable InputConfirmation joinInput;

  private PartitionWatermark partition;

  EventTimeSource(ChainContext chain, Stage stage, EventTimeSettings settings, BatchTimes times) {
    this.chain = chain;
    this.settings = settings;
    this.times = times;
    progress =
        new TaskValue<>(chain.state, TABLE_PREFIX + stage.name(), CODEC, PartitionProgress.INITIAL);
    joinInput =
        WatermarkPaths.leadsTo(stage, chain.topology.graph(), chain::expiresByConfirmation)
            ? new InputConfirmation(
                chain,
                stage.name(),
                WatermarkPaths.leadsTo(stage, chain.topology.graph(), Stage::isJoin))
            : null;
    partition = new PartitionWatermark(settings, PartitionProgress.INITIAL, chain.timeMs);
  }

  /** See {@link PartitionProgress#mergeShards}. */
  static byte[] mergeStoredValues(
      Collection<byte[]> values,
      Collection<byte[]> inheritedValues,
      Collection<byte[]> allValues,
      EventTimeSettings settings) {
    return CODEC.toByteArray(
        PartitionProgress.mergeShards(
            decodeValues(values),
            decodeValues(inheritedValues),
            decodeValues(allValues),
            settings));
  }

  @Override
  public Watermark loadWatermark() {
    partition = new PartitionWatermark(settings, progress.get(), chain.timeMs);
    if (joinInput != null) {
      joinInput.loadWatermark();
    }
    return progress.get().merged().current();
  }

  @Override
  public void applyStall(IngressStall stall) {
    partition.applyStall(stall, chain.timeMs);
    if (joinInput != null) {
      joinInput.applyStall(stall);
    }
  }

  @Override
  public Watermark updateWatermark() {
    Watermark watermark = partition.applyUpdate(chain.createPartitionUpdate(times));
    times.clear();
    return joinInput == null
        ? watermark
        : watermark.limitConfirmedTime(joinInput.updateWatermark().confirmedTimeMs());
  }

  @Override
  public void finishBlock() {
    progress.set(partition.takeSnapshot());
    if (joinInput != null) {
      joinInput.finishBlock();
    }
  }

  @Override
  public long getSkippedSinceMs() {
    return partition.getSkippedSinceMs();
  }

  @Override
  public long getResumedMs() {
    return partition.getResumedMs();
  }

  @Override
  public long getLagMs() {
    return partition.getLagMs();
  }

  @Override
  public boolean hasStarted() {
    return partition.hasStarted();
  }

  @Override
  public long getUpdateTimeMs() {
    long timeMs = progress.peek() == null ? 0 : partition.getUpdateTimeMs();
    return joinInput == null ? timeMs : Math.min(timeMs, joinInput.getUpdateTimeMs());
  }

  TaskProgress.Tracker describeTracker(List<Integer> readerIndexes, long nowMs) {
    return new TaskProgress.Tracker(
        settings.maxDisorder().toMillis(),
        readerIndexes,
        hasStarted(),
        partition.describeRecovery(nowMs));
  }

  private static List<PartitionProgress> decodeValues(Collection<byte[]> values) {
    return values.stream().map(CODEC::fromByteArray).toList();
  }
}
