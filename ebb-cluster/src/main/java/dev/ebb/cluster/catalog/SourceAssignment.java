package dev.ebb.cluster.catalog;

import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import java.util.List;

/**
 * The partitions of a Kafka topic that a source copies. All their tasks know them, so no watermark
 * passes a partition whose copy has yet to start.
 *
 * @param sourceId names the positions that the input topic stores, and outlasts a change of {@code
 *     identity}
 * @param startTimeMs the time whose first record a partition starts with, or 0
 * @param startPositions by partition, the encoded position to which an earlier one advances
 */
public record SourceAssignment(
    String sourceId,
    long startTimeMs,
    List<Long> startPositions,
    @Since(Revision.V6) TopicIdentity identity) {
  public SourceAssignment {
    // Earlier releases stored only the topic's id, which also named the positions.
    if (identity.clusterId() == null && identity.topicId() == null) {
      identity = new TopicIdentity(null, sourceId);
    }
  }

  public int getPartitionCount() {
    return startPositions.size();
  }
}
