package dev.ebb.planner.estimate;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.StateFootprint;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * What arrives at one task, and what it executes. Under backpressure the admitted rate only shows
 * the capacity, but the records' timestamps still show how fast they were created. Only differences
 * of timestamps are used, so no clocks need to agree.
 */
final class TaskStatistics {

  private @Nullable NodeId reporter;
  private long reportNanos;
  private long timestampMs;
  private long backlogRecords;
  private StateFootprint footprint = new StateFootprint(0, 0);
  private long cachedBytes;
  private double secondsSinceMove = Double.POSITIVE_INFINITY;
  private double offeredRate;
  private double admittedRate;
  private double arrivalRate;
  private double processedRate;
  private boolean isStopped;

  /** How far the producers' timestamps have fallen behind the clock. */
  private double lagSeconds;

  /** The time since the latest report with admitted records. */
  private double secondsSinceAdmission;

  /** The time after that report for which its rates hold, while the cluster is backlogged. */
  private double holdSeconds;

  private double secondsSinceLongQueue = Double.POSITIVE_INFINITY;
  private final DecayingMean workNanos = new DecayingMean(Tuning.LOAD_TOLERANCE);
  private double weightedExecutionNanos;
  private double weightedRecords;
  private double weightedSeconds;

  /**
   * Adds {@code report}.
   *
   * @param isSaturated whether some worker is. Only then do timestamps raise the rate.
   * @param isBacklogged whether a saturated worker processes queued records. A task then admits a
   *     large batch every few seconds, and a report without one does not mean that none is offered.
   */
  void addReport(
      Observation observation, TaskReport report, boolean isSaturated, boolean isBacklogged) {
    double seconds = observation.getSeconds();
    boolean hasAdmitted = report.ingressRecords() > 0;
    secondsSinceAdmission += seconds;
    double creationSeconds = updateLag(observation, report, isSaturated);
    // A new owner's first report covers only part of its interval.
    if (reporter == null || reporter.equals(observation.node())) {
      if (hasAdmitted || !isBacklogged || secondsSinceAdmission > holdSeconds) {
        offeredRate = report.ingressRecords() / creationSeconds;
        admittedRate = report.ingressRecords() / (isBacklogged ? secondsSinceAdmission : seconds);
        holdSeconds = Tuning.MAX_GROWTH * (creationSeconds - seconds);
      }
      long handoffCount =
          report.processedRecords()
              + report.backlogRecords()
              - backlogRecords
              - report.ingressRecords();
      arrivalRate = Math.max(0, offeredRate + handoffCount / seconds);
      processedRate = report.processedRecords() / seconds;
    }
    if (hasAdmitted) {
      secondsSinceAdmission = 0;
      timestampMs = report.ingressTimestampMs();
    }
    secondsSinceMove = hasOtherReporter(observation.node()) ? 0 : secondsSinceMove + seconds;
    cachedBytes = report.cachedBytes();
    reporter = observation.node();
    reportNanos = observation.arrivalNanos();
    backlogRecords = report.backlogRecords();
    isStopped = report.phase() == TaskReport.Phase.STOPPED;
    footprint = report.footprint();
  }

  /** Returns the seconds in which producers created the records that {@code report} admitted. */
  private double updateLag(Observation observation, TaskReport report, boolean isSaturated) {
    double seconds = observation.getSeconds();
    if (timestampMs == 0) {
      return seconds;
    }
    double progressSeconds =
        report.ingressRecords() > 0 ? (report.ingressTimestampMs() - timestampMs) / 1e3 : 0;
    // If timestamps go back, one of them is wrong, and only the clock is reliable.
    if (progressSeconds < 0) {
      progressSeconds = secondsSinceAdmission;
    }
    // Timestamps that advance further than the lag explains are from a replay of old data.
    double creationSeconds =
        isSaturated || lagSeconds > seconds
            ? Math.clamp(
                progressSeconds,
                isSaturated ? seconds / Tuning.MAX_GROWTH : seconds,
                seconds + lagSeconds)
            : seconds;
    double elapsedSeconds = Numerics.toSeconds(observation.arrivalNanos() - reportNanos);
    lagSeconds =
        Math.clamp(lagSeconds + elapsedSeconds - progressSeconds, 0, Tuning.WARM_UP_SECONDS);
    return creationSeconds;
  }

