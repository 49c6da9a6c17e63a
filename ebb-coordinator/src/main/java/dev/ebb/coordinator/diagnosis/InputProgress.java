package dev.ebb.coordinator.diagnosis;

import dev.ebb.cluster.control.TaskReport;
import org.jspecify.annotations.Nullable;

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

  /** A backlog ends after this many consecutive reports whose records do not confirm it. */
  private static final int MAX_UNCONFIRMED_REPORT_COUNT = 10;

  /** The progress when the producers fell silent without a sign of being held back. */
  private record Pause(long admittedUntilMs, OfferedRate offeredRate, boolean hadBacklog) {}

  /** All input that was created before this time has been admitted. */
  private long admittedUntilMs;

  private long reportTimeMs;
  private long admissionTimeMs;
  private long throttlingEndMs;
  private int activeReportCount;
  private int unconfirmedReportCount;
  private long latestTimestampMs;
  private boolean hasDisconnected;
  private OfferedRate offeredRate = new OfferedRate();
  private @Nullable Pause pause;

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
    admittedUntilMs = Math.min(admittedUntilMs, nowMs); // The cluster's clock can step back.
    if (recordCount > 0) {
      admissionTimeMs = nowMs;
    }
    hasDisconnected &= recordCount == 0 && !isThrottling;
    boolean expectsRecords =
        hasSteadyInput() && !hasDisconnected && nowMs - admissionTimeMs < PRODUCER_TIMEOUT_MS;
    if (isThrottling || (expectsRecords && (mayBlockProducers || isInterrupted(nowMs)))) {
      throttlingEndMs = nowMs + THROTTLING_TIMEOUT_MS;
    }
    boolean isHeldBack = nowMs < throttlingEndMs;
    if (recordCount > 0) {
      addRecords(recordCount, report.ingressTimestampMs(), isHeldBack, nowMs);
    } else if (!isHeldBack) {
      if (pause == null && hasSteadyInput()) {
        pause = new Pause(admittedUntilMs, offeredRate.copy(), hasBacklog());
      }
      advanceTo(nowMs, 0, /* mayBeBlocked= */ false);
    }
    boolean isActive = recordCount > 0 || report.processedRecords() > 0 || isHeldBack;
    activeReportCount = isActive ? Math.min(activeReportCount + 1, STEADY_REPORT_COUNT) : 0;
    reportTimeMs = nowMs;
  }

  /** Reports that the producer of the latest records has closed its connection. */
  void addDisconnection() {
    hasDisconnected = true;
  }

  /** Takes the task for one that had {@code rate} until {@code endMs}, unless it has had input. */
  void assumeSteadyInput(long endMs, double rate) {
    if (admissionTimeMs == 0) {
      admissionTimeMs = endMs;
      admittedUntilMs = endMs;
      activeReportCount = STEADY_REPORT_COUNT;
      pause = null;
      offeredRate = new OfferedRate();
      offeredRate.addRecords(Math.round(rate), /* durationMs= */ 1000, /* mayBeBlocked= */ false);
    }
  }

  boolean isAdmitting(long nowMs) {
    return hasSteadyInput() && nowMs - admissionTimeMs <= REPORT_TIMEOUT_MS;
  }

  /** Returns whether the task had steady input until its reports ceased. */
  boolean isInterrupted(long nowMs) {
    return hasSteadyInput() && isReportOverdue(nowMs);
  }

  /** Returns the age of the oldest input that the task has not admitted, or 0 if none is known. */
  long getLagMs(long nowMs) {
    boolean isBehind = isReportOverdue(nowMs) ? hasSteadyInput() : hasBacklog();
    return isBehind ? nowMs - admittedUntilMs : 0;
  }

  double estimateOfferedRate(long nowMs) {
    return isReportOverdue(nowMs) && !hasSteadyInput() ? 0 : offeredRate.computeRate();
  }

  private void addRecords(long recordCount, long timestampMs, boolean isHeldBack, long nowMs) {
    resumeBacklog(timestampMs, isHeldBack, nowMs);
    boolean isCreationTime =
        timestampMs >= admittedUntilMs - TIMESTAMP_TOLERANCE_MS && timestampMs != latestTimestampMs;
    boolean isCatchingUp = hasBacklog() && timestampMs - admittedUntilMs > nowMs - reportTimeMs;
    boolean isConfirmed = isCreationTime && (isHeldBack || isCatchingUp);
    // A backlog that is dropped cannot be found again, since its timestamps then look too old.
    unconfirmedReportCount = isConfirmed || !hasBacklog() ? 0 : unconfirmedReportCount + 1;
    boolean followsTimestamps =
        isConfirmed || (hasBacklog() && unconfirmedReportCount < MAX_UNCONFIRMED_REPORT_COUNT);
    advanceTo(
        followsTimestamps ? Math.min(timestampMs, nowMs) : nowMs,
        recordCount,
        followsTimestamps && hasBacklog() && hasSteadyInput());
    latestTimestampMs = timestampMs;
  }

  /** Undoes a pause if the records after it show that their producer was waiting. */
  private void resumeBacklog(long timestampMs, boolean isHeldBack, long nowMs) {
    if (pause != null
        && (pause.hadBacklog || isHeldBack)
        && nowMs - timestampMs > TIMESTAMP_TOLERANCE_MS
        && timestampMs > pause.admittedUntilMs
        && timestampMs - pause.admittedUntilMs < PRODUCER_TIMEOUT_MS) {
      admittedUntilMs = pause.admittedUntilMs;
      offeredRate = pause.offeredRate;
      activeReportCount = STEADY_REPORT_COUNT;
    }
    pause = null;
  }

  private void advanceTo(long timeMs, long recordCount, boolean mayBeBlocked) {
    offeredRate.addRecords(recordCount, Math.max(0, timeMs - admittedUntilMs), mayBeBlocked);
    admittedUntilMs = Math.max(admittedUntilMs, timeMs);
  }

  private boolean hasBacklog() {
    return reportTimeMs - admittedUntilMs > REPORT_TIMEOUT_MS;
  }

  private boolean hasSteadyInput() {
    return activeReportCount == STEADY_REPORT_COUNT;
  }

  private boolean isReportOverdue(long nowMs) {
    return nowMs - reportTimeMs > REPORT_TIMEOUT_MS;
  }
}
