package dev.ebb.simulated;

import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.cluster.TrafficMeter;
import dev.ebb.simulated.workload.ShuffleWorkload;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Simulates one large cluster under an all-to-all shuffle: a steady phase, a power loss of ten
 * workers, and then the permanent loss of ten workers and the leader. It prints the traffic of each
 * phase, and checks the outputs.
 */
public final class LargeCluster {
  private static final String USAGE = "usage: simulate --large WORKERS COPIES_PER_EVENT [--direct]";
  private static final int PHASE_SECONDS = 4;
  private static final int CRASHED_WORKER_COUNT = 10;

  private final Simulation simulation = new Simulation(1);
  private final Scenario scenario;
  private final SimulatedCluster cluster;

  private LargeCluster(int workerCount, int copyCount, boolean isDirect) {
    simulation.setClockReadTime(Duration.ofNanos(1));
    var config =
        new ClusterConfig(
            3,
            false,
            workerCount + CRASHED_WORKER_COUNT,
            ShardCounts.chooseShardCount(workerCount),
            true,
            1 << 20,
            workerCount,
            3,
            isDirect ? Double.POSITIVE_INFINITY : 1);
    scenario = new Scenario(simulation, config, new ShuffleWorkload(copyCount));
    cluster = scenario.getCluster();
    cluster.scale(workerCount);
  }

  /** Exits with 0 if the outputs are right, 1 if they are not, and 2 for bad arguments. */
  public static void main(String[] arguments) {
    if (!String.join(" ", arguments).matches("[1-9]\\d{1,3} [1-9]\\d{0,5}( --direct)?")) {
      System.err.println(USAGE);
      System.exit(2);
    }
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "error");
    new LargeCluster(
            Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]), arguments.length > 2)
        .runPhases();
  }

  private void runPhases() {
    measurePhase("warm-up");
    measurePhase("steady");
    List<SimulatedNode> replicas = listAdjacentReplicas();
    replicas.forEach(node -> node.stop(Machine::crashWithTornWrites));
    measurePhase("while " + replicas.size() + " adjacent log replicas have no power");
    replicas.forEach(SimulatedNode::start);
    measurePhase("after their return");
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    cluster
        .listNodes(SimulatedNode::isWorker)
        .subList(0, CRASHED_WORKER_COUNT)
        .forEach(node -> node.stop(Machine::crash));
    measurePhase("after the loss of " + CRASHED_WORKER_COUNT + " workers with adjacent ids");
    cluster.getLeader().stop(Machine::crash);
    measurePhase("after the loss of the leader");
    scenario.verifyCompletion();
    System.out.printf(
        "all outputs are right after %d s%n", simulation.getElapsedTime().toSeconds());
  }

  /** Returns workers that follow each other on the log's ring, and so hold all copies of logs. */
  private List<SimulatedNode> listAdjacentReplicas() {
    ClusterState metadata = cluster.readMetadata();
    var replicas =
        new ArrayList<>(List.of(metadata.getOwnerships().listRoutes().getFirst().owner()));
    for (int index = 0; replicas.size() < CRASHED_WORKER_COUNT; index++) {
      Objects.requireNonNull(metadata.getLog(replicas.get(index))).segments().stream()
          .flatMap(segment -> segment.replicas().stream())
          .filter(replica -> !replicas.contains(replica))
          .forEachOrdered(replicas::add);
    }
    return replicas.stream()
        .limit(CRASHED_WORKER_COUNT)
        .map(replica -> cluster.getNode(replica.node()))
        .toList();
  }

  private void measurePhase(String name) {
    long startNanos = System.nanoTime();
    try (var meter = new TrafficMeter(simulation)) {
      simulation.runFor(Duration.ofSeconds(PHASE_SECONDS));
      var workerCounts =
          cluster.listNodes(SimulatedNode::isWorker).stream()
              .mapToLong(meter::getMessageCount)
              .summaryStatistics();
      System.out.printf(
          "%s (%.1f s to simulate): messages/s per worker %.0f, at most %d, on the leader %d;"
              + " handoff peers at most %d%n",
          name,
          (System.nanoTime() - startNanos) / 1e9,
          workerCounts.getAverage() / PHASE_SECONDS,
          workerCounts.getMax() / PHASE_SECONDS,
          meter.getMessageCount(cluster.getLeader()) / PHASE_SECONDS,
          meter.getMaxHandoffPeerCount());
      meter
          .getCountsByType()
          .forEach((type, count) -> System.out.printf("  %9d/s %s%n", count / PHASE_SECONDS, type));
    }
  }
}
