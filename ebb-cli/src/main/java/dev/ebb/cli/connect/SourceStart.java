package dev.ebb.cli.connect;

import dev.ebb.gateway.rpc.SourceWriter;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Moves a source's consumer to the offset at which Ebb's copy of a partition continues. */
record SourceStart(
    Consumer<?, ?> consumer, KafkaOptions kafka, @Nullable OffsetDateTime startTime) {
  /** A partition's first offset and its current leader epoch. */
  record LogState(long startOffset, int leaderEpoch) {}

  /** The consumer's new offset, and the start time if no record has reached it yet. */
  record SeekResult(long offset, OptionalLong awaitedTimeMs) {}

  /**
   * Seeks in {@code partition}, to the last copied record if Kafka has retained it.
   *
   * @param isAdded whether the partition was created after the source's first run
   */
  SeekResult seekToStart(
      TopicPartition partition, SourcePosition stored, LogState log, boolean isAdded) {
    // Only a first run may take the oldest record for the first one.
    boolean isFirstRun = stored.offset() == SourceWriter.NO_OFFSET && !isAdded;
    boolean maySkipDeleted = isFirstRun || kafka.isLossAllowed();
    OptionalLong startTimeMs = getStartTimeMs();
    if (startTimeMs.isPresent() && stored.encodeOffset() == 0) {
      return seekToTime(partition, startTimeMs.getAsLong(), log, maySkipDeleted);
    }
    long offset = Math.max(stored.getVerificationOffset(), log.startOffset);
    if (stored.offset() < log.startOffset) {
      offset = maySkipDeleted ? offset : Math.max(0, stored.offset());
      consumer.seek(partition, offset);
    } else {
      // The consumer would wait for a leader with a higher epoch than the current one.
      Optional<Integer> leaderEpoch =
          Optional.ofNullable(stored.lastRecord())
              .map(SourcePosition.CopiedRecord::leaderEpoch)
              .filter(epoch -> epoch != SourcePosition.NO_LEADER_EPOCH && epoch <= log.leaderEpoch);
      consumer.seek(partition, new OffsetAndMetadata(offset, leaderEpoch, ""));
    }
    return new SeekResult(offset, stored.isAwaitingStart() ? startTimeMs : OptionalLong.empty());
  }

  OptionalLong getStartTimeMs() {
    return startTime == null
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(0, startTime.toInstant().toEpochMilli()));
  }

  private SeekResult seekToTime(
      TopicPartition partition, long timeMs, LogState log, boolean maySkipDeleted) {
    // The end comes first, or a record that arrives between the two requests would be skipped.
    long endOffset = Objects.requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
    OffsetAndTimestamp first = consumer.offsetsForTimes(Map.of(partition, timeMs)).get(partition);
    long offset = first == null ? endOffset : first.offset();
    // Unless an earlier record remains, the deleted ones may have reached the start time.
    if (!maySkipDeleted && timeMs <= System.currentTimeMillis() && offset <= log.startOffset) {
      offset = 0;
    }
    consumer.seek(partition, offset);
    // Kafka also matches transaction markers and aborted records, which earlier records may follow.
    return new SeekResult(offset, OptionalLong.of(timeMs));
  }
}
