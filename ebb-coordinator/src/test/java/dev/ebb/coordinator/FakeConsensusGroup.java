package dev.ebb.coordinator;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.coordinator.consensus.Consensus;
import dev.ebb.coordinator.consensus.Consensus.Leadership;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A shared in-memory log, whose leader the test chooses. */
final class FakeConsensusGroup {
  private static final Duration COMMIT_LATENCY = Duration.ofMillis(2);

  SortedMap<NodeId, Address> addresses;

  boolean transfersLeadership;
  final Set<NodeId> failedLogs = new HashSet<>();
  private final List<byte[]> log = new ArrayList<>();
  private final Map<NodeId, GroupMember> members = new TreeMap<>();
  private NodeId leader;
  private long term;

  /** Replaces the member for {@code node} by one that replays the log. */
  Consensus createMember(NodeId node, EventLoop loop) {
    var member = new GroupMember(node, loop);
    members.put(node, member);
    return member;
  }

  void electLeader(NodeId node) {
    leader = node;
    term++;
    members.values().forEach(member -> member.loop.execute(member::announceLeader));
  }

  NodeId getLeader() {
    return leader;
  }

  int getEntryCount() {
    return log.size();
  }

  /** Loses committed entries, as a majority with old disks does. All members must be stopped. */
  void truncateLog(int entryCount) {
    log.subList(entryCount, log.size()).clear();
  }

  /** Stops informing {@code node}, so that a deposed leader keeps acting on its old state. */
  void isolateMember(NodeId node) {
    members.remove(node);
  }

  private final class GroupMember implements Consensus {
    final NodeId node;
    final EventLoop loop;
    Replica replica;
    int appliedCount;

    GroupMember(NodeId node, EventLoop loop) {
      this.node = node;
      this.loop = loop;
    }

    @Override
    public CompletableFuture<Void> start(Replica newReplica) {
      replica = newReplica;
      announceLeader();
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<byte[]> propose(byte[] entry) {
      var result = new CompletableFuture<byte[]>();
      long proposalTerm = term;
      loop.schedule(
          COMMIT_LATENCY,
          () -> {
            if (node.equals(leader) && term == proposalTerm) {
              log.add(entry);
              result.complete(applyEntries());
              members.values().forEach(member -> member.loop.execute(member::applyEntries));
            } else {
              result.completeExceptionally(new IOException(node + " is not the leader"));
            }
          });
      return result;
    }

    @Override
    public SortedMap<NodeId, Address> getMembers() {
      return new TreeMap<>(addresses);
    }

    @Override
    public CompletableFuture<Void> changeMembers(SortedMap<NodeId, Address> changed) {
      addresses = changed;
      members.values().forEach(member -> member.loop.execute(member.replica::onMembersChanged));
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Set<NodeId>> findCurrentFollowers(Set<NodeId> followers) {
      var current = new HashSet<>(followers);
      current.removeAll(failedLogs);
      return CompletableFuture.completedFuture(current);
    }

    @Override
    public CompletableFuture<Void> transferLeadership(NodeId successor) {
      if (transfersLeadership && !failedLogs.contains(successor)) {
        electLeader(successor);
      }
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void close() {
      members.remove(node, this);
    }

    void announceLeader() {
      if (replica != null) {
        applyEntries();
        replica.onLeadershipChanged(new Leadership(leader, term, node.equals(leader)));
      }
    }

    byte[] applyEntries() {
      byte[] result = null;
      while (replica != null && appliedCount < log.size()) {
        result = replica.apply(log.get(appliedCount++));
      }
      return result;
    }
  }
}
