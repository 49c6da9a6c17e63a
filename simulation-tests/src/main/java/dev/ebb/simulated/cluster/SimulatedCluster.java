package dev.ebb.simulated.cluster;

import dev.ebb.api.Pipeline;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.Coordinator;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.coordinator.history.RecoveryReport;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.deploy.ContentStore;
import dev.ebb.deploy.LayoutComparison;
import dev.ebb.deploy.LoadedPipeline;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.runtime.schema.Change;
import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Coordinators and a standby pool of workers, which run one pipeline. */
public final class SimulatedCluster {

  private static final Logger LOG = LoggerFactory.getLogger(SimulatedCluster.class);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final MetadataChecker checker;
  private final Simulation simulation;
  private final ClusterConfig config;
  private final EventLoop loop;
  private final ConsensusGroup consensusGroup;
  private final SimulatedJars jars;
  private final ClusterSeed seed;
  private Deployment lastDeployment;
  private Duration blockedTime = Duration.ZERO;
  private final List<SimulatedNode> nodes = new ArrayList<>();

  /** Starts the cluster, and runs {@code simulation} until all tasks are running. */
  public SimulatedCluster(Simulation simulation, ClusterConfig config, Pipeline pipeline) {
    var newJars = new SimulatedJars(config);
    this(simulation, config, newJars, new ClusterSeed(newJars.addVersion(() -> pipeline, null)));
  }

  /** Starts a cluster from {@code seed}, which was restored from a backup of {@code source}. */
  public SimulatedCluster(Simulation simulation, SimulatedCluster source, ClusterSeed seed) {
    this(simulation, source.config, source.jars, seed);
  }

  private SimulatedCluster(
      Simulation simulation, ClusterConfig config, SimulatedJars jars, ClusterSeed seed) {
    this.simulation = simulation;
    this.config = config;
    loop = simulation.addMachine("test").getLoop();
    consensusGroup = new ConsensusGroup(simulation, loop, this::listCoordinatorAddresses);
    this.jars = jars;
    this.seed = seed;
    lastDeployment = seed.deployment();
    int firstWorker = config.areCoordinatorsWorkers() ? 0 : config.coordinatorCount();
    for (int index = 0; index < firstWorker + config.workerCount(); index++) {
      nodes.add(
          new SimulatedNode(
              this,
              new NodeId(index + 1),
              index < config.coordinatorCount(),
              index >= firstWorker));
    }
    nodes.forEach(SimulatedNode::start);
    checker = new MetadataChecker(simulation.getObjectStore());
    loop.schedulePeriodically(
        MetadataChecker.PERIOD,
        () -> {
          checker.verifyState(readMetadata());
          checker.verifyUploadedState();
        });
    waitForStatus("the cluster starts", ClusterStatus::isReady);
  }

