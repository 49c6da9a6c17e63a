package dev.ebb.simulated.fault;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.history.RecoveryReport;
import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.Checks;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.SimulatedObjectStore;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sequences of faults that aim at the weak points of the protocols. */
public final class Schedules {
  private static final Logger LOG = LoggerFactory.getLogger(Schedules.class);

  private static final List<String> RECOVERY_MESSAGES =
      List.of("Seal", "Sealed", "Copy", "Copied", "Read", "Entries", "DescribeTask", "Create");

  /** The schedules, each with its relative frequency. */
  public enum Kind {
    RANDOM_FAULTS(8),
    FAULT_DURING_MIGRATION(8),
    FAILOVER_AFTER_HANDOVER(2),
    FAILOVER_TO_STANDBY(8),
    CUT_OFF_WRITER(2),
    FORGOTTEN_SEAL(2),
    DELAYED_CHECKPOINT_COMMIT(2),
    PAUSED_OWNER(2),
    STALE_DISK_DURING_FAILOVER(3),
    FAULTS_DURING_RECOVERY(5),
    POWER_LOSS(2),
    IDLE_TASKS(1),
    PERMANENT_NODE_FAILURE(1),
    GRAY_FAILURE(2),
    METADATA_LOSS(2),
    COORDINATOR_OUTAGE(1);

    private final int weight;

    Kind(int weight) {
      this.weight = weight;
    }
  }

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final Chooser chooser;
  private final Faults faults;
  private final DiskDamage damage;
  private final RandomFaults randomFaults;
  private final ProgressChecks progress;
  private final List<SimulatedNode> coordinators;

  public Schedules(SimulatedCluster cluster, SimulatedClient client, Faults faults) {
    this.cluster = cluster;
    this.faults = faults;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    chooser = new Chooser(cluster);
    damage = new DiskDamage(cluster, faults);
    randomFaults = new RandomFaults(cluster, faults, damage);
    progress = new ProgressChecks(cluster, client, faults, damage);
    coordinators = cluster.listNodes(SimulatedNode::isCoordinator);
  }

  public Kind drawKind() {
    return chooser.chooseElement(
        Arrays.stream(Kind.values())
            .flatMap(kind -> Collections.nCopies(kind.weight, kind).stream())
            .toList());
  }

  /** Runs one schedule. Its last faults are still active when it returns. */
  public void runSchedule(Kind kind) {
    LOG.info("Running schedule {}", kind);
    switch (kind) {
      case RANDOM_FAULTS -> injectRandomFaults();
      case FAULT_DURING_MIGRATION -> interruptMigration();
      case FAILOVER_AFTER_HANDOVER -> crashBothEndsAfterHandover();
      case FAILOVER_TO_STANDBY -> new StandbyFaults(cluster, faults).failOwner();
      case CUT_OFF_WRITER -> cutOffWriter();
      case FORGOTTEN_SEAL -> restartSealedReplica();
      case DELAYED_CHECKPOINT_COMMIT -> delayCheckpointCommit();
      case PAUSED_OWNER -> pauseOwner();
      case STALE_DISK_DURING_FAILOVER -> restoreStaleDisk();
      case FAULTS_DURING_RECOVERY -> interruptRecovery();
      case METADATA_LOSS -> loseMetadata();
      case POWER_LOSS -> cutAllPower();
      case IDLE_TASKS -> progress.verifyTruncationWithIdleTasks();
      case PERMANENT_NODE_FAILURE -> progress.verifyProgressWithoutNode();
      case GRAY_FAILURE -> progress.verifyProgressDuringGrayFailure();
      case COORDINATOR_OUTAGE -> progress.verifyProgressWithoutCoordinators();
    }
  }

  /**
   * Empties the disks of a writer and of one of its replicas, which is more than the log survives.
   * Tasks may then wait for good, but must not guess. Returns false if another disk is damaged.
   */
  public boolean tryLoseTwoDisks() {
    if (damage.affectsLog()) {
      return false;
    }
    Incarnation writer = chooser.chooseWriter();
    var nodes = new ArrayList<>(chooser.listReplicas(writer).stream().limit(1).toList());
    nodes.add(cluster.getNode(writer.node()));
    LOG.info("Emptying the disks of {}", nodes);
    for (SimulatedNode node : nodes) {
      faults.crashNode(node, chooser.drawDuration(10, 3000));
      node.getMachine().wipeDisks();
    }
    failAtRecoveryMessages();
    return true;
  }

