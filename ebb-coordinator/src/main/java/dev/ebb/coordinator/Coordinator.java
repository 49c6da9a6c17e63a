package dev.ebb.coordinator;

import dev.ebb.api.compat.FeatureLevel;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.coordinator.consensus.Consensus;
import dev.ebb.coordinator.consensus.Consensus.Leadership;
import dev.ebb.coordinator.failure.LeadershipHandover;
import dev.ebb.coordinator.history.HistoryVerifier;
import dev.ebb.coordinator.history.RecoveryReport;
import dev.ebb.coordinator.history.StoreHandover;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.timeline.History;
import dev.ebb.coordinator.timeline.LeaderAbsence;
import dev.ebb.coordinator.timeline.ObservedFailures;
import dev.ebb.planner.CapacityEstimate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator: a replica of the cluster's metadata, which runs the cluster while it leads. Any
 * thread may call its public methods, and their futures complete on its loop.
 */
public final class Coordinator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

  private final CoordinatorEnvironment environment;
  private final EventLoop loop;
  private final Consensus consensus;
  private final Supplier<ClusterSeed> seed;
  private final CoordinatorConfig config;
  private final ControlServer server;
  private final UsageMeter usage;
  private final LeadershipHandover handover;
  private final StoreHandover storeHandover;
  private final ObservedFailures observedFailures;
  private final LeaderAbsence leaderAbsence;
  private ClusterState state = new ClusterState();
  private Leadership leadership = Leadership.UNKNOWN;
  private @Nullable NodeId previousLeader;
  private @Nullable Proposer proposer;
  private @Nullable HistoryVerifier verifier;
  private @Nullable Cancellable storeWatch;
  private @Nullable Leader leader;
  private boolean isDeploying;
  private boolean isClosed;

  private Coordinator(
      CoordinatorEnvironment environment,
      Consensus consensus,
      Supplier<ClusterSeed> seed,
      CoordinatorConfig config) {
    this.environment = environment;
    this.loop = environment.loop();
    this.consensus = consensus;
    this.seed = seed;
    this.config = config;
    this.server =
        new ControlServer(loop, environment.network(), consensus::getMembers, this::onSubscription);
    this.usage = new UsageMeter(loop);
    this.observedFailures = new ObservedFailures(loop);
    this.leaderAbsence = new LeaderAbsence(loop, this::hasServingLeader);
    this.handover = new LeadershipHandover(loop, consensus);
    this.storeHandover = new StoreHandover(loop, consensus);
  }

  /**
   * Starts a coordinator, which owns {@code consensus}. The future does not wait for an election.
   * The node also joins through a {@code CoordinatorClient}, like any other.
   *
   * @param seed called only if the cluster has no deployment; it may block
   */
  public static CompletableFuture<Coordinator> start(
      CoordinatorEnvironment environment,
      Consensus consensus,
      Supplier<ClusterSeed> seed,
      CoordinatorConfig config) {
    EventLoop loop = environment.loop();
    var started = new CompletableFuture<Coordinator>();
    loop.execute(
        () -> {
          var coordinator = new Coordinator(environment, consensus, seed, config);
          loop.whenComplete(
              consensus.start(coordinator.new StateReplica()),
              _ -> started.complete(coordinator),
              failure -> {
                coordinator.close();
                started.completeExceptionally(failure);
              });
        });
    return started;
  }

  /** Returns the pipeline's current version, or nothing on a follower, which may be behind. */
  public CompletableFuture<Optional<Deployment>> getDeployment() {
    return CompletableFuture.supplyAsync(
        () -> Optional.ofNullable(leader == null ? null : state.getDeployment()), loop);
  }

  /** Returns the status without the text of keys. */
  public CompletableFuture<ClusterStatus> getStatus() {
    return getStatus(/* includesKeys= */ false);
  }

  public CompletableFuture<ClusterStatus> getStatus(boolean includesKeys) {
    return CompletableFuture.supplyAsync(
        () ->
            StatusBuilder.buildStatus(
                state,
                usage.getTotals(),
                getCoordinatorIds(),
                leadership.leader(),
                listWaits(),
                leader == null ? null : leader.createView(includesKeys)),
        loop);
  }

  /** Returns the status with the leader's measurements, or nothing on a follower. */
  public CompletableFuture<Optional<ClusterOverview>> getOverview(boolean includesKeys) {
    return getStatus(includesKeys)
        .thenApplyAsync(
            status ->
                Optional.ofNullable(leader).map(term -> term.getMonitor().createOverview(status)),
            loop);
  }

  /**
   * Returns what the ingress rate {@code rate} would need, or nothing while costs are unknown. The
   * future fails with {@link NotLeaderException} on a follower.
   */
  public CompletableFuture<Optional<CapacityEstimate>> estimateCapacity(double rate) {
    return CompletableFuture.supplyAsync(this::requireLeader, loop)
        .thenComposeAsync(term -> term.estimateCapacity(rate), loop);
  }

  /** The future fails with {@link NotLeaderException} on a follower. */
  public CompletableFuture<History> readHistory(long startMs, long endMs) {
    return CompletableFuture.supplyAsync(this::requireLeader, loop)
        .thenComposeAsync(term -> term.getMonitor().readHistory(startMs, endMs), loop);
  }

  /**
   * Executes an operator's request. The future completes when it is stored, and fails with {@link
   * NotLeaderException} or {@link IllegalArgumentException}.
   */
  public CompletableFuture<Void> submit(OperatorRequest request) {
    var stored = new CompletableFuture<Void>();
    loop.execute(
        () -> {
          if (leader == null) {
            stored.completeExceptionally(new NotLeaderException(leadership.leader()));
          } else {
            leader.getOperatorService().submit(request, stored);
          }
        });
    return stored;
  }

  /** Extends the lease of an attached connector. The future fails like that of {@link #submit}. */
  public CompletableFuture<ConnectorStatus.Lease> renewLease(String connectorName, long commandId) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (leader == null) {
            throw new NotLeaderException(leadership.leader());
          }
          return leader.getConnectors().renewLease(connectorName, commandId);
        },
        loop);
  }

  /** The future fails with {@link NotLeaderException} on a follower. */
  public CompletableFuture<List<CoordinatorStatus>> listCoordinators() {
    return CompletableFuture.supplyAsync(this::createChanges, loop)
        .thenComposeAsync(CoordinatorChanges::listCoordinators, loop);
  }

  /**
   * Makes a running node one of the coordinators, or removes it from them. The future fails like
   * that of {@link #submit}, or with an {@link java.io.IOException} if a retry may succeed.
   */
  public CompletableFuture<Void> changeCoordinator(NodeId node, boolean isRemoved) {
    return CompletableFuture.supplyAsync(this::createChanges, loop)
        .thenComposeAsync(
            changes -> isRemoved ? changes.removeCoordinator(node) : changes.addCoordinator(node),
            loop);
  }

  /**
   * Starts or continues the recovery of lost metadata, and returns its progress. The future fails
   * like that of {@link #submit}.
   */
  public CompletableFuture<RecoveryReport> recoverMetadata(boolean acceptsLoss) {
    return CompletableFuture.supplyAsync(
        () ->
            leader == null && verifier != null
                ? new RecoveryReport(
                    RecoveryReport.State.RUNNING, 0, List.of(verifier.installSnapshot()), List.of())
                : requireLeader().getMetadataRecovery().handleRequest(acceptsLoss),
        loop);
  }

  /** Hands the leadership to another active coordinator, if this one leads and there is one. */
  public CompletableFuture<Void> handOverLeadership() {
    return CompletableFuture.completedFuture(null)
        .thenComposeAsync(
            _ ->
                leader == null
                    ? CompletableFuture.completedFuture(null)
                    : createChanges().handOverLeadership(),
            loop);
  }

  /** Stops the coordinator and its consensus, which may block. */
  @Override
  public void close() {
    loop.execute(
        () -> {
          isClosed = true;
          stopLeading();
          leaderAbsence.close();
          server.close();
        });
    consensus.close();
  }

  private Set<NodeId> getCoordinatorIds() {
    return consensus.getMembers().keySet();
  }

  private CoordinatorChanges createChanges() {
    requireLeader();
    return new CoordinatorChanges(
        consensus,
        Objects.requireNonNull(proposer),
        state.getMembership(),
        Objects.requireNonNull(leadership.leader()));
  }

  private static boolean isNewCheckpoint(Command command) {
    return command instanceof Command.CommitCheckpoints(var commits)
        && commits.stream()
            .anyMatch(commit -> !Objects.equals(commit.checkpoint(), commit.parent()));
  }

  private Leader requireLeader() {
    if (leader == null) {
      throw new NotLeaderException(leadership.leader());
    }
    return leader;
  }

  private List<String> listWaits() {
    Optional<String> historyWait = verifier == null ? Optional.empty() : verifier.describeWait();
    return Stream.concat(consensus.describeWait().stream(), historyWait.stream()).toList();
  }

  private void startLeading() {
    proposer = new Proposer(loop, consensus, state);
    verifier =
        new HistoryVerifier(
            loop,
            state,
            proposer,
            environment.objectStore(),
            getCoordinatorIds(),
            this::updateRole);
    storeWatch = storeHandover.watchTerm(Objects.requireNonNull(leadership.leader()), verifier);
    server.listWaitingSubscriptions().forEach(verifier::verifySubscription);
  }

  private void onSubscription(ControlMessage.Subscribe subscription) {
    if (verifier != null) {
      verifier.verifySubscription(subscription);
      updateRole();
    }
  }

  /** Deploys, serves or stops serving, as far as the verifier allows. */
  private void updateRole() {
    if (proposer == null || verifier == null) {
      return;
    }
    if (verifier.mayDeploy() && !isDeploying) {
      deploy(proposer, verifier.findMigratedSnapshot());
    }
    if (!verifier.mayServe()) {
      stopServing();
    } else if (leader == null) {
      leader =
          new Leader(
              environment,
              state,
              proposer,
              verifier,
              this::getCoordinatorIds,
              usage,
              config,
              handover,
              previousLeader);
      leader
          .getMonitor()
          .recordElection(
              Objects.requireNonNull(leadership.leader()),
              previousLeader,
              observedFailures.takeFailures());
      Optional<Duration> outage = leaderAbsence.takeOutage();
      if (previousLeader != null && outage.isPresent()) {
        leader
            .getMonitor()
            .recordLostQuorum(Objects.requireNonNull(leadership.leader()), outage.get());
      }
      server.startServing(leader.getSessions());
    }
  }

  private boolean hasServingLeader() {
    return leadership.isLocal() ? leader != null : leadership.leader() != null;
  }

  private void deploy(Proposer termProposer, Optional<byte[]> migratedSnapshot) {
    isDeploying = true;
    // A new or migrated cluster has no earlier release to return to.
    int level = Revision.LATEST.getNumber();
    FeatureLevel.adopt(level);
    if (migratedSnapshot.isPresent()) {
      ClusterState.createImportCommands(migratedSnapshot.get(), environment.migratedConnectors())
          .forEach(termProposer::propose);
      return;
    }
    var clusterId = new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong());
    loop.whenSucceeded(
        loop.offload(seed::get),
        proposed -> {
          termProposer.propose(new Command.RaiseFeatureLevel(level));
          proposed.createCommands(clusterId.toString()).forEach(termProposer::propose);
        });
  }

  private void stopServing() {
    server.stopServing();
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }

  private void stopLeading() {
    stopServing();
    if (proposer != null && verifier != null && storeWatch != null) {
      storeWatch.cancel();
      verifier.close();
      proposer.close();
    }
    verifier = null;
    proposer = null;
    isDeploying = false;
  }

  private final class StateReplica implements Consensus.Replica {
    @Override
    public byte[] apply(byte[] entry) {
      List<Command> commands = Proposer.ENTRY_CODEC.fromByteArray(entry);
      var outcomes = new ArrayList<Outcome>();
      commands.forEach(command -> outcomes.add(state.apply(command)));
      ClusterState installed = state.getRecovery().getInstalledState();
      if (installed != null) {
        state = installed;
        onLeadershipChanged(leadership);
      }
      ClusterState.Changes changes = state.drainChanges();
      usage.update(state, leader != null);
      if (leader != null) {
        leader.onApplied(commands, changes);
      } else {
        observedFailures.recordChanges(commands, changes.members());
      }
      if (verifier != null && (leader == null || !changes.isEmpty())) {
        verifier.updateStore();
      }
      if (verifier != null
          && verifier.isUploadOverdue()
          && commands.stream().anyMatch(Coordinator::isNewCheckpoint)) {
        // The workers reach the object store, so another coordinator probably does too.
        loop.whenComplete(
            handOverLeadership(),
            _ -> {},
            failure -> LOG.warn("Cannot hand over the leadership: {}", failure.toString()));
      }
      updateRole();
      return Proposer.RESULT_CODEC.toByteArray(outcomes);
    }

    @Override
    public byte[] createSnapshot() {
      return state.createSnapshot();
    }

    @Override
    public void restoreSnapshot(byte[] snapshot) {
      stopLeading(); // Only a follower gets a snapshot, whether or not it knows that it is one.
      state = ClusterState.fromSnapshot(snapshot);
      usage.update(state, false);
      updateRole();
    }

    @Override
    public long getGeneration() {
      return state.getDeployment() == null ? 0 : 1 + state.getRecovery().getFirstVersion();
    }

    @Override
    public void onMembersChanged() {
      server.announceCoordinators();
    }

    @Override
    public void onLeadershipChanged(Leadership current) {
      if (leadership.leader() != null && !leadership.leader().equals(current.leader())) {
        previousLeader = leadership.leader();
      }
      leadership = current;
      stopLeading();
      if (current.isLocal() && !isClosed) {
        LOG.info("{} leads the coordinators in term {}", current.leader(), current.term());
        startLeading();
      }
    }
  }
}