  public boolean hasUnusedBundle() {
    return checker.hasUnusedBundle(readMetadata());
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /** Returns the loop of clients and fault timers, which no fault affects. */
  public EventLoop getLoop() {
    return loop;
  }

  public List<SimulatedNode> listNodes(Predicate<SimulatedNode> filter) {
    return nodes.stream().filter(filter).toList();
  }

  public SimulatedNode getNode(NodeId id) {
    return nodes.get(id.value() - 1);
  }

  /** Returns the coordinator that was elected last. */
  public SimulatedNode getLeader() {
    return consensusGroup.findLeader().map(this::getNode).orElse(nodes.getFirst());
  }

  /** Returns a copy of the committed metadata, even while the coordinators are down. */
  public ClusterState readMetadata() {
    return consensusGroup.readState();
  }

  /** Returns the leader's status, or nothing if it is down or paused. */
  public Optional<ClusterStatus> findStatus() {
    Coordinator coordinator = getLeader().getCoordinator();
    if (coordinator == null || getLeader().getMachine().isPaused()) {
      return Optional.empty();
    }
    CompletableFuture<ClusterStatus> status = coordinator.getStatus();
    simulation.tryRunUntil(status::isDone, POLL_INTERVAL);
    return status.isDone() ? Optional.of(status.join()) : Optional.empty();
  }

  /**
   * Asks for {@code workerCount} workers, or the least count. The request is lost without a leader.
   */
  public void scale(int workerCount) {
    LOG.info("Scaling to {} workers", workerCount);
    trySubmit(
        new OperatorRequest.Scale(
            Math.max(workerCount, readMetadata().getMembership().getMinWorkerCount())));
  }

  /** Sends {@code request} to the leader, if there is one, and ignores the outcome. */
  public void trySubmit(OperatorRequest request) {
    Coordinator leader = getLeader().getCoordinator();
    if (leader != null) {
      var _ = leader.submit(request);
    }
  }

  /**
   * Asks the leader to deploy the next version. The request is lost if there is no leader or object
   * store.
   *
   * @param definition creates the pipeline of a version, whenever that is loaded
   */
  public void deployPipeline(IntFunction<Pipeline> definition) {
    deployPipeline(definition, /* mayChangeKeys= */ false);
  }

  public void deployPipeline(IntFunction<Pipeline> definition, boolean mayChangeKeys) {
    Deployment current = getDeployment();
    Deployment next = jars.addVersion(() -> definition.apply(current.getVersion() + 1), current);
    List<Change> changes = LayoutComparison.listChanges(current.layout(), next.layout());
    Checks.require(
        changes.stream().noneMatch(change -> change.severity() == Change.Severity.INCOMPATIBLE),
        "incompatible changes in %s",
        changes);
    LOG.info("Deploying version {}", next.getVersion());
    try {
      new ContentStore(simulation.getObjectStore())
          .putContent(Deployment.CODEC.toByteArray(current));
    } catch (IOException _) {
      return;
    }
    trySubmit(new OperatorRequest.Deploy(next, mayChangeKeys));
  }

  /** Runs until the leader has stored {@code request}, and throws if it refuses. */
  public void submit(OperatorRequest request) {
    simulation.await(Objects.requireNonNull(getLeader().getCoordinator()).submit(request));
  }

  /** Loses the Raft log. All coordinators must be stopped. */
  public void loseMetadata() {
    lastDeployment = getDeployment();
    consensusGroup.clearLog();
  }

  /** Does what {@code ebb recover} does. */
  public RecoveryReport recoverMetadata(boolean acceptsLoss) {
    var results = new ArrayList<RecoveryReport>();
    waitUntil(
        "the recovery of the metadata ends",
        () -> {
          Coordinator leader = getLeader().getCoordinator();
          if (leader != null && results.isEmpty()) {
            loop.whenComplete(leader.recoverMetadata(acceptsLoss), results::add, _ -> {});
          }
          results.removeIf(report -> report.state() == RecoveryReport.State.RUNNING);
          return !results.isEmpty();
        });
    return results.getFirst();
  }

  /** Blocks the worker whose user code calls it. */
  public void blockRunningWorker(Duration duration) {
    Duration earlierBlockedTime = blockedTime;
    Duration start = simulation.getElapsedTime();
    listNodes(node -> node.getMachine().getHost().equals(simulation.getRunningHost()))
        .getFirst()
        .getMachine()
        .blockLoop(duration);
    blockedTime = earlierBlockedTime.plus(simulation.getElapsedTime()).minus(start);
  }

  /** Runs until no deploy is in progress. */
  public void waitForDeploy() {
    waitForStatus(
        "the deploy ends",
        status ->
            status.isReady()
                && !status.pipeline().isLoading()
                && status.pipeline().outdatedTasks() == 0);
  }

  public void waitForStatus(String expectation, Predicate<ClusterStatus> condition) {
    waitUntil(expectation, () -> findStatus().filter(condition).isPresent());
  }

  /** Runs until {@code condition} holds, and fails the seed if the cluster makes no progress. */
  public void waitUntil(String expectation, BooleanSupplier condition) {
    if (!tryWaitUntil(condition, PROGRESS_TIMEOUT)) {
      throw new AssertionError(
          "expected within %d s that %s; status: %s"
              .formatted(PROGRESS_TIMEOUT.toSeconds(), expectation, findStatus().orElse(null)));
    }
  }

  /** Runs until {@code condition} holds or {@code timeout} ends, and returns whether it holds. */
  public boolean tryWaitUntil(BooleanSupplier condition, Duration timeout) {
    return tryWaitUntil(condition, timeout, this::getUnblockedTime);
  }

  /**
   * Like {@link #tryWaitUntil}, but slow calls count towards {@code timeout}. While input arrives,
   * some worker may be in one at all times.
   */
  public boolean tryWaitUnderLoad(BooleanSupplier condition, Duration timeout) {
    return tryWaitUntil(condition, timeout, simulation::getElapsedTime);
  }

  private boolean tryWaitUntil(
      BooleanSupplier condition, Duration timeout, Supplier<Duration> clock) {
    Duration deadline = clock.get().plus(timeout);
    while (!condition.getAsBoolean()) {
      if (clock.get().compareTo(deadline) > 0) {
        return false;
      }
      simulation.runFor(POLL_INTERVAL);
    }
    return true;
  }

  ConsensusGroup getConsensusGroup() {
    return consensusGroup;
  }

  /** Loads the current version, as a worker's process does at its start. */
  PipelineVersions loadVersions(EventLoop workerLoop, int coreCount) {
    try {
      return new PipelineVersions(
          workerLoop,
          simulation.getObjectStore(),
          deployment -> jars.loadPipeline(deployment, coreCount),
          getDeployment());
    } catch (IOException | ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  ClusterSeed getSeed() {
    return seed;
  }

  public LoadedPipeline loadPipeline(Deployment deployment) {
    return jars.loadPipeline(deployment, 1);
  }

  SortedMap<NodeId, Address> listCoordinatorAddresses() {
    var addresses = new TreeMap<NodeId, Address>();
    listNodes(SimulatedNode::isCoordinator)
        .forEach(node -> addresses.put(node.getId(), node.getMachine().getNetwork().getAddress()));
    return addresses;
  }

  private Deployment getDeployment() {
    return Objects.requireNonNullElse(readMetadata().getDeployment(), lastDeployment);
  }

  /** Leaves out the time that the workload has spent in slow calls that returned. */
  private Duration getUnblockedTime() {
    return simulation.getElapsedTime().minus(blockedTime);
  }
}