  /** Adds that the task executed for {@code nanos} on a core of speed 1 in {@code observation}. */
  void addExecution(Observation observation, TaskReport report, double nanos) {
    double decay = Numerics.computeDecay(observation.getSeconds(), Tuning.TRANSIENT_SECONDS);
    weightedExecutionNanos = decay * weightedExecutionNanos + observation.weight() * nanos;
    weightedRecords = decay * weightedRecords + observation.weight() * report.processedRecords();
    weightedSeconds = decay * weightedSeconds + observation.weight() * observation.getSeconds();
  }

  /** Returns the recent execution per second, of records and timers, on a warm core of speed 1. */
  double computeExecutionNanos() {
    return Numerics.divideOrZero(weightedExecutionNanos, weightedSeconds);
  }

  /** Returns the recent execution per record, or about {@code chainNanos} if there were few. */
  double computeRecordNanos(double chainNanos) {
    return (weightedExecutionNanos + chainNanos) / (weightedRecords + 1);
  }

  /** Adds that the task has needed {@code nanos} per second on a warm core, for {@code seconds}. */
  void addWork(double nanos, double seconds) {
    workNanos.decayWeights(Numerics.computeDecay(seconds, Tuning.TASK_HALF_LIFE_SECONDS));
    workNanos.addSample(nanos, seconds);
  }

  /** Lets the next {@link #addWork} replace nearly all earlier ones. */
  void forgetWork() {
    workNanos.decayWeights(Tuning.LOAD_TOLERANCE);
  }

  /** Unlike {@link #computeExecutionNanos}, this includes the work that has had to wait. */
  double computeWorkNanos() {
    return workNanos.computeMean(0);
  }

  /** Returns the work per second that keeps up with the arrivals, and soon clears the backlog. */
  double computeCatchUpNanos(double recordNanos) {
    double arrivalNanos = arrivalRate * recordNanos;
    double backlogNanos = (countQueuedRecords() + countWaitingRecords()) * recordNanos;
    return Math.min(
        arrivalNanos + backlogNanos / Tuning.WARM_UP_SECONDS,
        Math.max(arrivalNanos, Tuning.MAX_CATCH_UP_WORK * Numerics.NANOS_PER_SECOND));
  }

  /** Records whether the backlog, at {@code recordNanos} a record, takes the task over a second. */
  void updateQueueDelay(double recordNanos, double elapsedSeconds) {
    double minNanos = Tuning.LOAD_TOLERANCE * Numerics.NANOS_PER_SECOND;
    boolean isQueueLong =
        (countQueuedRecords() + countWaitingRecords()) * recordNanos
            > Math.max(minNanos, computeExecutionNanos());
    secondsSinceLongQueue = isQueueLong ? 0 : secondsSinceLongQueue + elapsedSeconds;
  }

  /** Returns whether the queue was long lately. It is short at the end of each large batch. */
  boolean isLagging() {
    return secondsSinceLongQueue <= Tuning.TRANSIENT_SECONDS;
  }

  /** Returns whether the latest report came from another worker than {@code node}. */
  boolean hasOtherReporter(NodeId node) {
    return reporter != null && !reporter.equals(node);
  }

  double getProcessedRate() {
    return processedRate;
  }

  /** Returns the records that wait in the task, unless it is stopped. */
  double countQueuedRecords() {
    return isStopped ? 0 : backlogRecords;
  }

  /** Returns the records per second from producers and from other tasks. */
  double getArrivalRate() {
    return arrivalRate;
  }

  /** Returns the records per second that producers create for this task. */
  double getOfferedRate() {
    return offeredRate;
  }

  double getAdmittedRate() {
    return admittedRate;
  }

  /** Returns the records that wait in the producers. */
  double countWaitingRecords() {
    return offeredRate * lagSeconds;
  }

  long getCachedBytes() {
    return cachedBytes;
  }

  double getSecondsSinceMove() {
    return secondsSinceMove;
  }

  StateFootprint getFootprint() {
    return footprint;
  }
}
