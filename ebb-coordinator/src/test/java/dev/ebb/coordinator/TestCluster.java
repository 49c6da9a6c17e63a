package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.consensus.Consensus;
import dev.ebb.coordinator.provision.Provisioner;
import dev.ebb.coordinator.provision.StandbyPoolProvisioner;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Three simulated coordinators, with ids 0 to 2, and workers with ids from 3. */
final class TestCluster {
  static final int TASK_COUNT = 24;
  static final Duration PROVISIONING_DELAY = Duration.ofSeconds(2);

  static final int COORDINATOR_COUNT = 3;

  final Simulation simulation;
  final FakeConsensusGroup consensus = new FakeConsensusGroup();

  /** The next starts succeed without an effect, as for a pod whose machine has failed. */
  int ignoredStartCount;

  /** A release ends a boot. */
  Duration bootDuration = PROVISIONING_DELAY;

  /** The object stores with which coordinators start instead of the cluster's. */
  final Map<Integer, ObjectStore> storesByCoordinator = new TreeMap<>();

  private final CoordinatorConfig config;
  private final boolean hasStandbyPool;
  private final Map<NodeId, Integer> releaseCounts = new TreeMap<>();
  private final Map<Integer, Machine> machines = new TreeMap<>();
  private final Map<Integer, FakeNode> nodes = new TreeMap<>();
  private final Map<Integer, Coordinator> coordinators = new TreeMap<>();

  TestCluster(long seed, int workerCount, boolean hasStandbyPool) {
    this(seed, workerCount, workerCount, hasStandbyPool);
  }

  TestCluster(long seed, int minWorkers, int maxWorkers, boolean hasStandbyPool) {
    this.simulation = new Simulation(seed);
    this.config = new CoordinatorConfig(minWorkers, maxWorkers, Duration.ofMillis(300));
    this.hasStandbyPool = hasStandbyPool;
    consensus.addresses = listAddresses();
    for (int id = 0; id < COORDINATOR_COUNT; id++) {
      startNode(id);
    }
    electLeader(0);
  }

  SortedMap<NodeId, Address> listAddresses() {
    var addresses = new TreeMap<NodeId, Address>();
    for (int id = 0; id < COORDINATOR_COUNT; id++) {
      addresses.put(new NodeId(id), getMachine(id).getNetwork().getAddress());
    }
    return addresses;
  }

  Machine getMachine(int id) {
    return machines.computeIfAbsent(id, _ -> simulation.addMachine("node" + id));
  }

  /** Returns the running process of a node, or null. */
  FakeNode getNode(int id) {
    return nodes.get(id);
  }

  Coordinator getCoordinator(int id) {
    return coordinators.get(id);
  }

  List<Integer> listRunningNodes() {
    return List.copyOf(nodes.keySet());
  }

  List<Integer> listRunningWorkers() {
    return nodes.keySet().stream().filter(id -> id >= COORDINATOR_COUNT).toList();
  }

  void startNode(int id) {
    Machine machine = getMachine(id);
    EventLoop loop = machine.getLoop();
    boolean isCoordinator = id < COORDINATOR_COUNT;
    if (isCoordinator) {
      Consensus member = consensus.createMember(new NodeId(id), loop);
      Provisioner provisioner =
          hasStandbyPool
              ? new StandbyPoolProvisioner(
                  loop, PROVISIONING_DELAY, () -> member.getMembers().keySet())
              : new ProcessProvisioner();
      Supplier<Deployment> deployment = () -> Fixtures.createDeployment(TASK_COUNT);
      var environment =
          new CoordinatorEnvironment(
              loop,
              machine.getNetwork(),
              storesByCoordinator.getOrDefault(id, simulation.getObjectStore()),
              provisioner);
      loop.whenSucceeded(
          Coordinator.start(environment, member, () -> new ClusterSeed(deployment.get()), config),
          coordinator -> coordinators.put(id, coordinator));
    }
    boolean isStandby = hasStandbyPool && !isCoordinator;
    nodes.put(id, new FakeNode(this, new NodeId(id), machine, isCoordinator, isStandby));
  }

  void stopNode(int id) {
    getMachine(id).crash();
    nodes.remove(id);
  }

  void killProcess(int id) {
    getMachine(id).kill();
    nodes.remove(id);
  }

  void restartNode(int id) {
    stopNode(id);
    startNode(id);
  }

  void electLeader(int id) {
    consensus.electLeader(new NodeId(id));
  }

  ClusterStatus getStatus() {
    int leaderId = consensus.getLeader().value();
    simulation.runUntil(() -> coordinators.containsKey(leaderId), Duration.ofSeconds(1));
    return simulation.await(getCoordinator(leaderId).getStatus());
  }

  void scale(int workerCount) {
    simulation.await(
        getCoordinator(consensus.getLeader().value())
            .submit(new OperatorRequest.Scale(workerCount)));
  }

  void runForMillis(long millis) {
    simulation.runFor(Duration.ofMillis(millis));
  }

  ClusterStatus waitForStatus(int timeoutSeconds, Predicate<ClusterStatus> condition) {
    Duration deadline = simulation.getElapsedTime().plusSeconds(timeoutSeconds);
    ClusterStatus status = getStatus();
    while (!condition.test(status)) {
      assertThat(simulation.getElapsedTime()).as("%s", status).isLessThan(deadline);
      runForMillis(50);
      status = getStatus();
    }
    return status;
  }

  /** Waits until exactly {@code workerCount} workers are allocated, and all of them run tasks. */
  ClusterStatus waitForWorkers(int workerCount) {
    return waitForStatus(
        90,
        status ->
            status.isReady()
                && status.workers() == workerCount
                && status.migrations().inProgress() == 0
                && status.nodes().stream().filter(node -> node.tasks() > 0).count() == workerCount);
  }

  /** Starts and stops processes like a supervisor that outlives the leaders. */
  private final class ProcessProvisioner implements Provisioner {
    @Override
    public Optional<NodeId> selectNode(Set<NodeId> excludedNodes, Collection<Member> members) {
      return IntStream.range(COORDINATOR_COUNT, 20)
          .mapToObj(NodeId::new)
          .filter(node -> !excludedNodes.contains(node))
          .findFirst();
    }

    @Override
    public CompletableFuture<Void> startWorker(NodeId node) {
      if (ignoredStartCount > 0) {
        ignoredStartCount--;
        return CompletableFuture.completedFuture(null);
      }
      var started = new CompletableFuture<Void>();
      int releaseCount = releaseCounts.getOrDefault(node, 0);
      getMachine(node.value())
          .getLoop()
          .schedule(
              bootDuration,
              () -> {
                if (releaseCount == releaseCounts.getOrDefault(node, 0)
                    && !nodes.containsKey(node.value())) {
                  startNode(node.value());
                }
                started.complete(null);
              });
      return started;
    }

    @Override
    public CompletableFuture<Void> releaseWorker(
        NodeId node, Supplier<CompletableFuture<?>> leadershipCheck) {
      return leadershipCheck
          .get()
          .thenRun(
              () -> {
                releaseCounts.merge(node, 1, Integer::sum);
                stopNode(node.value());
              });
    }

    @Override
    public Duration getExpectedDelay() {
      return PROVISIONING_DELAY;
    }
  }
}
