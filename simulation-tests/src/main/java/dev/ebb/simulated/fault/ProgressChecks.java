package dev.ebb.simulated.fault;

import static dev.ebb.simulated.fault.Faults.UNTIL_REPAIRED;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.workload.Event;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Checks the progress that the cluster promises while one fault lasts, or while tasks are idle. */
final class ProgressChecks {
  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final Faults faults;
  private final DiskDamage damage;
  private final Chooser chooser;

  private record ClosedSegment(Incarnation writer, long number) {}

  ProgressChecks(
      SimulatedCluster cluster, SimulatedClient client, Faults faults, DiskDamage damage) {
    this.damage = damage;
    this.cluster = cluster;
    this.client = client;
    this.faults = faults;
    chooser = new Chooser(cluster);
  }

  /**
   * While all keys but one are idle, every log must still be truncated past its closed segments.
   */
  void verifyTruncationWithIdleTasks() {
    faults.repairAll();
    client.setActiveKeyCount(1);
    cluster.getSimulation().runFor(Duration.ofSeconds(8));
    Set<ClosedSegment> oldSegments = listClosedSegments();
    cluster.waitUntil(
        "the closed log segments are truncated",
        () -> Collections.disjoint(oldSegments, listClosedSegments()));
    client.setActiveKeyCount(Event.KEY_COUNT);
  }

  /** A node that never returns must not stop a cluster that has a quorum and intact logs. */
  void verifyProgressWithoutNode() {
    waitForFullRedundancy();
    SimulatedNode node = chooser.chooseNode();
    if (damage.affectsLog()
        || (node.isCoordinator() && cluster.getConfig().coordinatorCount() == 1)) {
      return;
    }
    switch (cluster.getSimulation().getRandom().nextInt(6)) {
      case 4, 5 -> {
        List<SimulatedNode> workers = cluster.listNodes(peer -> !peer.isCoordinator());
        faults.partitionNode(chooser.chooseElement(workers), workers, UNTIL_REPAIRED);
      }
      case 0 -> faults.pauseNode(node, UNTIL_REPAIRED);
      case 1 -> faults.partitionNode(node, cluster.listNodes(_ -> true), UNTIL_REPAIRED);
      default -> faults.crashNode(node, UNTIL_REPAIRED);
    }
    verifyOutputsArrive("without " + node, () -> false);
  }

  /** A node that keeps running must not stall the others, whichever of its links fail, and how. */
  void verifyProgressDuringGrayFailure() {
    waitForFullRedundancy();
    RandomGenerator random = cluster.getSimulation().getRandom();
    SimulatedNode node = random.nextInt(3) == 0 ? cluster.getLeader() : chooser.chooseNode();
    if (damage.affectsLog()
        || (node.isCoordinator() && cluster.getConfig().coordinatorCount() == 1)
        || cluster.readMetadata().getMembership().getMembers().stream()
                .filter(member -> member.status() == Member.Status.ACTIVE)
                .count()
            < 3) {
      return;
    }
    List<SimulatedNode> peers =
        chooser.chooseNodes().stream().filter(peer -> !peer.isCoordinator()).toList();
    switch (random.nextInt(5)) {
      case 0 -> faults.partitionNode(node, peers, UNTIL_REPAIRED);
      case 1 -> faults.blockLinks(List.of(node), peers, UNTIL_REPAIRED);
      case 2 -> faults.blockLinks(peers, List.of(node), UNTIL_REPAIRED);
      case 3 -> faults.blockLargePackets(List.of(node), peers, UNTIL_REPAIRED);
      default -> faults.blockLargePackets(peers, List.of(node), UNTIL_REPAIRED);
    }
    verifyOutputsArrive("despite the links of " + node, () -> false);
  }

  /** Events must flow without the coordinators, if two other nodes can hold the logs. */
  void verifyProgressWithoutCoordinators() {
    waitForFullRedundancy();
    long workerCount =
        cluster.readMetadata().getMembership().listRunningWorkers().stream()
            .filter(member -> member.status() == Member.Status.ACTIVE)
            .count();
    if (cluster.getConfig().areCoordinatorsWorkers() || workerCount < 2) {
      return;
    }
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isCoordinator)) {
      faults.crashNode(node, UNTIL_REPAIRED);
    }
    // A failover needs a quorum, so a worker that halts now, or just did, stops its tasks.
    Duration failoverStart = cluster.getSimulation().getElapsedTime().minusSeconds(1);
    verifyOutputsArrive(
        "without the coordinators", () -> damage.hasHaltedWorkerSince(failoverStart));
  }

  private void verifyOutputsArrive(String faultDescription, BooleanSupplier needsQuorum) {
    cluster.getSimulation().runFor(chooser.drawDuration(500, 7000));
    client.setActiveKeyCount(0);
    cluster.waitUntil(
        "all outputs arrive " + faultDescription,
        () -> client.isComplete() || needsQuorum.getAsBoolean());
    if (!client.isComplete()) {
      faults.repairAll();
      cluster.waitUntil("all outputs arrive once there is a quorum", client::isComplete);
    }
    client.setActiveKeyCount(Event.KEY_COUNT);
    faults.repairAll();
  }

  /** Waits until no earlier fault or scaling has an effect left. */
  private void waitForFullRedundancy() {
    faults.repairAll();
    cluster.getSimulation().runFor(Duration.ofSeconds(4));
    cluster.waitForStatus(
        "all tasks run, and all log replicas are on running nodes",
        status ->
            status.isReady()
                && status.migrations().inProgress() == 0
                && hasOnlyRunningReplicas(cluster.readMetadata()));
  }

  private static boolean hasOnlyRunningReplicas(ClusterState metadata) {
    return metadata.listLogs().stream()
        .flatMap(log -> log.segments().stream())
        .flatMap(segment -> segment.replicas().stream())
        .noneMatch(metadata.getMembership()::isFenced);
  }

  private Set<ClosedSegment> listClosedSegments() {
    return cluster.readMetadata().listLogs().stream()
        .flatMap(
            log ->
                log.segments().stream()
                    .filter(segment -> !segment.isOpen())
                    .map(segment -> new ClosedSegment(log.writer(), segment.number())))
        .collect(Collectors.toSet());
  }
}
