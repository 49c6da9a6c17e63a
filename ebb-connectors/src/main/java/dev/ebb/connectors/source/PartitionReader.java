package dev.ebb.connectors.source;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.connectors.common.ConnectorException;
import dev.ebb.connectors.source.CommittedBatches.Batch;
import dev.ebb.connectors.source.SourcePosition.CopiedRecord;
import dev.ebb.gateway.Limits;
import dev.ebb.gateway.batch.BatchEncoder;
import dev.ebb.gateway.batch.DecodedBatch;
import dev.ebb.gateway.batch.KafkaBatchDecoder;
import dev.ebb.gateway.rpc.SourceWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns what is fetched of one Kafka partition into the chunks that follow a position. It passes
 * whole batches on as the broker has stored them, and encodes records again only where it must
 * divide a batch. After each seek it reads the last copied record again, which shows whether Kafka
 * still has the same log.
 */
final class PartitionReader {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionReader.class);

  private final TopicPartition partition;
  private final KafkaBatchDecoder decoder;
  private final long startTimeMs;
  private final boolean allowsLoss;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();

  /** The remaining records of the first batch, if that is being divided. */
  private @Nullable CloseableIterator<Record> openRecords;

  /** The end of the chunks so far, and of what was skipped after them. */
  private SourcePosition position;

  private long fetchOffset;
  private int fetchedEpoch;
  private boolean isVerified;
  private long skippedRecords;

  PartitionReader(
      TopicPartition partition,
      SourcePosition position,
      long startTimeMs,
      boolean allowsLoss,
      KafkaBatchDecoder decoder) {
    this.partition = partition;
    this.position = position;
    this.startTimeMs = startTimeMs;
    this.allowsLoss = allowsLoss;
    this.decoder = decoder;
    seekToLastRecord();
  }

  SourcePosition getPosition() {
    return position;
  }

  long getFetchOffset() {
    return fetchOffset;
  }

  /** Returns the leader epoch in which the log reached the fetch offset, if it is known. */
  Optional<Integer> getFetchedEpoch() {
    return Optional.of(fetchedEpoch).filter(epoch -> epoch != SourcePosition.NO_LEADER_EPOCH);
  }

  /** Returns the offset before which the present log has no record that a chunk lacks. */
  long getReadOffset() {
    return Math.min(position.offset(), fetchOffset);
  }

  /** Returns the number of offsets that it has passed with a loss since the previous call. */
  long takeSkippedRecords() {
    long count = skippedRecords;
    skippedRecords = 0;
    return count;
  }

  boolean hasBatches() {
    return !batches.isEmpty();
  }

  /** Returns whether the next fetch starts at the last copied record. */
  boolean isVerifying() {
    return fetchOffset == position.getVerificationOffset() || !isVerified;
  }

  void seekToLastRecord() {
    discardBatches();
    CopiedRecord last = position.lastRecord();
    fetchOffset = position.getVerificationOffset();
    fetchedEpoch = last == null ? SourcePosition.NO_LEADER_EPOCH : last.leaderEpoch();
    isVerified = last == null;
  }

  /** After a move back, the last record's leader epoch still shows an earlier truncation. */
  void seekToStart(SourcePosition start) {
    CopiedRecord last = position.lastRecord();
    boolean isMovingBack = start.offset() < position.offset();
    if (position.offset() != SourceWriter.NO_OFFSET
        && start.truncationCount() > position.truncationCount()) {
      reportSkip(position.offset(), start.offset(), "a rewind has passed them");
    }
    position = start;
    seekToLastRecord();
    if (last != null && isMovingBack) {
      fetchedEpoch = last.leaderEpoch();
    }
  }

  void discardBatches() {
    closeRecords();
    batches.clear();
  }

  void addBatches(List<Batch> fetched) {
    batches.addAll(fetched);
    if (!fetched.isEmpty()) {
      fetchOffset = Math.max(fetchOffset, fetched.getLast().header().nextOffset());
      fetchedEpoch = fetched.getLast().header().partitionLeaderEpoch();
    }
  }

  /** Follows the broker's answer that the fetched epoch ends at {@code endOffset} in its log. */
  void handleDivergence(long endOffset) {
    if (endOffset < fetchOffset) {
      acceptTruncation(endOffset);
    } else {
      seekWithoutEpoch();
    }
  }

  /** Follows a fetch that was out of range, given the log's present bounds. */
  void handleOutOfRange(long startOffset, long endOffset, long nowMs) {
    if (fetchOffset > endOffset) {
      acceptTruncation(endOffset);
      return;
    }
    // Records that were deleted before the start time cannot have reached it.
    boolean isBeforeStart = position.isAwaitingStart() && startTimeMs > nowMs;
    if (position.offset() < startOffset && !isBeforeStart) {
      if (!allowsLoss) {
        throw ConnectorException.createFailure(
            "the records at %s=%d were deleted before they were copied; --allow-loss skips them"
                .formatted(partition, position.offset()));
      }
      reportSkip(position.offset(), startOffset, "they were deleted before they were copied");
    }
    position = position.advanceTo(startOffset);
    seekWithoutEpoch();
    fetchOffset = Math.max(fetchOffset, startOffset);
  }

  /**
   * Moves the next records to {@code chunk}, which also has those before a failure.
   *
   * @param maxBatchBytes the most heap that the records of an undivided batch may take
   * @throws ConnectorException if the log has changed, or a record is too large
   */
  void fillChunk(ChunkBuilder chunk, long maxBatchBytes) {
    while (!batches.isEmpty() && !chunk.isFull()) {
      RecordBatch header = batches.getFirst().header();
      boolean isBeforeStart = position.isAwaitingStart() && header.maxTimestamp() < startTimeMs;
      if (openRecords != null) {
        divideBatch(openRecords, header.partitionLeaderEpoch(), chunk);
      } else if (!batches.getFirst().isVisible()
          || isBeforeStart
          || tryPassThrough(chunk, maxBatchBytes)) {
        finishBatch();
      } else {
        openRecords = header.streamingIterator(BufferSupplier.NO_CACHING);
      }
    }
  }

  private boolean tryPassThrough(ChunkBuilder chunk, long maxBatchBytes) {
    Batch batch = batches.getFirst();
    RecordBatch header = batch.header();
    // Compaction leaves gaps, which the decoder does not report.
    if (!isVerified
        || position.isAwaitingStart()
        || header.magic() != RecordBatch.MAGIC_VALUE_V2
        || header.baseOffset() < position.offset()
        || header.nextOffset() - header.baseOffset()
            != Objects.requireNonNull(header.countOrNull())) {
      return false;
    }
    DecodedBatch decoded;
    try {
      decoded = decoder.decode(batch.content());
    } catch (DecodingException _) {
      return false; // Kafka's own decoder has no limits.
    }
    if (decoded.heapBytes() > Math.min(maxBatchBytes, Limits.MAX_BATCH_BYTES)) {
      return false;
    }
    chunk.addBatch(decoded, header.maxTimestamp());
    position =
        position.advancePast(
            CopiedRecord.of(
                header.lastOffset(), header.partitionLeaderEpoch(), decoded.messages().getLast()));
    return true;
  }

  private void divideBatch(Iterator<Record> records, int leaderEpoch, ChunkBuilder chunk) {
    var messages = new ArrayList<Message>();
    int sizeBytes = 0;
    try {
      while (sizeBytes < ChunkBuilder.TARGET_HEAP_BYTES / 2
          && openRecords != null
          && records.hasNext()) {
        Record record = records.next();
        Message message = toMessage(record);
        CopiedRecord copied = CopiedRecord.of(record.offset(), leaderEpoch, message);
        if (isNew(copied, message) && checkSize(copied, message)) {
          messages.add(message);
          sizeBytes += BatchEncoder.estimateSize(message);
          position = position.advancePast(copied);
        }
      }
      if (openRecords != null && !records.hasNext()) {
        finishBatch();
      }
    } finally {
      if (!messages.isEmpty()) {
        Bytes content = BatchEncoder.encodePayload(messages, sizeBytes);
        chunk.addBatch(
            new DecodedBatch(content, messages, 2L * sizeBytes),
            messages.stream().mapToLong(Message::timestampMs).reduce(0, Math::max));
      }
    }
  }

  private boolean isNew(CopiedRecord record, Message message) {
    if (record.offset() < position.getVerificationOffset()) {
      return false;
    }
    if ((!isVerified || record.offset() < position.offset())
        && conflictsWithPosition(record, message)) {
      acceptTruncation(record.offset());
      return false;
    }
    isVerified = true;
    return record.offset() >= position.offset()
        && !(position.isAwaitingStart() && message.timestampMs() < startTimeMs);
  }

  /** Release 0.4.0 stored some checksums with no timestamp in place of one before 1970. */
  private boolean conflictsWithPosition(CopiedRecord record, Message message) {
    long clampedMs = Math.max(message.timestampMs(), Message.NO_TIMESTAMP);
    var clamped = new Message(message.key(), message.value(), message.headers(), clampedMs);
    return position.conflictsWith(record)
        && position.conflictsWith(CopiedRecord.of(record.offset(), record.leaderEpoch(), clamped));
  }

  private boolean checkSize(CopiedRecord record, Message message) {
    if (BatchEncoder.estimateSize(message) <= Limits.MAX_BATCH_BYTES) {
      return true;
    }
    String description =
        "the record at %s=%d exceeds %d bytes"
            .formatted(partition, record.offset(), Limits.MAX_BATCH_BYTES);
    if (!allowsLoss) {
      throw ConnectorException.createFailure(description + "; --allow-loss skips it");
    }
    reportSkip(record.offset(), record.offset() + 1, description);
    position = position.advancePast(record);
    return false;
  }

  private void reportSkip(long startOffset, long endOffset, String reason) {
    if (startOffset < endOffset) {
      LOG.warn(
          "Skipping the offsets {} to {} of {}: {}", startOffset, endOffset - 1, partition, reason);
      skippedRecords += endOffset - startOffset;
    }
  }

  private void finishBatch() {
    closeRecords();
    position = position.advanceTo(batches.removeFirst().header().nextOffset());
  }

  /** Moves back to {@code resumeOffset}, from which Kafka has only records that were not copied. */
  private void acceptTruncation(long resumeOffset) {
    SourcePosition truncated = position.truncateTo(resumeOffset);
    String description =
        "Kafka has truncated %s below offset %d, up to which it was copied"
            .formatted(partition, position.offset());
    if (!allowsLoss) {
      throw ConnectorException.createFailure(
          "%s; --allow-loss continues at offset %d, and skips any new record before that"
              .formatted(description, truncated.offset()));
    }
    LOG.warn("Continuing at offset {}: {}", truncated.offset(), description);
    position = truncated;
    seekToLastRecord();
  }

  /** The broker may not know the epoch, and then only the record's checksum can tell. */
  private void seekWithoutEpoch() {
    seekToLastRecord();
    fetchedEpoch = SourcePosition.NO_LEADER_EPOCH;
  }

  private void closeRecords() {
    if (openRecords != null) {
      openRecords.close();
      openRecords = null;
    }
  }

  private static Message toMessage(Record record) {
    return toMessage(
        Utils.toNullableArray(record.key()),
        Utils.toNullableArray(record.value()),
        record.headers(),
        record.timestamp());
  }

  static Message toMessage(
      byte @Nullable [] key, byte @Nullable [] value, Header[] headers, long timestampMs) {
    return new Message(
        wrapBytes(key),
        wrapBytes(value),
        Arrays.stream(headers)
            .map(header -> new Message.Header(header.key(), wrapBytes(header.value())))
            .toList(),
        timestampMs);
  }

  private static @Nullable Bytes wrapBytes(byte @Nullable [] bytes) {
    return bytes == null ? null : Bytes.wrap(bytes);
  }
}
