package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One coordinator's part in a replicated log. Every call to its replica is on its event loop. */
public interface Consensus extends AutoCloseable {
  /** Restores {@code replica} from storage, and keeps it up to date from then on. */
  CompletableFuture<Void> start(Replica replica);

  /**
   * Commits {@code entry}, and completes with the result of applying it locally. After a failure,
   * the entry may still be committed. The caller has one proposal outstanding at most.
   */
  CompletableFuture<byte[]> propose(byte[] entry);

  /** Returns the coordinators, absent ones too. */
  SortedMap<NodeId, Address> getMembers();

  /**
   * Commits {@code members}, which differ from the present ones by one node. A new member catches
   * up before it counts. After a failure, the change may still be committed.
   */
  default CompletableFuture<Void> changeMembers(SortedMap<NodeId, Address> members) {
    return CompletableFuture.failedFuture(
        new IllegalArgumentException("the coordinators are fixed"));
  }

  /**
   * Returns which of {@code followers} store all entries that this leader has committed so far. It
   * waits briefly for those that do not yet.
   */
  default CompletableFuture<Set<NodeId>> findCurrentFollowers(Set<NodeId> followers) {
    return CompletableFuture.completedFuture(followers);
  }

  /** Returns why this coordinator cannot take its full part in elections yet, if it cannot. */
  default Optional<String> describeWait() {
    return Optional.empty();
  }

  /** Asks {@code successor} to start an election, which this leader does not contest. */
  default CompletableFuture<Void> transferLeadership(NodeId successor) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  void close();

  /** The state that the entries build. */
  interface Replica {
    /** Applies the next committed entry, and returns the result for its proposer. */
    byte[] apply(byte[] entry);

    byte[] createSnapshot();

    void restoreSnapshot(byte[] snapshot);

    /**
     * Returns 0 until the entries have created a cluster, and a higher number after each recovery.
     * A recovery continues another log, so logs of different generations may contradict each other.
     */
    default long getGeneration() {
      return 0;
    }

    void onLeadershipChanged(Leadership leadership);

    /** Reports that {@link Consensus#getMembers} has changed. */
    default void onMembersChanged() {}
  }

  /**
   * Who leads, as far as this coordinator knows.
   *
   * @param isLocal whether this coordinator leads and has applied the entries of all earlier terms
   */
  record Leadership(@Nullable NodeId leader, long term, boolean isLocal) {
    public static final Leadership UNKNOWN = new Leadership(null, 0, false);
  }
}
