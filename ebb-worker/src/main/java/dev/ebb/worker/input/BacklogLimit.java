package dev.ebb.worker.input;

import java.time.Duration;

/**
 * Bounds an inbox by the time that its task needs for it. The bound applies only to a task that has
 * lately been behind, so it never delays a rise of the load that the task can follow.
 */
public final class BacklogLimit {
  private static final long MAX_QUEUE_DELAY_MS = 500;

  /** Throttled senders have a backlog of their own, which would fill the inbox at once. */
  private static final long HOLD_MS = 20_000;

  /** A task that waits for reads, and not for the CPU, needs queued records to overlap them. */
  private static final long MIN_EXECUTION_NANOS = Duration.ofMillis(250).toNanos();

  private static final long MAX_WINDOW_RECORDS = 1 << 20;

  /**
   * A third of a second, a batch's wait for capacity and a commit fit a request timeout of 1.5 s.
   */
  private static final int INGRESS_QUEUES_PER_INTERVAL = 3;

  /** The longest flush interval is a fifth of a report interval. */
  private static final int WINDOWS_PER_INTERVAL = 5;

  private long maxRecordCount = Long.MAX_VALUE;
  private long maxIngressRecordCount = Long.MAX_VALUE;
  private long holdEndMs = Long.MIN_VALUE;
  private boolean isActive;
  private long windowRecordCount = MAX_WINDOW_RECORDS;
  private long meanRecordCount;

  /** Allows twice as many records as the task has processed in the latest report interval. */
  public void recordThroughput(long recordCount, long executionNanos) {
    meanRecordCount = (meanRecordCount + recordCount) / 2;
    if (recordCount > 0) {
      maxIngressRecordCount = Math.ceilDiv(recordCount, INGRESS_QUEUES_PER_INTERVAL);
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
   * After a congestion of later tasks, the input falls quickly, and rises slowly. It falls only to
   * the recent throughput, so a short congestion costs no more than its duration.
   */
  public void recordTick(boolean isOutboxCongested) {
    windowRecordCount =
        Math.clamp(
            isOutboxCongested ? windowRecordCount / 4 : windowRecordCount * 5 / 4 + 1,
            Math.clamp(meanRecordCount / WINDOWS_PER_INTERVAL, 1, MAX_WINDOW_RECORDS),
            MAX_WINDOW_RECORDS);
  }

  /** Returns the bound on the records, or {@link Long#MAX_VALUE} while none applies. */
  public long getActiveLimit() {
    return isActive ? maxRecordCount : Long.MAX_VALUE;
  }

  /** Continues with the {@link #getActiveLimit} of the task's previous owner. */
  public void adoptLimit(long recordCount, long nowMs) {
    if (recordCount != Long.MAX_VALUE) {
      maxRecordCount = recordCount;
      recordQueueDelay(Long.MAX_VALUE, nowMs);
    }
  }

  /** Returns whether the input has recovered fully from the last congestion. */
  public boolean isWindowOpen() {
    return windowRecordCount == MAX_WINDOW_RECORDS;
  }

  /**
   * Returns whether a further batch would wait so long for a saturated CPU that its producer could
   * time out, and resend all its requests.
   */
  public boolean isIngressLimitReachedBy(long queuedRecordCount) {
    return queuedRecordCount >= maxIngressRecordCount;
  }

  public boolean isReachedBy(long queuedRecordCount) {
    return queuedRecordCount >= Math.min(windowRecordCount, getActiveLimit());
  }
}
