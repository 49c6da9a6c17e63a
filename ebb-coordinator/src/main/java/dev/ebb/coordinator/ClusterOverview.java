package dev.ebb.coordinator;

import dev.ebb.cluster.control.Counters;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the leader measures, for the dashboard and the metrics. Rates are records per second.
 *
 * @param clientLatencyP99Ms of the latest second's outputs, with the waits in producers and for
 *     consumers; null without outputs
 * @param inputRecords the records admitted since this leader's election
 * @param chains by chain number
 * @param counters the pipeline's own, since this leader's election
 */
public record ClusterOverview(
    String pipelineName,
    long latencyLimitMs,
    @Nullable Integer clientLatencyP99Ms,
    Health health,
    ClusterStatus status,
    long inputRecords,
    List<Chain> chains,
    List<Task> tasks,
    List<Counters.Count> counters) {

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
}
