package dev.ebb.worker.handoff;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.trace.Trace;
import java.util.List;
import java.util.Map;

/** The messages of one link, whose frames both sides number from 0. */
sealed interface HandoffMessage {
  Protocol<HandoffMessage> PROTOCOL = new Protocol<>("handoff", 8, HandoffMessage.class);

  /** The id of a link whose acks no frame may carry. */
  long NO_LINK_ID = 0;

  /**
   * All that one worker sends another for one flush.
   *
   * @param linkId random, so that no ack can reach another link
   * @param oldestIndexes the retransmitted slices whose channels have no earlier slice left
   * @param acks for the links in the opposite direction
   */
  record Frame(
      NodeId sender,
      long linkId,
      long sendTimeMs,
      FrameContent content,
      List<Integer> oldestIndexes,
      Map<Integer, Trace> tracesByIndex,
      boolean needsPromptAck,
      List<Ack> acks)
      implements HandoffMessage {}

  /** Names the slices of a frame that were not admitted. */
  record Nack(long frameNumber, List<Integer> sliceIndexes) implements HandoffMessage {}

  /**
   * Says that the log holds every slice of the first {@code frameCount} frames, unless refused.
   *
   * @param refusalCount the link's refusals so far, which an ack on another path can overtake
   * @param isPrompt whether the sender waits for this ack
   */
  record Ack(long linkId, long frameCount, long refusalCount, boolean isPrompt)
      implements HandoffMessage {}
}
