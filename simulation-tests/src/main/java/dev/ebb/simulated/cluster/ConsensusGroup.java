package dev.ebb.simulated.cluster;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.coordinator.consensus.Consensus;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.simulation.Machine;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A model of Raft, whose library cannot run in virtual time. It loses its log only as a whole. A
 * leader needs links to a majority, followers lag while they are cut off, and a deposed leader acts
 * on its old state until it notices.
 */
final class ConsensusGroup {
  private static final Logger LOG = LoggerFactory.getLogger(ConsensusGroup.class);
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration REPLICATION_DELAY = Duration.ofMillis(1);

  /** The mean number of ticks that an election takes, and that a cut-off member needs to notice. */
  private static final int MEAN_TIMEOUT_TICKS = 6;

  private final Simulation simulation;
  private final Supplier<SortedMap<NodeId, Address>> addresses;
  private final List<byte[]> log = new ArrayList<>();
  private final SortedMap<NodeId, GroupMember> runningMembers = new TreeMap<>();
  private @Nullable GroupMember leader;
  private long term;
  private Consensus.@Nullable Replica latestReplica;

  ConsensusGroup(
      Simulation simulation, EventLoop loop, Supplier<SortedMap<NodeId, Address>> addresses) {
    this.simulation = simulation;
    this.addresses = addresses;
    loop.schedulePeriodically(TICK, this::tick);
  }

  Consensus createMember(NodeId node, Machine machine, EventLoop loop) {
    return new GroupMember(node, machine, loop);
  }

  /** Removes the member of a process that has ended. */
  void removeMember(NodeId node) {
    runningMembers.remove(node);
  }

  /** Loses the log, as if all disks were empty. All members must be stopped. */
  void clearLog() {
    log.clear();
  }

  /** Returns the winner of the latest election, which may have failed since. */
  Optional<NodeId> findLeader() {
    return Optional.ofNullable(leader).map(member -> member.node);
  }

  /** Returns the latest state that any coordinator has applied. */
  ClusterState readState() {
    return latestReplica == null
        ? new ClusterState()
        : ClusterState.fromSnapshot(latestReplica.createSnapshot());
  }

  private void tick() {
    if ((leader == null || !leader.hasQuorum()) && drawTimeout()) {
      electLeader();
    }
    for (GroupMember member : runningMembers.values()) {
      if (member.isCurrent()) {
        member.loop.execute(member::followLeader);
      } else if (drawTimeout()) {
        member.loop.execute(() -> member.announce(Consensus.Leadership.UNKNOWN));
      }
    }
  }

  private boolean drawTimeout() {
    return simulation.getRandom().nextInt(MEAN_TIMEOUT_TICKS) == 0;
  }

  private void electLeader() {
    List<GroupMember> candidates =
        runningMembers.values().stream().filter(GroupMember::hasQuorum).toList();
    if (!candidates.isEmpty()) {
      startTerm(candidates.get(simulation.getRandom().nextInt(candidates.size())));
    }
  }

  private void startTerm(GroupMember winner) {
    leader = winner;
    term++;
    LOG.info("{} wins the election for term {}", winner.node, term);
  }

  private final class GroupMember implements Consensus {
    final NodeId node;
    final Machine machine;
    final EventLoop loop;
    private @Nullable Replica replica;
    private Leadership announced = Leadership.UNKNOWN;
    private int appliedCount;
    private byte[] lastResult = new byte[0];

    GroupMember(NodeId node, Machine machine, EventLoop loop) {
      this.node = node;
      this.machine = machine;
      this.loop = loop;
    }

    @Override
    public CompletableFuture<Void> start(Replica newReplica) {
      replica = newReplica;
      runningMembers.put(node, this);
      return CompletableFuture.completedFuture(null);
    }

    /** Takes two steps, so that a crash can fall between a commit and its result. */
    @Override
    public CompletableFuture<byte[]> propose(byte[] entry) {
      var result = new CompletableFuture<byte[]>();
      long proposalTerm = announced.term();
      loop.schedule(
          REPLICATION_DELAY,
          () -> {
            if (term != proposalTerm || !equals(leader) || !hasQuorum()) {
              result.completeExceptionally(new IOException(node + " has no quorum"));
              return;
            }
            log.add(entry);
            int committedCount = log.size();
            loop.schedule(REPLICATION_DELAY, () -> result.complete(applyEntries(committedCount)));
          });
      return result;
    }

    @Override
    public SortedMap<NodeId, Address> getMembers() {
      return addresses.get();
    }

    @Override
    public CompletableFuture<Void> transferLeadership(NodeId successor) {
      GroupMember next = runningMembers.get(successor);
      if (!equals(leader) || next == null || !canReach(next) || !next.hasQuorum()) {
        return CompletableFuture.failedFuture(new IOException(successor + " cannot take over"));
      }
      startTerm(next);
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void close() {
      removeMember(node);
    }

    boolean hasQuorum() {
      return 2 * runningMembers.values().stream().filter(this::canReach).count()
          > addresses.get().size();
    }

    boolean isCurrent() {
      return leader != null && canReach(leader) && leader.hasQuorum();
    }

    void followLeader() {
      if (leader == null || !isCurrent()) {
        return;
      }
      var current = new Leadership(leader.node, term, equals(leader));
      if (announced.isLocal() && !announced.equals(current)) {
        announce(Leadership.UNKNOWN);
      }
      applyEntries(log.size());
      announce(current);
    }

    void announce(Leadership leadership) {
      if (!leadership.equals(announced)) {
        announced = leadership;
        Objects.requireNonNull(replica).onLeadershipChanged(leadership);
      }
    }

    private byte[] applyEntries(int entryCount) {
      while (appliedCount < entryCount) {
        lastResult = Objects.requireNonNull(replica).apply(log.get(appliedCount++));
      }
      if (appliedCount == log.size()) {
        latestReplica = replica;
      }
      return lastResult;
    }

    private boolean canReach(GroupMember other) {
      return isRunning()
          && other.isRunning()
          && !simulation.isLinkBlocked(machine, other.machine)
          && !simulation.isLinkBlocked(other.machine, machine);
    }

    private boolean isRunning() {
      return equals(runningMembers.get(node)) && !machine.isPaused();
    }
  }
}