  /**
   * All Raft logs are lost after moves, failovers and checkpoints, which the last upload may lack.
   */
  private void loseMetadata() {
    faults.repairAll();
    // With two damaged log disks, a recovery could not prove that it is complete.
    if (!cluster.tryWaitUnderLoad(() -> !damage.affectsLog(), Duration.ofSeconds(30))) {
      return;
    }
    SimulatedObjectStore store = simulation.getObjectStore();
    store.setFailingConditionalWrites(random.nextInt(4) > 0);
    for (int count = random.nextInt(4); count >= 0; count--) {
      if (random.nextBoolean()) {
        chooser.changeWorkerCount();
      } else {
        faults.crashNode(chooser.chooseOwner(), chooser.drawDuration(100, 6000));
      }
      simulation.runFor(chooser.drawDuration(100, 12_000));
    }
    boolean losesAllPower = random.nextInt(3) == 0;
    cluster
        .listNodes(node -> node.isCoordinator() || losesAllPower)
        .forEach(node -> faults.crashNode(node, chooser.drawDuration(200, 4000)));
    cluster.loseMetadata();
    store.setFailingConditionalWrites(false);
    if (random.nextBoolean()) {
      cluster
          .getLoop()
          .schedule(
              chooser.drawDuration(5000, 10_000),
              () -> {
                if (cluster.readMetadata().getRecovery().isPending()) {
                  faults.crashNode(cluster.getLeader(), chooser.drawDuration(100, 3000));
                }
              });
    }
    RecoveryReport report = cluster.recoverMetadata(/* acceptsLoss= */ false);
    Checks.require(
        report.losses().isEmpty(), "the recovery reports the losses %s", report.losses());
  }

  private void injectRandomFaults() {
    if (random.nextBoolean()) {
      chooser.changeWorkerCount();
    }
    for (int count = random.nextInt(2, 7); count > 0; count--) {
      randomFaults.injectFault();
      simulation.runFor(chooser.drawDuration(5, 3000));
    }
  }

