package dev.ebb.coordinator;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the leader measures, for the dashboard and the metrics. Rates are records per second.
 *
 * @param inputRecords the records admitted since this leader's election
 * @param chains by chain number
 * @param history the time since this leader's election, up to about a day, oldest first
 */
public record ClusterOverview(
    String pipelineName,
    long latencyLimitMs,
    ClusterStatus status,
    long inputRecords,
    List<Chain> chains,
    List<Task> tasks,
    List<Sample> history) {

  /**
   * The totals of one chain's tasks.
   *
   * @param executionLoad the time that its stages run, in workers
   * @param backlogRecords the inputs that are durable and still unprocessed
   * @param backpressuredTasks the tasks that wait for other tasks to take their outputs
   */
  public record Chain(
      List<String> stageNames,
      boolean isSource,
      int taskCount,
      double processedRate,
      double executionLoad,
      long backlogRecords,
      int backpressuredTasks,
      long stateBytes,
      long deadLetterCount,
      List<Edge> edges) {}

  /** The records that one chain hands to another. */
  public record Edge(int targetChain, double rate) {}

  /**
   * One task that has an owner.
   *
   * @param phase "recovering", "running", "migrating" or "stopped"
   * @param targetNode the node that it is migrating to, or null
   */
  public record Task(
      String name, int chain, int node, String phase, @Nullable Integer targetNode) {}

  /**
   * The interval of {@code seconds} that ends at {@code timeMs}.
   *
   * @param inputRate the mean
   * @param workers the mean
   * @param peakWorkers the maximum
   * @param latencyP99Ms the maximum of its seconds, or null without outputs
   */
  public record Sample(
      long timeMs,
      double seconds,
      double inputRate,
      double workers,
      int peakWorkers,
      @Nullable Integer latencyP99Ms) {
    Sample mergeWith(Sample later) {
      double totalSeconds = seconds + later.seconds;
      return new Sample(
          later.timeMs,
          totalSeconds,
          (inputRate * seconds + later.inputRate * later.seconds) / totalSeconds,
          (workers * seconds + later.workers * later.seconds) / totalSeconds,
          Math.max(peakWorkers, later.peakWorkers),
          Stream.of(latencyP99Ms, later.latencyP99Ms)
              .filter(Objects::nonNull)
              .max(Integer::compare)
              .orElse(null));
    }
  }
}
