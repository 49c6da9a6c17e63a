package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Protocol;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a coordinator learns the Raft positions and the tokens of the others. */
sealed interface ProbeMessage {
  Protocol<ProbeMessage> PROTOCOL = new Protocol<>("raft-survey", 2, ProbeMessage.class);

  record Query() implements ProbeMessage {}

  /** Precedes the queries of a member whose disk may be old. See {@link LocalWitness}. */
  record RegisterToken(NodeId sender, long token) implements ProbeMessage {}

  /**
   * One coordinator's state.
   *
   * @param position includes the sender's own floor, if it has one
   * @param members the members as of {@code position}
   * @param isVoter whether the sender has finished its own probe
   * @param isLeader whether the sender leads in the term of {@code position}
   * @param generation that of the sender's log
   */
  record Answer(
      NodeId sender,
      @Nullable String clusterId,
      RaftPosition position,
      Map<NodeId, Address> members,
      Map<NodeId, Long> tokens,
      boolean isVoter,
      boolean isLeader,
      long generation)
      implements ProbeMessage {}
}
