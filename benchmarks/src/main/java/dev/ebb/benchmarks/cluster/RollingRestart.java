package dev.ebb.benchmarks.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Sends SIGTERM to one node after another, each when the previous one has joined again. */
final class RollingRestart {
  private final LocalCluster cluster;
  private final Deque<ClusterStatus.Node> remainingNodes;
  private final int nodeCount;
  private boolean isFirstNodeStopping;

  RollingRestart(LocalCluster cluster, List<ClusterStatus.Node> nodes) {
    this.cluster = cluster;
    this.remainingNodes = new ArrayDeque<>(nodes);
    this.nodeCount = nodes.size();
  }

  /** Takes the next step if {@code status} allows it, and describes the restart once it is over. */
  Optional<String> advance(ClusterStatus status) {
    if (isRestartedOrReleased(remainingNodes.getFirst(), status)) {
      remainingNodes.removeFirst();
      isFirstNodeStopping = false;
    } else if (!isFirstNodeStopping) {
      isFirstNodeStopping = cluster.terminateNode(remainingNodes.getFirst().pid());
    }
    return remainingNodes.isEmpty()
        ? Optional.of("restarted " + nodeCount + " nodes")
        : Optional.empty();
  }

  private static boolean isRestartedOrReleased(ClusterStatus.Node node, ClusterStatus status) {
    return status.nodes().stream()
        .noneMatch(current -> current.id().equals(node.id()) && current.pid() == node.pid());
  }
}