  private void interruptMigration() {
    MigrationStep step = chooser.chooseElement(List.of(MigrationStep.values()));
    cluster.tryWaitUnderLoad(
        () -> cluster.findStatus().filter(ClusterStatus::isReady).isPresent(),
        Duration.ofSeconds(5));
    // Blocks that wait for their state are interrupted.
    if (random.nextInt(3) == 0) {
      Duration maxDelay = chooser.drawDuration(100, 400);
      for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
        faults.delayIo(node, maxDelay, Duration.ofSeconds(8));
      }
    }
    chooser.changeWorkerCount();
    step.runUntilReached(cluster)
        .ifPresent(
            migration -> {
              LOG.info("{} has reached step {}", migration, step);
              runForPartOfStep();
              do {
                failParticipant(migration);
              } while (random.nextInt(4) == 0);
            });
  }

  private void failParticipant(MigrationStep.Migration migration) {
    List<SimulatedNode> participants =
        List.of(migration.source(), migration.target(), cluster.getLeader());
    randomFaults.failNode(chooser.chooseElement(participants), participants);
  }

  /**
   * The replay then needs the source's last entry, which no other replica gets after the handover.
   * Slow disks let inputs arrive between the preceding commit and the freeze.
   */
  private void crashBothEndsAfterHandover() {
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      faults.delayIo(node, Duration.ofMillis(100), Duration.ofSeconds(8));
    }
    chooser.changeWorkerCount();
    MigrationStep.HANDOVER
        .runUntilReached(cluster)
        .ifPresent(
            migration -> {
              List<SimulatedNode> ends = List.of(migration.source(), migration.target());
              faults.blockLinks(
                  List.of(migration.source()),
                  cluster.listNodes(node -> !ends.contains(node)),
                  Duration.ofSeconds(5));
              simulation.runFor(chooser.drawDuration(200, 800));
              ends.forEach(node -> faults.crashNode(node, chooser.drawDuration(100, 3000)));
            });
  }

  /** Starts a failover, and fails the sender or the receiver of some of its messages. */
  private void interruptRecovery() {
    if (random.nextBoolean()) {
      restoreStaleDisk();
    } else {
      Incarnation writer = chooser.chooseWriter();
      chooser.listReplicas(writer).stream().limit(1).forEach(randomFaults::damageLog);
      Triggers.runUntilMessage(cluster, sent -> Triggers.hasType(sent, "Append"));
      faults.crashNode(cluster.getNode(writer.node()), chooser.drawDuration(100, 10_000));
    }
    failAtRecoveryMessages();
  }

  private void failAtRecoveryMessages() {
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      List<String> types = RECOVERY_MESSAGES.stream().filter(_ -> random.nextInt(3) == 0).toList();
      Triggers.runUntilMessage(
              cluster, sent -> types.stream().anyMatch(type -> Triggers.hasType(sent, type)))
          .ifPresent(
              sent -> {
                List<SimulatedNode> ends =
                    List.of(
                        Triggers.getNode(cluster, sent.sourceHost()),
                        Triggers.getNode(cluster, sent.targetHost()));
                runForPartOfStep();
                randomFaults.failNode(chooser.chooseElement(ends), ends);
              });
    }
  }

  /** Leaves the last message in flight, or gives its receiver time to start on it. */
  private void runForPartOfStep() {
    simulation.runFor(Duration.ofNanos(random.nextBoolean() ? 0 : random.nextInt(1_500_000)));
  }

  /** The writer is replaced, and then loses a replica, so it moves on to a spare segment. */
  private void cutOffWriter() {
    Incarnation writer = chooser.chooseWriter();
    SimulatedNode node = cluster.getNode(writer.node());
    faults.partitionNode(node, coordinators, chooser.drawDuration(5000, 9000));
    simulation.runFor(chooser.drawDuration(2500, 4500));
    faults.partitionNode(
        node,
        chooser.listReplicas(writer).stream().limit(1).toList(),
        chooser.drawDuration(1000, 5000));
    simulation.runFor(Duration.ofSeconds(1));
  }

  /** A replica restarts just after a seal, perhaps with the disk from before it. */
  private void restartSealedReplica() {
    faults.partitionNode(chooser.chooseOwner(), coordinators, chooser.drawDuration(6000, 9000));
    Triggers.runUntilMessage(cluster, sent -> Triggers.hasType(sent, "Seal"))
        .ifPresent(
            seal -> {
              SimulatedNode replica = Triggers.getNode(cluster, seal.targetHost());
              Runnable restoreDisks = DiskDamage.takeSnapshot(replica);
              simulation.runFor(chooser.drawDuration(1, 50));
              damage.crashAndReplaceDisks(replica, restoreDisks, chooser.drawDuration(1, 300));
            });
  }

  /** An uploaded checkpoint awaits its commit while the task migrates or fails over. */
  private void delayCheckpointCommit() {
    chooser.changeWorkerCount();
    Triggers.runUntilMessage(
            cluster,
            sent -> sent.message() instanceof ControlMessage.Submit(_, Command.CommitCheckpoints _))
        .ifPresent(
            commit -> {
              SimulatedNode owner = Triggers.getNode(cluster, commit.sourceHost());
              Duration duration = chooser.drawDuration(1000, 8000);
              if (random.nextBoolean()) {
                faults.blockLinks(List.of(owner), coordinators, duration);
              } else {
                faults.blockLinks(coordinators, List.of(owner), duration);
              }
              simulation.runFor(duration);
              faults.crashNode(chooser.chooseOwner(), chooser.drawDuration(100, 3000));
            });
  }

  /** The owner wakes with client requests queued, and learns only later that it was replaced. */
  private void pauseOwner() {
    SimulatedNode owner = chooser.chooseOwner();
    Duration pause = chooser.drawDuration(3500, 8000);
    faults.pauseNode(owner, pause);
    faults.partitionNode(owner, coordinators, pause.plus(chooser.drawDuration(10, 3000)));
    simulation.runFor(pause);
  }

  /** A replica returns with an old or empty disk, just as its writer and other replicas fail. */
  private void restoreStaleDisk() {
    Incarnation writer = chooser.chooseWriter();
    var nodes = new ArrayList<>(chooser.listReplicas(writer).stream().limit(2).toList());
    nodes.add(cluster.getNode(writer.node()));
    SimulatedNode staleNode = chooser.chooseElement(nodes);
    Runnable replaceDisks =
        random.nextInt(3) == 0
            ? staleNode.getMachine()::wipeDisks
            : DiskDamage.takeSnapshot(staleNode);
    simulation.runFor(chooser.drawDuration(100, 3000));
    damage.crashAndReplaceDisks(staleNode, replaceDisks, chooser.drawDuration(10, 500));
    for (SimulatedNode node : nodes) {
      if (!node.equals(staleNode) && (node.getId().equals(writer.node()) || random.nextBoolean())) {
        faults.crashNode(node, chooser.drawDuration(500, 9000));
      }
    }
  }

  /**
   * All machines lose power while a log entry is being written, and some lose their state files.
   */
  private void cutAllPower() {
    Triggers.runUntilMessage(cluster, sent -> Triggers.hasType(sent, "Append"));
    simulation.runFor(Duration.ofNanos(random.nextInt(1_000_000)));
    for (SimulatedNode node : cluster.listNodes(_ -> true)) {
      faults.crashNode(node, chooser.drawDuration(200, 4000));
      if (random.nextBoolean()) {
        node.getStateDisk().wipe();
      }
    }
  }
}
