package dev.ebb.coordinator.provision;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.Member;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Starts and releases workers. Calls come from the leader's loop and must not block; any thread may
 * complete the futures.
 *
 * <p>The leader records each decision in the replicated state before it calls, and repeats calls
 * after a failure or an election, and while a started worker has not joined. Starting a running
 * node and releasing a stopped one must therefore succeed without an effect.
 */
public interface Provisioner {
  /**
   * Returns the node to start next, or nothing if no capacity is left. It has no side effect.
   *
   * @param excludedNodes the nodes that are allocated, are being released or are active
   *     coordinators
   * @param members the latest incarnation of every node that ever joined
   */
  Optional<NodeId> selectNode(Set<NodeId> excludedNodes, Collection<Member> members);

  /**
   * Makes {@code node} run as a worker. If it is a standby member, the leader activates it when the
   * future completes.
   */
  CompletableFuture<Void> startWorker(NodeId node);

  /**
   * Gives up {@code node}, which holds nothing that the cluster needs.
   *
   * @param leadershipCheck to be called on the leader's loop; its future completes once the release
   *     is uploaded, and only if no later leader had been elected at that call, since such a leader
   *     may have started {@code node} again
   */
  CompletableFuture<Void> releaseWorker(
      NodeId node, Supplier<CompletableFuture<?>> leadershipCheck);

  /** Returns the usual time from {@link #startWorker} until the worker can take tasks. */
  Duration getExpectedDelay();
}
