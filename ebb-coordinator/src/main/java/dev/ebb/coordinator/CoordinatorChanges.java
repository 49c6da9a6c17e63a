package dev.ebb.coordinator;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.consensus.Consensus;
import dev.ebb.coordinator.state.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Adds and removes coordinators, and refuses a change that would end the quorum. */
final class CoordinatorChanges {
  private final Consensus consensus;
  private final Proposer proposer;
  private final Membership membership;
  private final NodeId leader;

  CoordinatorChanges(Consensus consensus, Proposer proposer, Membership membership, NodeId leader) {
    this.proposer = proposer;
    this.consensus = consensus;
    this.membership = membership;
    this.leader = leader;
  }

  /** Returns the coordinators, and the running nodes that could become one. */
  CompletableFuture<List<CoordinatorStatus>> listCoordinators() {
    return findCurrentFollowers().thenApply(this::listStatuses);
  }

  /**
   * A process may run although its Raft log has failed, so only a new entry shows who takes part.
   */
  private CompletableFuture<Set<NodeId>> findCurrentFollowers() {
    Set<NodeId> running = listRunningFollowers();
    return proposer
        .submit(Proposer.NO_OPERATION)
        .thenCompose(_ -> consensus.findCurrentFollowers(running));
  }

  private Set<NodeId> listRunningFollowers() {
    return consensus.getMembers().keySet().stream()
        .filter(node -> !node.equals(leader) && isRunning(node))
        .collect(Collectors.toSet());
  }

  private List<CoordinatorStatus> listStatuses(Set<NodeId> followers) {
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
              String state =
                  node.equals(leader) ? "leader" : followers.contains(node) ? "follower" : "down";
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
    return findCurrentFollowers().thenCompose(followers -> removeIfSafe(node, members, followers));
  }

  private CompletableFuture<Void> removeIfSafe(
      NodeId node, SortedMap<NodeId, Address> members, Set<NodeId> followers) {
    List<NodeId> running =
        members.keySet().stream()
            .filter(member -> member.equals(leader) || followers.contains(member))
            .toList();
    if (2 * running.size() <= members.size()) {
      throw new IllegalArgumentException(
          "cannot remove %s: of the remaining coordinators %s, only %s store new entries, which is no majority"
              .formatted(node, members.keySet(), running));
    }
    return node.equals(leader)
        ? transferToEarliest(followers)
            .thenCompose(_ -> CompletableFuture.failedFuture(new NotLeaderException(null)))
        : consensus.changeMembers(members);
  }

  CompletableFuture<Void> handOverLeadership() {
    return consensus
        .findCurrentFollowers(listRunningFollowers())
        .thenCompose(this::transferToEarliest);
  }

  /** Prefers the earliest to have joined, since a JVM that has just started is busy compiling. */
  private CompletableFuture<Void> transferToEarliest(Set<NodeId> successors) {
    return listRunningCandidates().stream()
        .sorted(Comparator.comparingInt(Member::generation))
        .map(Member::getNodeId)
        .filter(node -> !node.equals(leader) && successors.contains(node))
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
