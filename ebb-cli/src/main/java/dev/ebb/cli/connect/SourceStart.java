package dev.ebb.cli.connect;

import dev.ebb.gateway.relay.SourceWriter;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Moves a source's consumer to the offset at which Ebb's copy of a partition continues. */
record SourceStart(
    Consumer<?, ?> consumer, KafkaOptions kafka, @Nullable OffsetDateTime startTime) {
  /**
   * Seeks in {@code partition}, and returns the start time if no record has reached it yet.
   *
   * @param storedOffset Ebb's offset, or {@link SourceWriter#NO_OFFSET}
   * @param isAdded whether the partition was created after the source's first run
   */
  OptionalLong seekToStart(TopicPartition partition, long storedOffset, boolean isAdded) {
    // Only a first run may take the oldest record for the first one.
    boolean isFirstRun = storedOffset == SourceWriter.NO_OFFSET && !isAdded;
    if (startTime != null && storedOffset <= 0) {
      return seekToTime(partition, Math.max(0, startTime.toInstant().toEpochMilli()), isFirstRun);
    }
    if (isFirstRun) {
      consumer.seekToBeginning(List.of(partition));
    } else {
      kafka.resumeAt(consumer, partition, Math.max(0, storedOffset));
    }
    return OptionalLong.empty();
  }

  private OptionalLong seekToTime(TopicPartition partition, long timeMs, boolean isFirstRun) {
    // The end comes first, or a record that arrives between the two requests would be skipped.
    long endOffset = Objects.requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
    OffsetAndTimestamp first = consumer.offsetsForTimes(Map.of(partition, timeMs)).get(partition);
    long offset = first == null ? endOffset : first.offset();
    // Unless an earlier record remains, the deleted ones may have reached the start time.
    if (!isFirstRun
        && timeMs <= System.currentTimeMillis()
        && offset <= consumer.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L)) {
      kafka.resumeAt(consumer, partition, 0);
    } else {
      consumer.seek(partition, offset);
    }
    return first == null ? OptionalLong.of(timeMs) : OptionalLong.empty();
  }
}
