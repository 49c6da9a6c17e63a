package dev.ebb.coordinator.diagnosis;

import dev.ebb.cluster.control.TaskReport;

/**
 * How far one task has admitted its input. A blocked producer keeps its records, so only their
 * timestamps show how fast it creates them, and how long they wait. Times are the cluster's.
 */
final class InputProgress {
  /** A Kafka client waits 30 s for a silent node, and may send nothing to the others meanwhile. */
  static final long PRODUCER_TIMEOUT_MS = 45_000;

  /** A worker reports once a second. */
  private static final long REPORT_TIMEOUT_MS = 2000;

  /** A refused producer retries within this time. */
  private static final long THROTTLING_TIMEOUT_MS = 1500;

  /** Timestamps that go back further are not times of creation. */
  private static final long TIMESTAMP_TOLERANCE_MS = 2000;

  /** After input in this many consecutive reports, its absence is unlikely to be chance. */
  private static final int STEADY_REPORT_COUNT = 5;

  private static final double SMOOTHING_MS = 3000;

  /** All input that was created before this time has been admitted. */
  private long admittedUntilMs;

  private long reportTimeMs;
  private long admissionTimeMs;
  private long throttlingEndMs;
  private int activeReportCount;
  private double weightedRecordCount;
  private double weightedMs;

  InputProgress(long nowMs) {
    admittedUntilMs = nowMs;
    reportTimeMs = nowMs;
  }

  /**
   * Adds a report of the task while it runs.
   *
   * @param mayBlockProducers whether another task or a failed node may block this task's producers
   */
  void addReport(TaskReport report, boolean isThrottling, boolean mayBlockProducers, long nowMs) {
    long recordCount = report.ingressRecords();
    if (recordCount > 0) {
      admissionTimeMs = nowMs;
    }
    boolean expectsRecords = hasSteadyInput() && nowMs - admissionTimeMs < PRODUCER_TIMEOUT_MS;
    if (isThrottling || (expectsRecords && (mayBlockProducers || isInterrupted(nowMs)))) {
      throttlingEndMs = nowMs + THROTTLING_TIMEOUT_MS;
    }
    boolean isHeldBack = nowMs < throttlingEndMs;
    long previousMs = admittedUntilMs;
    if (recordCount > 0) {
      long timestampMs = report.ingressTimestampMs();
      boolean isCreationTime = timestampMs >= previousMs - TIMESTAMP_TOLERANCE_MS;
      boolean isCatchingUp =
          getLagMs(reportTimeMs) > 0 && timestampMs - previousMs > nowMs - reportTimeMs;
      admittedUntilMs =
          isCreationTime && (isHeldBack || isCatchingUp)
              ? Math.max(previousMs, Math.min(timestampMs, nowMs))
              : nowMs;
    } else if (!isHeldBack) {
      admittedUntilMs = nowMs;
    }
    long creationMs = Math.max(0, admittedUntilMs - previousMs);
    double decay = Math.exp(-creationMs / SMOOTHING_MS);
    weightedRecordCount = decay * weightedRecordCount + recordCount;
    weightedMs = decay * weightedMs + creationMs;
    boolean isActive = recordCount > 0 || report.processedRecords() > 0 || isHeldBack;
    activeReportCount = isActive ? Math.min(activeReportCount + 1, STEADY_REPORT_COUNT) : 0;
    reportTimeMs = nowMs;
  }

  /** Returns whether the task had steady input until its reports ceased. */
  boolean isInterrupted(long nowMs) {
    return hasSteadyInput() && isReportOverdue(nowMs);
  }

  /** Returns the age of the oldest input that the task has not admitted, or 0 if none is known. */
  long getLagMs(long nowMs) {
    boolean isBehind =
        isReportOverdue(nowMs)
            ? hasSteadyInput()
            : reportTimeMs - admittedUntilMs > REPORT_TIMEOUT_MS;
    return isBehind ? nowMs - admittedUntilMs : 0;
  }

  double estimateOfferedRate(long nowMs) {
    return isReportOverdue(nowMs) && !hasSteadyInput()
        ? 0
        : weightedRecordCount * 1e3 / Math.max(weightedMs, 1000);
  }

  private boolean hasSteadyInput() {
    return activeReportCount == STEADY_REPORT_COUNT;
  }

  private boolean isReportOverdue(long nowMs) {
    return nowMs - reportTimeMs > REPORT_TIMEOUT_MS;
  }
}
