package dev.ebb.connectors.sink;

import dev.ebb.api.Message;
import dev.ebb.api.sink.WritePolicy;
import dev.ebb.gateway.batch.BatchEncoder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Sizes a sink's transactions so that they finish well within the target's timeout, unless the sink
 * has a policy. A quota or a slow link shows only in their durations, so their size starts small. A
 * commit that is slow at any size needs large ones instead, and a tiny write tells the two apart.
 */
final class WriteLimit {
  private static final long PROBE_BYTES = 1 << 10;
  private static final long MIN_WRITE_BYTES = 16 << 10;

  /** For the part of a write's duration that depends on its size. */
  private static final long TARGET_NANOS = Duration.ofSeconds(5).toNanos();

  /** A quota allows a burst, so one short write says little about a much larger one. */
  private static final int GROWTH_FACTOR = 2;

  private static final int GROWTH_FACTOR_OF_SLOW_COMMITS = 8;

  private final boolean allowsSeveralRecords;
  private final @Nullable WritePolicy policy;
  private long maxWriteBytes = MIN_WRITE_BYTES;
  private long writeBytes;
  private long fixedNanos;
  private boolean isProbing;

  WriteLimit(boolean allowsSeveralRecords, @Nullable WritePolicy policy) {
    this.allowsSeveralRecords = allowsSeveralRecords;
    this.policy = policy;
  }

  void beginWrite() {
    writeBytes = 0;
  }

  boolean hasRoom() {
    long limitBytes = policy != null ? policy.maxBytes() : isProbing ? PROBE_BYTES : maxWriteBytes;
    return allowsSeveralRecords && writeBytes < limitBytes;
  }

  void addRecord(Message message) {
    writeBytes += BatchEncoder.estimateSize(message);
  }

  /** Returns how long even a tiny write takes, as far as that is known. */
  Duration getFixedDuration() {
    return Duration.ofNanos(fixedNanos);
  }

  /** Adapts the limit to the {@code duration} of the last write. */
  void recordDuration(Duration duration) {
    if (isProbing || policy != null) {
      isProbing = false;
      fixedNanos = duration.toNanos();
      return;
    }
    fixedNanos = Math.min(fixedNanos, duration.toNanos());
    double factor =
        Math.min(
            fixedNanos > TARGET_NANOS / GROWTH_FACTOR
                ? GROWTH_FACTOR_OF_SLOW_COMMITS
                : GROWTH_FACTOR,
            (double) TARGET_NANOS / (duration.toNanos() - fixedNanos));
    // A limit that hardly grows although it is small may be held down by a fixed duration.
    isProbing =
        factor < GROWTH_FACTOR
            && maxWriteBytes < 2 * MIN_WRITE_BYTES
            && writeBytes >= maxWriteBytes;
    maxWriteBytes =
        Math.max(factor < 1 ? MIN_WRITE_BYTES : maxWriteBytes, (long) (factor * writeBytes));
  }

  /** The write may have timed out for its size. */
  void recordFailure() {
    maxWriteBytes = MIN_WRITE_BYTES;
    fixedNanos = 0;
  }
}
