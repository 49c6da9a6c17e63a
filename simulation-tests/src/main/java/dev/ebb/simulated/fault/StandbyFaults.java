package dev.ebb.simulated.fault;

import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Simulation;
import dev.ebb.simulation.Transmission;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Fails an owner at a step of a standby's stream, so that a current or stale one is promoted. */
final class StandbyFaults {
  private static final List<String> OWNER_MESSAGES =
      List.of("Open", "Chunk", "Confirm", "Uploaded", "Committed");

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final Chooser chooser;
  private final Faults faults;

  StandbyFaults(SimulatedCluster cluster, Faults faults) {
    this.cluster = cluster;
    this.faults = faults;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    chooser = new Chooser(cluster);
  }

  void failOwner() {
    String type = chooser.chooseElement(OWNER_MESSAGES);
    Triggers.runUntilMessage(cluster, sent -> isStandbyMessage(sent, type))
        .ifPresent(
            sent ->
                failOwner(
                    Triggers.getNode(cluster, sent.sourceHost()),
                    Triggers.getNode(cluster, sent.targetHost())));
  }

  private void failOwner(SimulatedNode owner, SimulatedNode holder) {
    Duration duration = chooser.drawDuration(1, 2500);
    switch (random.nextInt(6)) {
      // The standby misses cuts.
      case 0 -> faults.blockLinks(List.of(owner), List.of(holder), duration.multipliedBy(2));
      // The standby misses the next checkpoint.
      case 1 -> {
        faults.blockLinks(List.of(owner), List.of(holder), Duration.ofSeconds(10));
        Triggers.runUntilMessage(cluster, sent -> isCommit(sent, owner));
        duration = chooser.drawDuration(20, 500);
      }
      // The owner makes cuts that its log never holds.
      case 2 ->
          faults.blockLinks(
              List.of(owner),
              cluster.listNodes(node -> !node.equals(holder)),
              duration.multipliedBy(2));
      // The standby does not learn the outcome of a checkpoint.
      case 3 ->
          faults.blockLinks(
              cluster.listNodes(SimulatedNode::isCoordinator),
              List.of(owner),
              duration.multipliedBy(2));
      case 4 -> faults.stopObjectStore(chooser.drawDuration(3000, 12_000));
      default -> duration = Duration.ofNanos(random.nextInt(1_500_000));
    }
    simulation.runFor(duration);
    faults.crashNode(owner, chooser.drawDuration(100, 8000));
    // The next recovery must repeat what the promoted standby has skipped.
    if (random.nextInt(3) == 0) {
      simulation.runFor(chooser.drawDuration(200, 5000));
      faults.crashNode(holder, chooser.drawDuration(100, 3000));
    }
  }

  private static boolean isStandbyMessage(Transmission sent, String type) {
    return sent.message().getClass().getName().endsWith("StandbyMessage$" + type);
  }

  private static boolean isCommit(Transmission sent, SimulatedNode owner) {
    return sent.message() instanceof ControlMessage.Submit(_, Command.CommitCheckpoints _)
        && sent.sourceHost().equals(owner.getMachine().getHost());
  }
}
