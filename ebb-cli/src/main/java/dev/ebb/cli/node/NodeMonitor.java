package dev.ebb.cli.node;

import dev.ebb.admin.monitoring.Observable;
import dev.ebb.admin.monitoring.ProcessUsage;
import dev.ebb.cluster.DataMigration;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.coordinator.ClusterOverview;
import dev.ebb.coordinator.Coordinator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A node as probes and Prometheus see it, from before it has started. */
final class NodeMonitor implements Observable {
  private volatile @Nullable Node node;
  private volatile @Nullable WorkerProbe workerProbe;
  private volatile @Nullable Coordinator coordinator;
  private volatile @Nullable NettyNetwork network;

  /** User code may block the worker's loop, which the watchdog judges by the record timeout. */
  private volatile Executor watchdogLoop = Runnable::run;

  void observeWatchdogLoop(EventLoop loop) {
    watchdogLoop = loop;
  }

  void observeNetwork(NettyNetwork startedNetwork) {
    network = startedNetwork;
  }

  void observeNode(Node startedNode) {
    node = startedNode;
  }

  /** Replaces {@link #observeNode} if the worker has a process of its own. */
  void observeWorkerProcess(WorkerProbe probe) {
    workerProbe = probe;
  }

  void observeCoordinator(Coordinator startedCoordinator) {
    coordinator = startedCoordinator;
  }

  @Override
  public CompletableFuture<Void> probeLoop() {
    return findWorkerUsage().thenRunAsync(() -> {}, watchdogLoop);
  }

  @Override
  public CompletableFuture<Optional<ProcessUsage>> findWorkerUsage() {
    WorkerProbe probe = workerProbe;
    return probe == null ? CompletableFuture.completedFuture(Optional.empty()) : probe.findUsage();
  }

  @Override
  public CompletableFuture<Optional<String>> findReadinessProblem() {
    if (DataMigration.isActive()) {
      return CompletableFuture.completedFuture(Optional.of("the data is being migrated"));
    }
    return findVotingProblem()
        .thenCombine(findMembershipProblem(), (voting, membership) -> voting.or(() -> membership))
        .thenApply(problem -> problem.map(reason -> findVersionMismatch().orElse(reason)));
  }

  private Optional<String> findVersionMismatch() {
    return Optional.ofNullable(network).flatMap(NettyNetwork::findVersionMismatch);
  }

  /** Only the leader has one, so that a scrape of all nodes counts nothing twice. */
  @Override
  public CompletableFuture<Optional<ClusterOverview>> findOverview() {
    Coordinator started = coordinator;
    return started == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : started.getOverview(/* includesKeys= */ false);
  }

  private CompletableFuture<Optional<String>> findMembershipProblem() {
    WorkerProbe probe = workerProbe;
    if (probe != null) {
      return probe.findReadinessProblem();
    }
    Node started = node;
    return started == null
        ? CompletableFuture.completedFuture(
            Optional.of("the node waits for the coordinators, which must run the same release"))
        : started.findReadinessProblem();
  }

  /** A rolling restart must not continue while this coordinator is missing from the quorum. */
  private CompletableFuture<Optional<String>> findVotingProblem() {
    Coordinator started = coordinator;
    return started == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : started
            .getStatus()
            .thenApply(
                status ->
                    status.isLeader() ? Optional.empty() : status.waits().stream().findFirst());
  }
}
