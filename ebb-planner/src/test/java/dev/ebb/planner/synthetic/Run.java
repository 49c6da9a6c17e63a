package dev.ebb.planner.synthetic;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Gatherers;

/** What happened in a {@link SyntheticCluster}, second by second. */
public record Run(List<Step> steps) {
  private static final int WINDOW_SECONDS = 10;

  /**
   * One second.
   *
   * @param workerCount the workers that are billed, including the starting and the draining ones
   * @param lateFraction the fraction of the records that exceeded the latency limit
   */
  public record Step(
      int workerCount,
      double lateFraction,
      int moveCount,
      double admittedRate,
      boolean isThrottled,
      long planningNanos) {}

  public Run skipSeconds(int seconds) {
    return new Run(steps.subList(seconds, steps.size()));
  }

  public IntSummaryStatistics summarizeWorkerCounts() {
    return steps.stream().mapToInt(Step::workerCount).summaryStatistics();
  }

  public int getFinalWorkerCount() {
    return steps.getLast().workerCount();
  }

  public double sumCoreHours() {
    return summarizeWorkerCounts().getSum() / 3600.0;
  }

  public int countMoves() {
    return steps.stream().mapToInt(Step::moveCount).sum();
  }

  /** Counts the windows of 10 s whose p99 exceeds the latency limit. */
  public long countLateWindows() {
    return steps.stream()
        .gather(Gatherers.windowFixed(WINDOW_SECONDS))
        .filter(
            window -> window.stream().mapToDouble(Step::lateFraction).sum() > 0.01 * window.size())
        .count();
  }
}
