package dev.ebb.log.recovery;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.RecoveryMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives the end of a log from the responses of its sealed replicas. */
final class SealRules {
  private static final Comparator<Segment.Extent> BY_LENGTH =
      Comparator.comparingLong(extent -> extent.endIndex() - extent.startIndex());

  private SealRules() {}

  /**
   * Returns an extent that includes every entry acknowledged in {@code segment}, or null if the
   * {@code responses} are too few to be sure.
   */
  static Segment.@Nullable Extent decideExtent(
      Segment segment, Map<NodeId, RecoveryMessage.Sealed> responses) {
    var unrestarted = new ArrayList<Segment.Extent>();
    var restarted = new ArrayList<Segment.Extent>();
    int responseCount = 0;
    long recoverableEndIndex = 0;
    for (Incarnation replica : segment.replicas()) {
      RecoveryMessage.Sealed response = responses.get(replica.node());
      if (response != null) {
        responseCount++;
        recoverableEndIndex =
            Math.max(
                recoverableEndIndex,
                response.recoverableEndIndexes().getOrDefault(segment.number(), 0L));
        Segment.Extent extent = response.findOriginalExtent(segment.number());
        if (extent != null) {
          // A damaged copy, like a restarted one, gives only a lower bound.
          boolean isComplete =
              response.unrestartedTokens().contains(replica.token())
                  && !response.damagedNumbers().contains(segment.number());
          (isComplete ? unrestarted : restarted).add(extent);
        }
      }
    }
    if (!unrestarted.isEmpty()) {
      // Each has every acknowledged entry, and the shortest extent needs the least copying.
      return Collections.min(unrestarted, BY_LENGTH);
    }
    // Each restarted replica may have an old disk, so a silent one may hold the only current copy.
    return responseCount == segment.replicas().size() && !restarted.isEmpty()
        ? extendOverCorruption(Collections.max(restarted, BY_LENGTH), recoverableEndIndex)
        : null;
  }

  /** Returns null if the first entry, which gives the start, is corrupt in every copy. */
  private static Segment.@Nullable Extent extendOverCorruption(
      Segment.Extent longest, long recoverableEndIndex) {
    if (recoverableEndIndex <= longest.endIndex()) {
      return longest;
    }
    return longest.isEmpty() ? null : new Segment.Extent(longest.startIndex(), recoverableEndIndex);
  }

  /**
   * Returns the most of {@code segment} that any of {@code responses} has, which may be nothing.
   */
  static Segment.Extent findLongestExtent(
      Segment segment, Map<NodeId, RecoveryMessage.Sealed> responses) {
    return responses.values().stream()
        .map(response -> response.extents().getOrDefault(segment.number(), Segment.Extent.EMPTY))
        .max(BY_LENGTH)
        .orElse(Segment.Extent.EMPTY);
  }
}
