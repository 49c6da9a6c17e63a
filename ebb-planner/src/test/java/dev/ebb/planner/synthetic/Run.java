package dev.ebb.planner.synthetic;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.util.HashMap;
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
      List<Move> moves,
      double admittedRate,
      boolean isThrottled,
      long planningNanos) {
    public int moveCount() {
      return moves.size();
    }
  }

  /**
   * A migration that has ended.
   *
   * @param hadStandby whether its target needed no seed
   * @param isOptional whether neither was its source released, nor its target new
   */
  public record Move(
      TaskId task, NodeId source, NodeId target, boolean hadStandby, boolean isOptional) {}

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

  public List<Move> listMoves() {
    return steps.stream().flatMap(step -> step.moves().stream()).toList();
  }

  /** Counts the moves that followed one of the same task within {@code maxSeconds}. */
  public int countRepeatedMoves(int maxSeconds) {
    var secondsByTask = new HashMap<TaskId, Integer>();
    int count = 0;
    for (int second = 0; second < steps.size(); second++) {
      for (Move move : steps.get(second).moves()) {
        Integer previous = secondsByTask.put(move.task(), second);
        count += previous != null && second - previous <= maxSeconds ? 1 : 0;
      }
    }
    return count;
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
