package dev.ebb.cli.connect;

import dev.ebb.cluster.catalog.SinkGroups;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Decides where a sink starts, from the progress of its own and other clusters' sinks. */
record SinkStart(GroupReader groups, boolean allowsDuplicates, boolean allowsLoss) {
  /** Reads the offsets of a consumer group in Ebb. An absent group has none. */
  interface GroupReader {
    Map<TopicPartition, OffsetAndMetadata> readOffsets(String groupId)
        throws IOException, InterruptedException;
  }

  /**
   * Returns the offsets to resume at by partition, or none for a first run. A restored cluster has
   * the groups of its predecessors' sinks, with offsets that are valid here.
   *
   * @param positionsBySink as {@link SinkProgress#readPositions} returns them
   */
  Map<Integer, Long> findOffsets(
      String sinkId, SequencedMap<String, SinkProgress.Position> positionsBySink)
      throws IOException, InterruptedException {
    SinkProgress.Position own = positionsBySink.get(sinkId);
    if (own != null) {
      return own.offsets();
    }
    for (var other : positionsBySink.reversed().entrySet()) {
      Map<TopicPartition, OffsetAndMetadata> restored = groups.readOffsets(other.getKey());
      if (!restored.isEmpty()) {
        return checkRestoredOffsets(other.getKey(), other.getValue(), restored);
      }
      if (other.getValue().hasAdvanced()) {
        requireDuplicatesAllowed(other.getKey());
      }
    }
    return Map.of();
  }

  private Map<Integer, Long> checkRestoredOffsets(
      String sinkId,
      SinkProgress.Position position,
      Map<TopicPartition, OffsetAndMetadata> committed)
      throws IOException, InterruptedException {
    Map<TopicPartition, OffsetAndMetadata> restored =
        groups.readOffsets(SinkGroups.getPendingGroupId(sinkId));
    if (!hasIdentity(restored, SinkGroups.identifyPendingOffsets(position.offsets()))) {
      restored = committed;
      if (!hasIdentity(restored, SinkGroups.identifyCommittedOffsets(position.offsets()))) {
        requireDuplicatesAllowed(sinkId);
      }
    }
    var offsets = new HashMap<Integer, Long>();
    restored.forEach((partition, offset) -> offsets.put(partition.partition(), offset.offset()));
    boolean hasLoss =
        restored.values().stream()
            .anyMatch(each -> each.metadata().endsWith(SinkGroups.LOSS_MARKER));
    if (hasLoss && !allowsLoss) {
      throw new IOException(
          "before the backup, retention deleted records after the offsets of the sink "
              + sinkId
              + "; --allow-loss skips them");
    }
    return offsets;
  }

  private static boolean hasIdentity(
      Map<TopicPartition, OffsetAndMetadata> offsets, String identity) {
    return !offsets.isEmpty()
        && offsets.values().stream()
            .allMatch(each -> each.metadata().replace(SinkGroups.LOSS_MARKER, "").equals(identity));
  }

  private void requireDuplicatesAllowed(String sinkId) {
    if (!allowsDuplicates) {
      throw new ConfigurationException(
          "the sink "
              + sinkId
              + " of another cluster has copied records that this one may repeat;"
              + " --allow-duplicates resumes at the offsets in the backup, or else at the oldest"
              + " record");
    }
  }
}
