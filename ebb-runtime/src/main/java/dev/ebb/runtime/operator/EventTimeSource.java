package dev.ebb.runtime.operator;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.api.codec.Codec;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.runtime.eventtime.BatchTimes;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.eventtime.PartitionProgress;
import dev.ebb.runtime.eventtime.PartitionWatermark;
import dev.ebb.runtime.eventtime.compat.LegacyPartitionProgress;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.watermark.Watermark;
import java.util.Collection;
import java.util.List;

/** Connects a {@link PartitionWatermark} to its task. */
final class EventTimeSource implements PartitionSource {
  static final String TABLE_PREFIX = "event-time/";

  private static final Codec<PartitionProgress> CODEC =
      LegacyPartitionProgress.CODEC.addVersion(
          PartitionProgress.class, LegacyPartitionProgress::upgrade);

  private final ChainContext chain;
  private final EventTimeSettings settings;
  private final BatchTimes times;
  private final TaskValue<PartitionProgress> progress;
  private PartitionWatermark partition;

  EventTimeSource(
      ChainContext chain, String stageName, EventTimeSettings settings, BatchTimes times) {
    this.chain = chain;
    this.settings = settings;
    this.times = times;
    progress =
        new TaskValue<>(chain.state, TABLE_PREFIX + stageName, CODEC, PartitionProgress.INITIAL);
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
    return progress.get().merged().current();
  }

  @Override
  public void applyStall(IngressStall stall) {
    partition.applyStall(stall, chain.timeMs);
  }

  @Override
  public Watermark updateWatermark() {
    Watermark watermark = partition.applyUpdate(chain.createPartitionUpdate(times));
    times.clear();
    return watermark;
  }

  @Override
  public void finishBlock() {
    progress.set(partition.takeSnapshot());
  }

  @Override
  public long getSkippedSinceMs() {
    return partition.getSkippedSinceMs();
  }

  @Override
  public boolean hasStarted() {
    return partition.hasStarted();
  }

  @Override
  public long getUpdateTimeMs() {
    return progress.peek() == null ? 0 : partition.getUpdateTimeMs();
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
