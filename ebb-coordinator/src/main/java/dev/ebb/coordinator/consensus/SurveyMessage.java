package dev.ebb.coordinator.consensus;

import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Protocol;
import org.jspecify.annotations.Nullable;

/** How a coordinator that has just started learns the Raft positions of the others. */
sealed interface SurveyMessage {
  Protocol<SurveyMessage> PROTOCOL =
      new Protocol<>("raft-survey", 1, Codecs.ofSealed(SurveyMessage.class));

  record Query() implements SurveyMessage {}

  /**
   * One coordinator's state.
   *
   * @param position includes the sender's own floor, if it has one
   * @param isVoter whether the sender has finished its own survey
   * @param isLeader whether the sender leads in the term of {@code position}
   */
  record Answer(
      NodeId sender,
      @Nullable String clusterId,
      RaftPosition position,
      boolean isVoter,
      boolean isLeader)
      implements SurveyMessage {}
}
