package dev.ebb.runtime.eventtime;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.runtime.watermark.Watermark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the blocks of a {@link PartitionWatermark}, and keeps only its stored form between them. */
final class TestPartition {
  static final long START_MS = 1_800_000_000_000L;

  private static final Codec<PartitionProgress> CODEC =
      new RevisionCodec<>(PartitionProgress.class, Revision.LATEST);

  long timeMs = START_MS;

  private final EventTimeSettings settings;
  private List<SourceTable.Entry> sources = List.of();
  private byte[] stored;
  private long updateTimeMs;

  TestPartition(EventTimeSettings settings, PartitionProgress progress) {
    this.settings = settings;
    stored = CODEC.toByteArray(progress);
    runBlock(null, null);
  }

  PartitionProgress getProgress() {
    return CODEC.fromByteArray(stored);
  }

  int getStoredBytes() {
    return stored.length;
  }

  Watermark getWatermark() {
    return getProgress().merged().current().limitConfirmedTime(timeMs);
  }

  void sendBatch(long producerId, long... eventTimesMs) {
    sendStampedBatch(producerId, timeMs, eventTimesMs);
  }

  void sendStampedBatch(long producerId, long timestampMs, long... eventTimesMs) {
    runBlock(
        null,
        new BatchSender.Producer(producerId, timestampMs, 0, eventTimesMs.length),
        eventTimesMs);
  }

  void sendForwardedBatch(long producerId) {
    runBlock(
        null, new BatchSender.Producer(producerId, timeMs, 0, 1, /* isForwarded= */ true), timeMs);
  }

  void sendSourceBatch(long caughtUpTimeMs, long maxTimestampMs, long... eventTimesMs) {
    var report =
        new SourceReport(
            -2, "upstream", 0, caughtUpTimeMs, 0, maxTimestampMs, /* isRetired= */ false);
    sources = List.of(new SourceTable.Entry(report, timeMs, caughtUpTimeMs, 0));
    runBlock(null, report, eventTimesMs);
  }

  /** Lets {@code durationMs} pass, with a block at each time that the partition asks for. */
  void advanceTime(long durationMs) {
    long endMs = timeMs + durationMs;
    while (updateTimeMs <= endMs) {
      timeMs = updateTimeMs;
      runBlock(null, null);
    }
    timeMs = endMs;
  }

  /** Runs {@code action} after each of the next {@code seconds}. */
  void repeatEachSecond(int seconds, Runnable action) {
    for (int second = 0; second < seconds; second++) {
      advanceTime(1000);
      action.run();
    }
  }

  void stallFor(IngressStall.Kind kind, long durationMs) {
    timeMs += durationMs;
    runBlock(IngressStall.of(kind, timeMs - durationMs, timeMs), null);
  }

  void resetConnections(long delayMs) {
    runBlock(
        new IngressStall(
            IngressStall.Kind.BACKPRESSURE, timeMs, timeMs, 0, List.of(), List.of(), delayMs),
        null);
  }

  void applyStall(IngressStall.Kind kind, List<Long> delayedIds, List<Long> refusedIds) {
    runBlock(new IngressStall(kind, timeMs, timeMs, 0, delayedIds, refusedIds, 0), null);
  }

  void refuseBatch(long producerId) {
    applyStall(IngressStall.Kind.BACKPRESSURE, List.of(), List.of(producerId));
  }

  private void runBlock(
      @Nullable IngressStall stall, @Nullable BatchSender sender, long... eventTimesMs) {
    var partition = new PartitionWatermark(settings, getProgress(), timeMs);
    if (stall != null) {
      partition.applyStall(stall, timeMs);
    }
    var times = new BatchTimes();
    partition.applyUpdate(new PartitionUpdate(sources, null, times, timeMs));
    for (long eventTimeMs : eventTimesMs) {
      times.addTime(eventTimeMs, timeMs, /* isAheadOfSource= */ false);
    }
    partition.applyUpdate(new PartitionUpdate(sources, sender, times, timeMs));
    stored = CODEC.toByteArray(partition.takeSnapshot());
    updateTimeMs = partition.getUpdateTimeMs();
  }
}
