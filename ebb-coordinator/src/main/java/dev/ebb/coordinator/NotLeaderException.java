package dev.ebb.coordinator;

import dev.ebb.cluster.NodeId;
import org.jspecify.annotations.Nullable;

/** Reports that a request needs the leading coordinator, and may be repeated there. */
public final class NotLeaderException extends RuntimeException {
  NotLeaderException(@Nullable NodeId leader) {
    super(
        leader == null
            ? "the coordinators have no leader"
            : "this coordinator is not serving as the leader; the last known leader is " + leader);
  }
}
