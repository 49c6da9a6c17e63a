package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Member.Status;
import dev.ebb.coordinator.history.HistoryVerifier;
import dev.ebb.coordinator.provision.Provisioner;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the provisioner follow the committed allocations. It needs no memory of earlier leaders,
 * since the provisioner's calls can be repeated.
 */
final class Provisioning implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Provisioning.class);

  private static final Duration MIN_START_INTERVAL = Duration.ofSeconds(3);

  private final EventLoop loop;
  private final ClusterState state;
  private final Membership membership;
  private final HistoryVerifier verifier;
  private final Proposer proposer;
  private final Provisioner provisioner;
  private final Predicate<Incarnation> isConnected;

  /** The latest start of each node that may still join because of it. */
  private final Map<NodeId, CompletableFuture<Void>> pendingStarts = new HashMap<>();

  private final Set<NodeId> nodesBeingReleased = new HashSet<>();

  /** The generation at which each node was released. One that rejoins is released again. */
  private final Map<NodeId, Integer> releasedGenerations = new HashMap<>();

  private boolean isClosed;

  Provisioning(
      EventLoop loop,
      ClusterState state,
      HistoryVerifier verifier,
      Proposer proposer,
      Provisioner provisioner,
      Predicate<Incarnation> isConnected) {
    this.loop = loop;
    this.state = state;
    membership = state.getMembership();
    this.verifier = verifier;
    this.proposer = proposer;
    this.provisioner = provisioner;
    this.isConnected = isConnected;
  }

  Duration getExpectedDelay() {
    return provisioner.getExpectedDelay();
  }

  /** Returns up to {@code nodeCount} nodes that could be allocated. */
  List<NodeId> selectNodes(int nodeCount) {
    var excludedNodes = new TreeSet<>(membership.getAllocatedNodes());
    excludedNodes.addAll(nodesBeingReleased);
    // An earlier leader may still delete what is left of these.
    membership.getReleasedNodes().stream()
        .filter(node -> isReleasable(node) && !releasedGenerations.containsKey(node))
        .forEach(excludedNodes::add);
    membership.getMembers().stream()
        .filter(Provisioning::isUnmanaged)
        .forEach(member -> excludedNodes.add(member.getNodeId()));
    var nodes = new ArrayList<NodeId>();
    while (nodes.size() < nodeCount) {
      Optional<NodeId> node =
          provisioner.selectNode(
              Collections.unmodifiableSet(excludedNodes), membership.getMembers());
      if (node.isEmpty() || !excludedNodes.add(node.get())) {
        break;
      }
      nodes.add(node.get());
    }
    return nodes;
  }

  /** Starts the allocated nodes that are not running, and releases the released ones. */
  void reconcile() {
    for (NodeId node : membership.getAllocatedNodes()) {
      Member member = membership.getMember(node);
      releasedGenerations.remove(node);
      if (member != null && (isRunning(member) || isUnmanaged(member))) {
        pendingStarts.keySet().remove(node);
      } else if (!nodesBeingReleased.contains(node) && !pendingStarts.containsKey(node)) {
        startWorker(node);
      }
    }
    for (NodeId node : membership.getReleasedNodes()) {
      Member member = membership.getMember(node);
      Integer generation = member == null ? 0 : member.generation();
      pendingStarts.keySet().remove(node);
      if (isReleasable(node)
          && !generation.equals(releasedGenerations.get(node))
          // A recovered snapshot may name a release that the lost history has undone.
          && state.findReleaseBlocker(node).isEmpty()
          && nodesBeingReleased.add(node)) {
        releaseWorker(node, generation);
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }

  /** Returns whether the node runs regardless of the provisioner. */
  private static boolean isUnmanaged(Member member) {
    return member.descriptor().isCoordinator() && member.status() != Status.STANDBY;
  }

  private boolean isReleasable(NodeId node) {
    Member member = membership.getMember(node);
    return member == null || !member.descriptor().isCoordinator();
  }

  private boolean isRunning(Member member) {
    return (member.status() == Status.ACTIVE || member.status() == Status.DRAINING)
        && isConnected.test(member.getIncarnation());
  }

  private void startWorker(NodeId node) {
    CompletableFuture<Void> start = provisioner.startWorker(node);
    pendingStarts.put(node, start);
    loop.whenComplete(
        start,
        _ -> {
          // The start may have found the pod of a failed machine, or its process may exit.
          loop.schedule(
              Collections.max(List.of(getExpectedDelay(), MIN_START_INTERVAL)),
              () -> pendingStarts.remove(node, start));
          Member member = membership.getMember(node);
          if (!isClosed && member != null && member.status() == Status.STANDBY) {
            proposer.propose(new Command.SetStatus(member.getIncarnation(), Status.ACTIVE));
          }
        },
        failure -> {
          LOG.warn("Cannot start {}, and will retry: {}", node, failure.toString());
          pendingStarts.remove(node, start);
        });
  }

  private void releaseWorker(NodeId node, int generation) {
    // A stop may discard the node's segments, which the uploaded snapshot must not name any more.
    loop.whenComplete(
        provisioner.releaseWorker(
            node,
            () -> verifier.awaitUpload().thenCompose(_ -> proposer.submit(Proposer.NO_OPERATION))),
        _ -> {
          nodesBeingReleased.remove(node);
          releasedGenerations.put(node, generation);
        },
        failure -> {
          LOG.warn("Cannot release {}, and will retry: {}", node, failure.toString());
          nodesBeingReleased.remove(node);
        });
  }
}
