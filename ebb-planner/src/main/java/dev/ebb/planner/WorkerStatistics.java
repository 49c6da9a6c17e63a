package dev.ebb.planner;

import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import org.jspecify.annotations.Nullable;

/** One worker's latest report, its speed, and the progress of its JIT warm-up. */
final class WorkerStatistics {
  static final double WARM_UP_SECONDS = 20;

  /** How long a worker that got a task stays slower, as it copies and reads the task's files. */
  private static final double SETTLING_SECONDS = 20;

  private static final double INITIAL_SLOWDOWN = 8;

  /**
   * Below this execution load, too little code runs for the warm-up to advance at its full rate.
   */
  private static final double WARM_UP_EXECUTION_LOAD = 0.01;

  private static final double MAX_SPEED_GROWTH_PER_SECOND = 1.4;

  /** The execution load at which a measured speed weighs as much as the assumed one. */
  private static final double ASSUMED_SPEED_WEIGHT = 0.03;

  private static final double HALF_LIFE_SECONDS = 10;
  private static final double COLD_HALF_LIFE_SECONDS = 1;
  private static final double SATURATION_THRESHOLD = 0.5;
  private static final double REPORT_TIMEOUT_SECONDS = 3;

  private @Nullable WorkerReport report;
  private long reportNanos;
  private double ageSeconds;
  private double warmUpSeconds;
  private double secondsSinceAdoption = SETTLING_SECONDS;
  private double speed = 1 / INITIAL_SLOWDOWN;
  private double residualLoad;
  private double load;
  private double executionLoad;
  private int saturatedReportCount;

  void recordReport(long nowNanos, WorkerReport report) {
    this.report = report;
    reportNanos = nowNanos;
    double intervalNanos = report.intervalNanos();
    long occupiedNanos =
        Math.max(report.saturatedNanos(), Math.max(report.busyNanos(), report.cpuNanos()));
    load = Math.min(1, occupiedNanos / intervalNanos);
    executionLoad =
        report.tasks().stream().mapToLong(TaskReport::executionNanos).sum() / intervalNanos;
    boolean wasSaturated = report.saturatedNanos() / intervalNanos > SATURATION_THRESHOLD;
    saturatedReportCount = wasSaturated ? saturatedReportCount + 1 : 0;
    double seconds = Math.min(Rates.toSeconds(report.intervalNanos()), REPORT_TIMEOUT_SECONDS);
    ageSeconds += seconds;
    secondsSinceAdoption += seconds;
    warmUpSeconds += seconds * Math.min(1, executionLoad / WARM_UP_EXECUTION_LOAD);
  }

  /**
   * Compares the latest execution load with {@code nominalLoad}, which speed 1 would have given.
   */
  void updateSpeed(double nominalLoad, double elapsedSeconds) {
    // The assumed speed follows age, so that even a worker without tasks eventually accepts any.
    double assumedSpeed = 1 / computeSlowdown(ageSeconds);
    double sample =
        (nominalLoad + ASSUMED_SPEED_WEIGHT * assumedSpeed)
            / (executionLoad + ASSUMED_SPEED_WEIGHT);
    double halfLifeSeconds = isWarm() ? HALF_LIFE_SECONDS : COLD_HALF_LIFE_SECONDS;
    speed =
        Math.min(
            Rates.updateAverage(speed, sample, elapsedSeconds, halfLifeSeconds),
            speed * StrictMath.pow(MAX_SPEED_GROWTH_PER_SECOND, elapsedSeconds));
  }

  /**
   * Tracks load that the worker's tasks do not explain, such as an uneven share of log replicas.
   */
  void updateResidualLoad(double sample, double elapsedSeconds) {
    residualLoad = Rates.updateAverage(residualLoad, sample, elapsedSeconds, HALF_LIFE_SECONDS);
  }

  void markWarm() {
    ageSeconds = WARM_UP_SECONDS;
    warmUpSeconds = WARM_UP_SECONDS;
    speed = 1;
  }

  boolean isWarm() {
    return warmUpSeconds >= WARM_UP_SECONDS;
  }

  void recordAdoption() {
    secondsSinceAdoption = 0;
  }

  /** Returns false while the worker's load is expected to fall by itself. */
  boolean isSettled() {
    return !isWarmingUp() && secondsSinceAdoption >= SETTLING_SECONDS;
  }

  boolean isWarmingUp() {
    return !isWarm() && executionLoad >= WARM_UP_EXECUTION_LOAD;
  }

  /** Returns the factor by which unfinished compilation is assumed to inflate execution times. */
  double getAssumedSlowdown() {
    return computeSlowdown(warmUpSeconds);
  }

  /** Returns whether work was waiting in consecutive reports, which a single stall cannot cause. */
  boolean isSaturated() {
    return saturatedReportCount >= 2;
  }

  /** Returns whether the latest report is free of stalls, recoveries and migrations. */
  boolean isRepresentative() {
    return report != null
        && saturatedReportCount != 1
        && Rates.toSeconds(report.intervalNanos()) < REPORT_TIMEOUT_SECONDS
        && report.tasks().stream()
            .map(TaskReport::phase)
            .noneMatch(
                phase ->
                    phase == TaskReport.Phase.RECOVERING || phase == TaskReport.Phase.MIGRATING);
  }

  /** Returns the latest report, or null if there is none or it has timed out. */
  @Nullable WorkerReport getCurrentReport(long nowNanos) {
    return Rates.toSeconds(nowNanos - reportNanos) < REPORT_TIMEOUT_SECONDS ? report : null;
  }

  double getLoad() {
    return load;
  }

  double getExecutionLoad() {
    return executionLoad;
  }

  double getSpeed() {
    return speed;
  }

  double getResidualLoad() {
    return residualLoad;
  }

  private static double computeSlowdown(double seconds) {
    return StrictMath.pow(INITIAL_SLOWDOWN, Math.max(0, 1 - seconds / WARM_UP_SECONDS));
  }
}
