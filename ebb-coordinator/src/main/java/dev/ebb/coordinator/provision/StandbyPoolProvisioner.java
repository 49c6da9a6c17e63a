package dev.ebb.coordinator.provision;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Member;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Takes workers from the members that run as standbys. A released worker is fenced, and is back in
 * the pool as soon as it joins as a new incarnation.
 */
public final class StandbyPoolProvisioner implements Provisioner {
  private final EventLoop loop;
  private final Duration activationDelay;
  private final Supplier<Set<NodeId>> coordinators;

  /**
   * Creates a pool that waits for {@code activationDelay}, to model the start of a machine. It
   * offers no node until all present {@code coordinators} have joined: at a cluster's first start
   * they join after the standbys, and may be workers too.
   */
  public StandbyPoolProvisioner(
      EventLoop loop, Duration activationDelay, Supplier<Set<NodeId>> coordinators) {
    this.coordinators = coordinators;
    this.loop = loop;
    this.activationDelay = activationDelay;
  }

  @Override
  public Optional<NodeId> selectNode(Set<NodeId> excludedNodes, Collection<Member> members) {
    if (!members.stream().map(Member::getNodeId).toList().containsAll(coordinators.get())) {
      return Optional.empty();
    }
    return members.stream()
        .filter(member -> member.status() == Member.Status.STANDBY)
        .filter(member -> member.descriptor().isWorker())
        // The planner releases its slowest workers, so those that have run most often come last.
        .sorted(Comparator.comparingInt(Member::generation))
        .map(Member::getNodeId)
        .filter(node -> !excludedNodes.contains(node))
        .findFirst();
  }

  @Override
  public CompletableFuture<Void> startWorker(NodeId node) {
    var started = new CompletableFuture<Void>();
    loop.schedule(activationDelay, () -> started.complete(null));
    return started;
  }

  @Override
  public CompletableFuture<Void> releaseWorker(
      NodeId node, Supplier<CompletableFuture<?>> leadershipCheck) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public Duration getExpectedDelay() {
    return activationDelay;
  }
}
