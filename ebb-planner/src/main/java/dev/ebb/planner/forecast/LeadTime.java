package dev.ebb.planner.forecast;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Measures the time from the request of a worker until it helps. */
public final class LeadTime {
  /** The weight of one worker's time in the mean. */
  private static final double SAMPLE_WEIGHT = 0.25;

  /**
   * For each worker that awaits its first share, the time that its average task has taken so far.
   */
  private final Map<NodeId, Double> waitSecondsByNode = new TreeMap<>();

  private double fillSeconds = Tuning.INITIAL_FILL_SECONDS;

  /** Adds a round of {@code elapsedSeconds}, whose plan has the {@code intendedOwners}. */
  public void addRound(
      ClusterSnapshot snapshot, Map<TaskId, NodeId> intendedOwners, double elapsedSeconds) {
    var intendedCounts = new HashMap<NodeId, Integer>();
    var missingCounts = new HashMap<NodeId, Integer>();
    intendedOwners.forEach(
        (task, node) -> {
          intendedCounts.merge(node, 1, Integer::sum);
          missingCounts.merge(
              node, node.equals(snapshot.placement().get(task)) ? 0 : 1, Integer::sum);
        });
    waitSecondsByNode.keySet().retainAll(intendedCounts.keySet());
    intendedCounts.forEach(
        (node, intendedCount) -> {
          int missingCount = missingCounts.getOrDefault(node, 0);
          if (missingCount == intendedCount || waitSecondsByNode.containsKey(node)) {
            waitSecondsByNode.merge(
                node, elapsedSeconds * missingCount / intendedCount, Double::sum);
          }
        });
    waitSecondsByNode
        .entrySet()
        .removeIf(
            wait -> {
              // Moves that fail say nothing about the next worker.
              boolean hasEnded = missingCounts.getOrDefault(wait.getKey(), 0) == 0;
              if (hasEnded) {
                double seconds = Math.min(wait.getValue(), Tuning.WARM_UP_SECONDS);
                fillSeconds = Numerics.interpolate(fillSeconds, seconds, SAMPLE_WEIGHT);
              }
              return hasEnded;
            });
  }

  public double computeSeconds(Duration provisioningDelay) {
    // The forecast and the reports of a new worker each lag.
    return Numerics.toSeconds(provisioningDelay) + fillSeconds + Tuning.TRANSIENT_SECONDS;
  }
}
