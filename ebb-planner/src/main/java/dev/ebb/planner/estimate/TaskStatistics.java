package dev.ebb.planner.estimate;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * What arrives at one task. Under backpressure the admitted rate only shows the capacity, but the
 * records' timestamps still show how fast they were created. Only differences of timestamps are
 * used, so no clocks need to agree.
 */
final class TaskStatistics {

  private @Nullable NodeId reporter;
  private long reportNanos;
  private long timestampMs;
  private long backlogRecords;
  private long stateBytes;
  private double offeredRate;
  private double admittedRate;
  private double arrivalRate;

  /** How far the producers' timestamps have fallen behind the clock. */
  private double lagSeconds;

  /** Adds {@code report}. Timestamps raise the rate only while some worker {@code isSaturated}. */
  void addReport(Observation observation, TaskReport report, boolean isSaturated) {
    double seconds = observation.getSeconds();
    double creationSeconds = seconds;
    long nextTimestampMs = report.ingressRecords() > 0 ? report.ingressTimestampMs() : timestampMs;
    if (timestampMs != 0) {
      double progressSeconds = (nextTimestampMs - timestampMs) / 1e3;
      if (isSaturated || lagSeconds > seconds) {
        // Timestamps that advance further than the lag explains are from a replay of old data.
        creationSeconds =
            Math.clamp(
                progressSeconds,
                isSaturated ? seconds / Tuning.MAX_GROWTH : seconds,
                seconds + lagSeconds);
      }
      double elapsedSeconds = Numerics.toSeconds(observation.arrivalNanos() - reportNanos);
      lagSeconds =
          Math.clamp(lagSeconds + elapsedSeconds - progressSeconds, 0, Tuning.WARM_UP_SECONDS);
    }
    // A new owner's first report covers only part of its interval.
    if (reporter == null || reporter.equals(observation.node())) {
      long handoffCount =
          report.processedRecords()
              + report.backlogRecords()
              - backlogRecords
              - report.ingressRecords();
      offeredRate = report.ingressRecords() / creationSeconds;
      admittedRate = report.ingressRecords() / seconds;
      arrivalRate = Math.max(0, offeredRate + handoffCount / seconds);
    }
    reporter = observation.node();
    reportNanos = observation.arrivalNanos();
    timestampMs = nextTimestampMs;
    backlogRecords = report.backlogRecords();
    stateBytes = report.stateBytes();
  }

  /** Returns the records per second from producers and from other tasks. */
  double getArrivalRate() {
    return arrivalRate;
  }

  /** Returns the records per second that producers create for this task. */
  double getOfferedRate() {
    return offeredRate;
  }

  boolean hasReport() {
    return reporter != null;
  }

  double getAdmittedRate() {
    return admittedRate;
  }

  /** Returns the records that wait in the producers. */
  double countWaitingRecords() {
    return offeredRate * lagSeconds;
  }

  long getStateBytes() {
    return stateBytes;
  }
}
