package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Planner;
import dev.ebb.planner.ScalingPolicy;
import dev.ebb.planner.WorkerSlot;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves all tasks of every second worker, and leaves the others uninvolved. Workers with the same
 * chain and a similar speed exchange their tasks, a part per round, which keeps the loads balanced.
 */
final class SwapPlanner implements Planner {
  private static final int ROUND_COUNT = 4;

  private record Host(NodeId node, double speed, List<TaskId> tasks) {
    int getFirstChain() {
      return tasks.isEmpty() ? -1 : tasks.getFirst().chain();
    }

    /** Alternates, so that one chain's fastest worker is not adjacent to the next one's slowest. */
    double getSpeedRank() {
      return getFirstChain() % 2 == 0 ? speed : -speed;
    }
  }

  private final Measurements measurements;
  private final int parity;
  private @Nullable Queue<Map<TaskId, NodeId>> remainingRounds;

  /** {@code parity} is that of the involved workers' indexes. */
  SwapPlanner(Measurements measurements, int parity) {
    this.measurements = measurements;
    this.parity = parity;
  }

  @Override
  public void observe(NodeId worker, long nowNanos, WorkerReport report) {}

  @Override
  public Plan plan(long nowNanos, ClusterSnapshot snapshot, ScalingPolicy policy) {
    List<NodeId> workers = snapshot.workers().stream().map(WorkerSlot::node).sorted().toList();
    Map<TaskId, NodeId> owners = snapshot.placement();
    if (remainingRounds == null) {
      remainingRounds = planRounds(listInvolvedHosts(workers, owners));
    }
    remainingRounds.forEach(round -> round.values().retainAll(workers));
    remainingRounds.removeIf(round -> owners.entrySet().containsAll(round.entrySet()));
    var placement = new HashMap<>(owners);
    if (!remainingRounds.isEmpty()) {
      placement.putAll(remainingRounds.element());
    }
    String reason = remainingRounds.size() + " rounds remain";
    return new Plan(
        workers.size(), placement, List.of(), BaselinePlanner.FLUSH_INTERVAL, reason, null);
  }

  /** Returns them in an order in which partners are adjacent. */
  private List<Host> listInvolvedHosts(List<NodeId> workers, Map<TaskId, NodeId> owners) {
    var predictor = new LoadPredictor(measurements, workers);
    Map<NodeId, List<TaskId>> tasksByOwner =
        owners.keySet().stream().sorted().collect(Collectors.groupingBy(owners::get));
    return IntStream.range(0, workers.size())
        .filter(index -> index % 2 == parity)
        .mapToObj(
            index ->
                new Host(
                    workers.get(index),
                    predictor.getSpeed(index),
                    tasksByOwner.getOrDefault(workers.get(index), List.of())))
        .sorted(
            Comparator.comparingInt(Host::getFirstChain).thenComparingDouble(Host::getSpeedRank))
        .toList();
  }

  private static Queue<Map<TaskId, NodeId>> planRounds(List<Host> hosts) {
    var rounds = new ArrayDeque<Map<TaskId, NodeId>>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      var targets = new HashMap<TaskId, NodeId>();
      for (int hostIndex = 0; hostIndex < hosts.size() / 2 * 2; hostIndex++) {
        List<TaskId> tasks = hosts.get(hostIndex).tasks;
        for (int index = round; index < tasks.size(); index += ROUND_COUNT) {
          targets.put(tasks.get(index), hosts.get(hostIndex ^ 1).node);
        }
      }
      rounds.add(targets);
    }
    return rounds;
  }
}
