package dev.ebb.coordinator;

import dev.ebb.cluster.NodeId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;

/**
 * Spreads the tasks of a failed worker. A worker replays its share with the CPU time that its own
 * tasks leave, and the failover takes as long as the slowest share.
 */
final class FailoverSpread {
  /** Loading a task costs about as much as the replay of one with this load. */
  private static final double LOADING_COST = 0.01;

  private static final double MIN_SPARE_SHARE = 0.1;

  /** A worker that is nearly idle may have compiled little of the pipeline. */
  private static final double MAX_SPARE_SHARE = 0.6;

  /** A worker's busy fraction, and its speed in average cores. */
  record Candidate(double load, double speed) {
    static final Candidate UNMEASURED = new Candidate(0, 1);
  }

  private final SortedMap<NodeId, Candidate> candidates;
  private final Map<NodeId, Double> assignedCosts = new HashMap<>();

  FailoverSpread(SortedMap<NodeId, Candidate> candidates) {
    this.candidates = candidates;
  }

  /**
   * Returns the worker that would finish first with a further task, which used {@code taskLoad} of
   * a core. A tie goes to {@code planned}, and then to the least busy. Pass the busiest tasks
   * first.
   */
  NodeId chooseWorker(double taskLoad, NodeId planned) {
    NodeId worker =
        candidates.keySet().stream()
            .min(
                Comparator.<NodeId>comparingDouble(node -> estimateDuration(node, taskLoad))
                    .thenComparing(node -> !node.equals(planned))
                    .thenComparingDouble(node -> getCandidate(node).load()))
            .orElse(planned);
    addTask(taskLoad, worker);
    return worker;
  }

  /** Counts a task that {@code worker} has to recover. */
  void addTask(double taskLoad, NodeId worker) {
    assignedCosts.merge(worker, LOADING_COST + taskLoad, Double::sum);
  }

  private double estimateDuration(NodeId worker, double taskLoad) {
    return (assignedCosts.getOrDefault(worker, 0.0) + LOADING_COST + taskLoad)
        / getCandidate(worker).speed()
        / Math.clamp(1 - getCandidate(worker).load(), MIN_SPARE_SHARE, MAX_SPARE_SHARE);
  }

  private Candidate getCandidate(NodeId worker) {
    return candidates.getOrDefault(worker, Candidate.UNMEASURED);
  }
}
