package dev.ebb.cli.connect;

import dev.ebb.cluster.catalog.SinkGroups;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * A sink's offsets in its consumer group, which hold back retention and get into backups. {@link
 * SinkGroups} describes them. Copying continues while the group is unavailable.
 */
final class SinkGroup {
  private static final Duration COMMIT_TIMEOUT = Duration.ofMillis(250);
  private static final Duration LAST_COMMIT_TIMEOUT = Duration.ofSeconds(5);

  private final Consumer<?, ?> consumer;
  private final String topic;
  private final Map<Integer, Long> offsets = new HashMap<>();

  /** What the group holds, unless a commit has failed. */
  private Map<TopicPartition, OffsetAndMetadata> sentEntries = Map.of();

  private boolean isAvailable = true;

  SinkGroup(Consumer<?, ?> consumer, String topic) {
    this.consumer = consumer;
    this.topic = topic;
  }

  /** Takes the offsets, by partition, up to which the target has all records. */
  void advanceOffsets(Map<Integer, Long> newOffsets) {
    offsets.putAll(newOffsets);
  }

  /** Does not wait. Call it between transactions. */
  void commitAllOffsets() {
    sentEntries = createEntries(Map.of());
    consumer.commitAsync(sentEntries, (_, failure) -> isAvailable = failure == null);
  }

  /** Call it before a transaction commits the records up to {@code endOffsets}. */
  void announceTransaction(Map<Integer, Long> endOffsets) {
    if (isAvailable) {
      Map<TopicPartition, OffsetAndMetadata> entries = createEntries(endOffsets);
      var changes = new HashMap<>(entries);
      changes.entrySet().removeAll(sentEntries.entrySet());
      sentEntries = entries;
      commitEntries(changes, COMMIT_TIMEOUT);
    }
  }

  /** Shows in the cluster's health that the next record of {@code partition} blocks the sink. */
  void reportRejection(int partition, long offset) {
    var entries = new HashMap<>(createEntries(Map.of()));
    entries.put(
        new TopicPartition(topic, partition),
        new OffsetAndMetadata(offset, SinkGroups.REJECTION_MARKER));
    commitEntries(entries, LAST_COMMIT_TIMEOUT);
  }

  private void commitEntries(Map<TopicPartition, OffsetAndMetadata> entries, Duration timeout) {
    try {
      consumer.commitSync(entries, timeout);
    } catch (KafkaException _) {
      isAvailable = false;
    }
  }

  private Map<TopicPartition, OffsetAndMetadata> createEntries(Map<Integer, Long> endOffsets) {
    var entries = new HashMap<TopicPartition, OffsetAndMetadata>();
    offsets.forEach(
        (partition, offset) ->
            entries.put(
                new TopicPartition(topic, partition),
                new OffsetAndMetadata(
                    offset,
                    SinkGroups.formatPendingOffset(endOffsets.getOrDefault(partition, offset)))));
    return entries;
  }
}
