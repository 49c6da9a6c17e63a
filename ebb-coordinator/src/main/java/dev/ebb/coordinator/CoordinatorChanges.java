package dev.ebb.coordinator;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.consensus.Consensus;
import dev.ebb.coordinator.state.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Adds and removes coordinators, and refuses a change that would end the quorum. */
final class CoordinatorChanges {
  private final Consensus consensus;
  private final Membership membership;
  private final NodeId leader;

  CoordinatorChanges(Consensus consensus, Membership membership, NodeId leader) {
    this.consensus = consensus;
    this.membership = membership;
    this.leader = leader;
  }

  /** Returns the coordinators, and the running nodes that could become one. */
  List<CoordinatorStatus> listCoordinators() {
    var statuses = new TreeMap<NodeId, CoordinatorStatus>();
    for (Member member : listRunningCandidates()) {
      statuses.put(
          member.getNodeId(),
          createStatus(
              member.getNodeId(),
              member.descriptor().getMainAddress(),
              CoordinatorStatus.NOT_ADDED));
    }
    consensus
        .getMembers()
        .forEach(
            (node, address) -> {
              String state = node.equals(leader) ? "leader" : isRunning(node) ? "follower" : "down";
              statuses.put(node, createStatus(node, address, state));
            });
    return List.copyOf(statuses.values());
  }

  /** Does nothing if {@code node} is a coordinator already. */
  CompletableFuture<Void> addCoordinator(NodeId node) {
    SortedMap<NodeId, Address> members = consensus.getMembers();
    if (!members.containsKey(node)) {
      Member member = membership.getMember(node);
      if (member == null || !isRunning(node)) {
        throw new IllegalArgumentException(
            "cannot add %s: it has not joined the cluster with '--roles coordinator'"
                .formatted(node));
      }
      members.put(node, member.descriptor().getMainAddress());
    }
    return consensus.changeMembers(members);
  }

  /** A leader that is to be removed hands over, and leaves the request's retry to its successor. */
  CompletableFuture<Void> removeCoordinator(NodeId node) {
    SortedMap<NodeId, Address> members = consensus.getMembers();
    if (members.remove(node) == null) {
      throw new IllegalArgumentException(
          node + " is not among the coordinators " + members.keySet());
    }
    if (members.isEmpty()) {
      throw new IllegalArgumentException("cannot remove " + node + ": it is the only coordinator");
    }
    List<NodeId> running = members.keySet().stream().filter(this::isRunning).toList();
    if (2 * running.size() <= members.size()) {
      throw new IllegalArgumentException(
          "cannot remove %s: of the remaining coordinators %s, only %s run, which is no majority"
              .formatted(node, members.keySet(), running));
    }
    return node.equals(leader)
        ? handOverLeadership()
            .thenCompose(_ -> CompletableFuture.failedFuture(new NotLeaderException(null)))
        : consensus.changeMembers(members);
  }

  /** Prefers the earliest to have joined, since a JVM that has just started is busy compiling. */
  CompletableFuture<Void> handOverLeadership() {
    return listRunningCandidates().stream()
        .sorted(Comparator.comparingInt(Member::generation))
        .map(Member::getNodeId)
        .filter(node -> !node.equals(leader) && consensus.getMembers().containsKey(node))
        .findFirst()
        .map(consensus::transferLeadership)
        .orElseGet(() -> CompletableFuture.completedFuture(null));
  }

  private boolean isRunning(NodeId node) {
    return node.equals(leader)
        || listRunningCandidates().stream().map(Member::getNodeId).anyMatch(node::equals);
  }

  private List<Member> listRunningCandidates() {
    return membership.getMembers().stream()
        .filter(
            member ->
                member.descriptor().isCoordinator() && member.status() != Member.Status.FENCED)
        .toList();
  }

  private static CoordinatorStatus createStatus(NodeId node, Address address, String state) {
    return new CoordinatorStatus(node.value(), address.toString(), state);
  }
}
