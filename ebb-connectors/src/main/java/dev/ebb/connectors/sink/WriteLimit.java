package dev.ebb.connectors.sink;

import dev.ebb.api.Message;
import dev.ebb.gateway.batch.BatchEncoder;
import java.time.Duration;

/**
 * Sizes a sink's transactions so that they finish well within the target's timeout. A quota or a
 * slow link shows only in their durations, so their size starts small.
 */
final class WriteLimit {
  private static final long MIN_WRITE_BYTES = 16 << 10;
  private static final Duration TARGET_DURATION = Duration.ofSeconds(5);

  private final boolean allowsSeveralRecords;
  private long maxWriteBytes = MIN_WRITE_BYTES;
  private long writeBytes;

  WriteLimit(boolean allowsSeveralRecords) {
    this.allowsSeveralRecords = allowsSeveralRecords;
  }

  void beginWrite() {
    writeBytes = 0;
  }

  boolean hasRoom() {
    return allowsSeveralRecords && writeBytes < maxWriteBytes;
  }

  void addRecord(Message message) {
    writeBytes += BatchEncoder.estimateSize(message);
  }

  /** Adapts the limit to the {@code duration} of the last write. */
  void recordDuration(Duration duration) {
    double factor = Math.min(2, (double) TARGET_DURATION.toNanos() / duration.toNanos());
    maxWriteBytes =
        Math.max(factor < 1 ? MIN_WRITE_BYTES : maxWriteBytes, (long) (factor * writeBytes));
  }

  /** The write may have timed out for its size. */
  void recordFailure() {
    maxWriteBytes = MIN_WRITE_BYTES;
  }
}
