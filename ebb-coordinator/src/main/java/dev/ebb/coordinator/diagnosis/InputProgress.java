package dev.ebb.coordinator.diagnosis;

import dev.ebb.cluster.control.TaskReport;

/**
 * How far one task has admitted its input. A throttled producer keeps its records, so only their
 * timestamps show how fast it creates them, and how long they wait. Times are the cluster's.
 */
final class InputProgress {
  /** A worker reports once a second. */
  private static final long REPORT_TIMEOUT_MS = 2000;

  /** A refused producer retries within this time. */
  private static final long THROTTLING_TIMEOUT_MS = 3000;

  /** A Kafka client waits 30 s for a silent node, and only then finds the task's next owner. */
  private static final long REDIRECT_TIMEOUT_MS = 45_000;

  /** Timestamps that are further from their expected range are not times of creation. */
  private static final long TIMESTAMP_TOLERANCE_MS = 2000;

  private static final double SMOOTHING_MS = 3000;

  /** All input that was created before this time has been admitted. */
  private long admittedUntilMs;

  private long reportTimeMs;
  private long admissionTimeMs;
  private long throttlingEndMs;
  private long redirectEndMs;
  private boolean hasSteadyInput;
  private boolean hadInput;
  private boolean isSource;
  private double weightedRecordCount;
  private double weightedMs;

  InputProgress(long nowMs) {
    admittedUntilMs = nowMs;
    reportTimeMs = nowMs;
  }

  /** Adds a report of the task while it runs. */
  void addReport(TaskReport report, long intervalMs, boolean isThrottling, long nowMs) {
    long recordCount = report.ingressRecords();
    long elapsedMs = Math.max(intervalMs, nowMs - reportTimeMs);
    isSource |= recordCount > 0;
    if (isThrottling) {
      throttlingEndMs = nowMs + THROTTLING_TIMEOUT_MS;
    }
    if (isInterrupted(nowMs)) {
      awaitRedirect(nowMs);
    }
    boolean isHeldBack = nowMs < throttlingEndMs || nowMs < redirectEndMs;
    long previousMs = admittedUntilMs;
    if (recordCount > 0) {
      admissionTimeMs = nowMs;
      long timestampMs = report.ingressTimestampMs();
      boolean isCreationTime = timestampMs >= previousMs - TIMESTAMP_TOLERANCE_MS;
      boolean isCatchingUp = getLagMs(reportTimeMs) > 0 && timestampMs - previousMs > elapsedMs;
      admittedUntilMs =
          isCreationTime && (isHeldBack || isCatchingUp)
              ? Math.max(previousMs, Math.min(timestampMs, nowMs))
              : nowMs;
      // A new owner also admits the records that its predecessor had received.
      if (nowMs - admittedUntilMs < REPORT_TIMEOUT_MS || isThrottling) {
        redirectEndMs = 0;
      }
    } else if (!isHeldBack) {
      admittedUntilMs = nowMs;
    }
    long creationMs = admittedUntilMs - previousMs;
    double decay = Math.exp(-Math.max(0, creationMs) / SMOOTHING_MS);
    weightedRecordCount = decay * weightedRecordCount + recordCount;
    weightedMs = decay * weightedMs + Math.max(0, creationMs);
    boolean hasInput = recordCount > 0 || report.processedRecords() > 0 || isHeldBack;
    hasSteadyInput = hasInput && hadInput;
    hadInput = hasInput;
    reportTimeMs = nowMs;
  }

  /**
   * Reports that the task's owner has failed, so that a lack of input may mean waiting producers.
   */
  void awaitRedirect(long nowMs) {
    if (isSource && hasSteadyInput) {
      redirectEndMs = nowMs + REDIRECT_TIMEOUT_MS;
    }
  }

  /** Reports that its worker throttles a producer, whose connection may also serve this task. */
  void suspectThrottling(long nowMs) {
    if (isSource && hasSteadyInput && nowMs - admissionTimeMs < REDIRECT_TIMEOUT_MS) {
      throttlingEndMs = nowMs + THROTTLING_TIMEOUT_MS;
    }
  }

  /** Returns whether the task had input until its reports ceased. */
  boolean isInterrupted(long nowMs) {
    return hasSteadyInput && nowMs - reportTimeMs > REPORT_TIMEOUT_MS;
  }

  /** Returns the age of the oldest input that the task has not admitted, or 0 if none is known. */
  long getLagMs(long nowMs) {
    boolean isBehind =
        isInterrupted(nowMs)
            || (nowMs - reportTimeMs <= REPORT_TIMEOUT_MS
                && reportTimeMs - admittedUntilMs > REPORT_TIMEOUT_MS);
    return isBehind ? nowMs - admittedUntilMs : 0;
  }

  double estimateOfferedRate(long nowMs) {
    if (nowMs - reportTimeMs > REPORT_TIMEOUT_MS && !hasSteadyInput) {
      return 0;
    }
    return weightedRecordCount * 1e3 / Math.max(weightedMs, 1000);
  }
}
