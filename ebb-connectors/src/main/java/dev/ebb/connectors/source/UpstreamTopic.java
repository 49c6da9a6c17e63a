package dev.ebb.connectors.source;

import dev.ebb.cluster.catalog.TopicIdentity;
import dev.ebb.connectors.source.SourcePosition.CopiedRecord;
import java.io.IOException;
import java.util.Map;

/** What a source's preparation asks Kafka about its topic. Calls block. */
interface UpstreamTopic extends StartPlanner.OffsetLister {
  TopicIdentity getIdentity();

  int getPartitionCount();

  /** Returns whether each of {@code recordsByPartition} is at its offset in the topic. */
  boolean hasRecords(Map<Integer, CopiedRecord> recordsByPartition)
      throws IOException, InterruptedException;

  /** Returns by partition what the default group of this input's sources has committed there. */
  Map<Integer, Long> readGroupOffsets() throws IOException, InterruptedException;
}
