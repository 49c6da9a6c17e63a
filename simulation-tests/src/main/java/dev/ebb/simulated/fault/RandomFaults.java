package dev.ebb.simulated.fault;

import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Injects one fault of any kind, at a random node and for a random time. */
public final class RandomFaults {
  private enum Kind {
    CRASH,
    CRASH_DURING_SYNC,
    PAUSE,
    PARTITION,
    OUTBOUND_PARTITION,
    INBOUND_PARTITION,
    LARGE_PACKET_LOSS,
    FLAPPING,
    CLIENT_PARTITION,
    FALSE_SUSPICION,
    NETWORK_DELAY,
    CONNECTION_RESET,
    IO_DELAY,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_LOG,
    CORRUPT_STATE,
    FULL_DISK,
    CLOCK_JUMP,
    LEADER_CRASH,
    COORDINATOR_OUTAGE,
    OBJECT_STORE_OUTAGE
  }

  private final SimulatedCluster cluster;
  private final Faults faults;
  private final DiskDamage damage;
  private final Chooser chooser;
  private final Map<SimulatedNode, Runnable> diskSnapshots = new HashMap<>();

  public RandomFaults(SimulatedCluster cluster, Faults faults) {
    this(cluster, faults, new DiskDamage(cluster, faults));
  }

  RandomFaults(SimulatedCluster cluster, Faults faults, DiskDamage damage) {
    this.cluster = cluster;
    this.faults = faults;
    this.damage = damage;
    chooser = new Chooser(cluster);
  }

  public void injectFault() {
    SimulatedNode node = chooser.chooseNode();
    Duration duration = chooser.drawDuration(50, 10_000);
    List<SimulatedNode> coordinators = cluster.listNodes(SimulatedNode::isCoordinator);
    switch (chooser.chooseElement(List.of(Kind.values()))) {
      case CRASH -> faults.crashNode(node, duration);
      case CRASH_DURING_SYNC -> faults.crashDuringSync(node, duration);
      case PAUSE -> faults.pauseNode(node, duration);
      case PARTITION -> faults.partitionNode(node, chooser.chooseNodes(), duration);
      case OUTBOUND_PARTITION -> faults.blockLinks(List.of(node), chooser.chooseNodes(), duration);
      case INBOUND_PARTITION -> faults.blockLinks(chooser.chooseNodes(), List.of(node), duration);
      case LARGE_PACKET_LOSS ->
          faults.blockLargePackets(List.of(node), chooser.chooseNodes(), duration);
      case FLAPPING ->
          faults.flapNode(
              node, chooser.drawDuration(1000, 4000), chooser.drawDuration(5000, 15_000));
      case CLIENT_PARTITION -> faults.blockClients(node, duration);
      case FALSE_SUSPICION ->
          faults.partitionNode(node, coordinators, chooser.drawDuration(3000, 8000));
      case NETWORK_DELAY ->
          faults.delayLinks(
              chooser.chooseNodes(),
              chooser.chooseNodes(),
              chooser.drawDuration(2, 1000),
              duration);
      case CONNECTION_RESET -> chooser.chooseNodes().forEach(faults::resetConnections);
      case IO_DELAY -> faults.delayIo(node, chooser.drawDuration(5, 2000), duration);
      case EMPTY_DISK -> damage.crashAndReplaceDisks(node, node.getMachine()::wipeDisks, duration);
      case OLD_DISK ->
          damage.crashAndReplaceDisks(
              node, diskSnapshots.getOrDefault(node, node.getMachine()::wipeDisks), duration);
      case CORRUPT_LOG -> damage.corruptLog(node);
      case CORRUPT_STATE -> damage.corruptState(node);
      case FULL_DISK -> chooser.chooseNodes().forEach(other -> faults.fillDisks(other, duration));
      case CLOCK_JUMP -> faults.shiftClock(node, drawClockOffset(), duration);
      case LEADER_CRASH -> faults.crashNode(cluster.getLeader(), duration);
      case COORDINATOR_OUTAGE -> coordinators.forEach(other -> faults.crashNode(other, duration));
      case OBJECT_STORE_OUTAGE -> faults.failObjectStore(duration);
    }
    for (SimulatedNode other : chooser.chooseNodes()) {
      diskSnapshots.put(other, DiskDamage.takeSnapshot(other));
    }
  }

  /** Makes {@code victim} fail, or seem to {@code peers} to have failed. */
  void failNode(SimulatedNode victim, List<SimulatedNode> peers) {
    Duration duration = chooser.drawDuration(100, 9000);
    switch (cluster.getSimulation().getRandom().nextInt(10)) {
      case 0 -> faults.pauseNode(victim, duration);
      case 1 -> faults.partitionNode(victim, peers, duration);
      case 2 -> faults.blockLinks(List.of(victim), peers, duration);
      case 3 -> faults.resetConnections(victim);
      case 4 -> faults.crashDuringSync(victim, duration);
      case 5 -> damage.crashAndReplaceDisks(victim, victim.getMachine()::wipeDisks, duration);
      default -> faults.crashNode(victim, duration);
    }
  }

  /** Corrupts the node's log files, or restarts it without them. */
  void damageLog(SimulatedNode node) {
    if (cluster.getSimulation().getRandom().nextBoolean()) {
      damage.corruptLog(node);
    } else {
      damage.crashAndReplaceDisks(
          node, node.getMachine()::wipeDisks, chooser.drawDuration(1, 3000));
    }
  }

  private Duration drawClockOffset() {
    Duration offset = chooser.drawDuration(10, 86_400_000);
    return cluster.getSimulation().getRandom().nextBoolean() ? offset : offset.negated();
  }
}
