package dev.ebb.cluster.catalog;

import java.util.List;

/**
 * The partitions of a Kafka topic that a source copies. All their tasks know them, so no watermark
 * passes a partition whose copy has yet to start.
 *
 * @param startTimeMs the time whose first record a partition starts with, or 0
 * @param startPositions by partition, the encoded position to which an earlier one advances
 */
public record SourceAssignment(String topicId, long startTimeMs, List<Long> startPositions) {
  public int getPartitionCount() {
    return startPositions.size();
  }
}
