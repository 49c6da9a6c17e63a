package dev.ebb.runtime.eventtime;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.runtime.watermark.Watermark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the blocks of a {@link PartitionWatermark}, and keeps only its stored form between them. */
final class TestPartition {
  static final long START_MS = 1_800_000_000_000L;

  private static final Codec<PartitionProgress> CODEC = Codecs.ofRecord(PartitionProgress.class);

  long timeMs = START_MS;

  private final EventTimeSettings settings;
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
    runBlock(null, new BatchSender.Producer(producerId, timeMs, 0), eventTimesMs);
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

  void refuseBatch(long producerId) {
    runBlock(
        new IngressStall(
            IngressStall.Kind.BACKPRESSURE, timeMs, timeMs, 0, List.of(), List.of(producerId), 0),
        null);
  }

  private void runBlock(
      @Nullable IngressStall stall, @Nullable BatchSender sender, long... eventTimesMs) {
    var partition = new PartitionWatermark(settings, getProgress(), timeMs);
    if (stall != null) {
      partition.applyStall(stall, timeMs);
    }
    var times = new BatchTimes();
    partition.applyUpdate(new PartitionUpdate(List.of(), null, times, timeMs));
    for (long eventTimeMs : eventTimesMs) {
      times.addTime(eventTimeMs, /* isAheadOfSource= */ false);
    }
    partition.applyUpdate(new PartitionUpdate(List.of(), sender, times, timeMs));
    stored = CODEC.toByteArray(partition.takeSnapshot());
    updateTimeMs = partition.getUpdateTimeMs();
  }
}
