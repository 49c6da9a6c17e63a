package dev.ebb.cluster.control;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.MetadataDelta;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads and changes the cluster's metadata. Calls and completions are on the client's loop. */
public interface MetadataClient {
  /** How long traffic to a peer may stall before its sender calls {@link #suspectPeer}. */
  Duration STALL_TIMEOUT = Duration.ofMillis(500);

  /** Returns the latest known incarnation of every node, fenced ones too, by ascending id. */
  Collection<Member> getMembers();

  /** Returns the latest known incarnation of {@code node}, or null if it never joined. */
  @Nullable Member getMember(NodeId node);

  /** Returns the member that is {@code incarnation}, or null if it is unknown or fenced. */
  default @Nullable Member findLiveMember(Incarnation incarnation) {
    Member member = getMember(incarnation.node());
    return member != null
            && member.getIncarnation().equals(incarnation)
            && member.status() != Member.Status.FENCED
        ? member
        : null;
  }

  /** Asks the leader to check on a log's {@code replica}. Only a node's own session can. */
  default void reportSilentReplica(Incarnation replica, Duration silence) {}

  /** Probes {@code peer}, to which traffic has stalled, and tells the leader while it is silent. */
  default void suspectPeer(Incarnation peer) {}

  /** Stops probing {@code peer}, since traffic to it progresses again. */
  default void clearSuspicion(Incarnation peer) {}

  /**
   * Completes once the object store has all metadata that this client has seen. Every deletion
   * waits for that, so that all which the stored snapshot names exists. The future never fails.
   */
  default CompletableFuture<Void> awaitUpload() {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns what has changed since the previous call, or null. */
  default @Nullable MetadataDelta takeDelta() {
    return null;
  }

  /** Submits {@code command}, and retries until its outcome is known. The future never fails. */
  CompletableFuture<Outcome> submit(Command command);

  /**
   * Reads the metadata of {@code writer}'s log, which is empty once all of it is truncated. The
   * answer is no older than any earlier answer or route. The future never fails.
   */
  CompletableFuture<Optional<LogMetadata>> describeLog(Incarnation writer);
}
