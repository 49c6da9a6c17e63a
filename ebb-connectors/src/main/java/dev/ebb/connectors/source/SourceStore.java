package dev.ebb.connectors.source;

import dev.ebb.cluster.catalog.Connector;
import dev.ebb.gateway.rpc.SourceWriter;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/**
 * What the cluster stores about the sources that copy Kafka topics of one name into one input.
 * Positions and marks are in the input's tasks, so they are as current as its records, also after a
 * restore or {@code ebb recover}. Calls block.
 */
interface SourceStore {
  /** A named number, in the task of the Kafka partition {@code partition}. */
  record Mark(String name, int partition) {}

  static String getSourceName(String sourceId, TopicPartition partition) {
    return sourceId + "/" + partition;
  }

  /** Includes the stopped and the removed ones, whose assignments stay. */
  List<Connector> listConnectors();

  List<SourcePosition> readPositions(String sourceId, int partitionCount);

  /** Returns {@link SourceWriter#NO_OFFSET} for a mark that was never stored. */
  List<Long> readMarks(List<Mark> marks);

  void storeMarks(List<Mark> marks, long value);

  /** Makes the tasks await the partitions from {@code startIndex} to before {@code endIndex}. */
  void registerPartitions(String sourceId, int startIndex, int endIndex);

  /** Ends the tasks' wait for a source. Its positions stay. */
  void retirePartitions(String sourceId, int partitionCount);
}
