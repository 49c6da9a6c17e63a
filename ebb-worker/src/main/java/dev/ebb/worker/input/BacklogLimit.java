package dev.ebb.worker.input;

import java.time.Duration;

/**
 * Bounds an inbox by the time that its task needs for it. The bound applies only to a task that has
 * lately been behind, so it never delays a rise of the load that the task can follow.
 */
public final class BacklogLimit {
  private static final long MAX_QUEUE_DELAY_MS = 500;

  /** Throttled senders have a backlog of their own, which would fill the inbox at once. */
  private static final long HOLD_MS = 5000;

  /** A task that waits for reads, and not for the CPU, needs queued records to overlap them. */
  private static final long MIN_EXECUTION_NANOS = Duration.ofMillis(250).toNanos();

  private static final long MAX_WINDOW_RECORDS = 1L << 40;

  private long maxRecordCount = Long.MAX_VALUE;
  private long holdEndMs = Long.MIN_VALUE;
  private boolean isActive;
  private long windowRecordCount = MAX_WINDOW_RECORDS;

  /** Allows twice as many records as the task has processed in the latest report interval. */
  public void recordThroughput(long recordCount, long executionNanos) {
    if (recordCount > 0) {
      maxRecordCount =
          Math.max(
              2 * recordCount, recordCount * MIN_EXECUTION_NANOS / Math.max(executionNanos, 1));
    }
  }

  /** {@code delayMs} is the age of the oldest block that is not processed. */
  public void recordQueueDelay(long delayMs, long nowMs) {
    if (delayMs > MAX_QUEUE_DELAY_MS) {
      holdEndMs = nowMs + HOLD_MS;
    }
    isActive = nowMs < holdEndMs;
  }

  /**
   * After a congestion of later tasks, the input doubles with each tick, starting from one batch.
   */
  public void recordTick(boolean isOutboxCongested) {
    windowRecordCount = isOutboxCongested ? 1 : Math.min(2 * windowRecordCount, MAX_WINDOW_RECORDS);
  }

  public boolean isReachedBy(long queuedRecordCount) {
    return queuedRecordCount >= windowRecordCount
        || (isActive && queuedRecordCount >= maxRecordCount);
  }
}
