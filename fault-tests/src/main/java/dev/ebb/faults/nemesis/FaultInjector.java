package dev.ebb.faults.nemesis;

import dev.ebb.faults.cluster.Cluster;
import dev.ebb.faults.cluster.NodeProcess;
import dev.ebb.faults.cluster.VirtualNetwork;
import dev.ebb.faults.history.History;
import java.util.List;
import java.util.Locale;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Injects one fault at a time, and ends it. The cluster's recovery may still be running then. */
final class FaultInjector {
  /** Both sides of the failure detector's timeout of 3 s. */
  private static final List<Integer> OUTAGE_DURATIONS_MS = List.of(300, 1200, 2900, 4000, 5000);

  private static final List<Integer> RESTART_DELAYS_MS = List.of(0, 0, 500, 2500);

  private final Cluster cluster;
  private final VirtualNetwork network;
  private final History history;
  private final RandomGenerator random;
  private final VictimSelector selector;

  FaultInjector(Cluster cluster, History history, RandomGenerator random) {
    this.cluster = cluster;
    this.history = history;
    this.random = random;
    network = cluster.getNetwork();
    selector = new VictimSelector(cluster, random);
  }

  /** Returns false if the fault needs a migration, and none started. */
  boolean injectFault(FaultKind kind) throws InterruptedException {
    List<NodeProcess> victims = selectVictims(kind);
    if (victims.isEmpty()) {
      return false;
    }
    NodeProcess victim = victims.getFirst();
    int outageMs = selector.selectAny(OUTAGE_DURATIONS_MS);
    String name = kind.name().toLowerCase(Locale.ROOT);
    history.appendFault(name, victims.toString());
    switch (kind) {
      case KILL_WORKER,
          KILL_LEADER,
          KILL_MIGRATION_SOURCE,
          KILL_MIGRATION_TARGET,
          KILL_LEADER_IN_MIGRATION,
          KILL_TWO,
          KILL_ALL ->
          restartNodes(victims, () -> createBackup(victim));
      case EMPTY_DISK -> restartNodes(victims, victim::deleteData);
      case OLD_DISK -> restartNodes(victims, victim::restoreBackup);
      case PAUSE_WORKER, PAUSE_LEADER, PAUSE_IN_MIGRATION -> {
        victim.pauseProcess();
        Thread.sleep(outageMs);
        victim.resumeProcess();
      }
      case ISOLATE_WORKER, ISOLATE_LEADER, ISOLATE_IN_MIGRATION ->
          partitionNodes(
              outageMs, (source, target) -> source.equals(victim) || target.equals(victim));
      case PARTITION_ONE_WAY -> {
        boolean isOutbound = random.nextBoolean();
        partitionNodes(outageMs, (source, target) -> victim.equals(isOutbound ? source : target));
      }
      case PARTITION_RANDOM_LINKS -> partitionNodes(outageMs, (_, _) -> random.nextInt(5) == 0);
      case DROP_CLIENT_RESPONSES -> {
        network.blockLink(victim.getId(), VirtualNetwork.CLIENT_HOST);
        Thread.sleep(outageMs);
        network.unblockLinks();
      }
      case RESET_CONNECTIONS, RESET_IN_MIGRATION -> {
        for (int count = random.nextInt(1, 5); count > 0; count--) {
          network.resetConnections(victim.getId());
          Thread.sleep(random.nextInt(100));
        }
      }
      case STORE_OUTAGE -> {
        cluster.setStoreAvailable(false);
        // The tasks of a worker that fails now have to wait for their checkpoints.
        victim.pauseProcess();
        Thread.sleep(outageMs);
        victim.resumeProcess();
        Thread.sleep(random.nextInt(1000, 5000));
        cluster.setStoreAvailable(true);
      }
    }
    return true;
  }

  private List<NodeProcess> selectVictims(FaultKind kind) throws InterruptedException {
    return switch (kind) {
      case KILL_WORKER, PAUSE_WORKER, ISOLATE_WORKER, DROP_CLIENT_RESPONSES, STORE_OUTAGE ->
          List.of(selector.selectWorker());
      case KILL_LEADER, PAUSE_LEADER, ISOLATE_LEADER -> List.of(selector.selectLeader());
      case PARTITION_ONE_WAY, RESET_CONNECTIONS -> List.of(selector.selectAny(cluster.getNodes()));
      case KILL_ALL, PARTITION_RANDOM_LINKS -> cluster.getNodes();
      case KILL_MIGRATION_SOURCE -> selectInMigration(VictimSelector.Migration::source);
      case KILL_MIGRATION_TARGET -> selectInMigration(VictimSelector.Migration::target);
      case KILL_LEADER_IN_MIGRATION -> selectInMigration(VictimSelector.Migration::leader);
      case PAUSE_IN_MIGRATION, ISOLATE_IN_MIGRATION, RESET_IN_MIGRATION ->
          selectInMigration(
              migration ->
                  selector.selectAny(
                      List.of(migration.source(), migration.target(), migration.leader())));
      case KILL_TWO -> addOtherNode(selector.selectWorker());
      case EMPTY_DISK, OLD_DISK -> {
        List<NodeProcess> candidates =
            cluster.getWorkers().stream()
                .filter(node -> !cluster.getCoordinators().contains(node))
                .filter(node -> kind == FaultKind.EMPTY_DISK || node.hasBackup())
                .toList();
        if (candidates.isEmpty()) {
          yield List.of();
        }
        NodeProcess victim = selector.selectAny(candidates);
        yield random.nextBoolean() ? List.of(victim) : addOtherNode(victim);
      }
    };
  }

  private List<NodeProcess> selectInMigration(Function<VictimSelector.Migration, NodeProcess> role)
      throws InterruptedException {
    return selector.startMigration().map(role).stream().toList();
  }

  private List<NodeProcess> addOtherNode(NodeProcess node) {
    return List.of(node, selector.selectOtherNode(node));
  }

  private void restartNodes(List<NodeProcess> victims, Runnable whileStopped)
      throws InterruptedException {
    // Pausing is quicker than killing, so the nodes fail at nearly the same time.
    if (victims.size() > 1) {
      victims.forEach(NodeProcess::pauseProcess);
    }
    victims.forEach(NodeProcess::killProcess);
    whileStopped.run();
    Thread.sleep(selector.selectAny(RESTART_DELAYS_MS));
    victims.forEach(NodeProcess::startProcess);
  }

  /** Sometimes keeps an existing backup, so that backups of all ages are restored. */
  private void createBackup(NodeProcess node) {
    if (!node.hasBackup() || random.nextBoolean()) {
      node.createBackup();
    }
  }

  private void partitionNodes(int durationMs, BiPredicate<NodeProcess, NodeProcess> isBlocked)
      throws InterruptedException {
    for (NodeProcess source : cluster.getNodes()) {
      for (NodeProcess target : cluster.getNodes()) {
        if (isBlocked.test(source, target)) {
          network.blockLink(source.getId(), target.getId());
        }
      }
    }
    Thread.sleep(durationMs);
    network.unblockLinks();
  }
}
