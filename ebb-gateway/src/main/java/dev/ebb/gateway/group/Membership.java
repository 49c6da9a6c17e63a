package dev.ebb.gateway.group;

import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.Generation;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/** The members of a {@link Group}, which all use the same protocol. */
sealed interface Membership permits ClassicMembership, IncrementalMembership {
  Group.State getState();

  Generation getGeneration();

  /** Returns why a client may not commit {@code offsets}, or {@link Errors#NONE}. */
  Errors acceptCommit(MemberIdentity identity, int generation, List<CommittedOffset> offsets);

  /**
   * Returns whether a member other than the committing one reads the partition of {@code offset}.
   */
  default boolean hasOtherOwner(MemberIdentity identity, CommittedOffset offset) {
    return false;
  }

  void applyTimeouts();

  /** Answers the requests that wait for other members. */
  default void close() {}
}
