package dev.ebb.cli.connect;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.topics.SourceRoute;
import dev.ebb.admin.topics.SourceRoute.Heartbeat;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cli.connect.SourcePosition.CopiedRecord;
import dev.ebb.gateway.batch.BatchEncoder;
import dev.ebb.gateway.rpc.SourceWriter;
import dev.ebb.worker.topic.RecordFingerprint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Sends one Kafka partition to Ebb, with the reports from which Ebb tells a backlog from silence.
 * Its batches and heartbeats take turns, since either fails if the other comes between.
 *
 * <p>Each request claims that it has all records from {@code offset} to its end, and Ebb accepts it
 * only at that offset. The claim holds only while the consumer reads on from there. So once Ebb has
 * another offset, from a second instance or a restore, nothing is sent until the consumer has
 * moved.
 *
 * <p>After each move the consumer reads the last copied record again, which shows whether Kafka
 * still has the same log.
 */
final class PartitionCopier {
  private static final int BATCH_BYTES = 1 << 20;

  /** The partition ended at {@code offset} at some moment after {@code timeMs}, by Ebb's clock. */
  record EndOffset(long offset, long timeMs) {}

  private final RetryingClient client;
  private final TopicPartition partition;
  private final String sourceName;
  private final String target;
  private final boolean isLossAllowed;

  /** Guards the fields that are not volatile. */
  private final Semaphore lock = new Semaphore(1);

  /** Where the next batch starts, if no other connector has advanced Ebb's offset. */
  private volatile SourcePosition position = SourcePosition.NONE;

  /** Whether a record has arrived since the last seek. */
  private boolean isPositionVerified;

  /** The start time, until a record has reached it. */
  private OptionalLong awaitedTimeMs = OptionalLong.empty();

  private volatile boolean needsSeek = true;
  private long caughtUpTimeMs;
  private EndOffset pendingEnd = new EndOffset(0, 0);
  private boolean hasSentRecords;
  private volatile EndOffset latestEnd = pendingEnd;
  private volatile long consumerPosition;

  PartitionCopier(
      RetryingClient client,
      String inputTopic,
      Uuid topicId,
      TopicPartition partition,
      boolean isLossAllowed) {
    this.isLossAllowed = isLossAllowed;
    this.client = client;
    this.partition = partition;
    sourceName = topicId + "/" + partition;
    target =
        "/sources/%s?source=%s&name=%s&partition=%s"
            .formatted(
                RetryingClient.encodeText(inputTopic), RetryingClient.encodeText(sourceName),
                RetryingClient.encodeText(partition.topic()), partition.partition());
  }

  /** Reads Ebb's offset, and sends nothing more until {@link #finishSeek}. */
  void loadOffset() throws IOException, InterruptedException {
    lock.acquire();
    try {
      needsSeek = true;
      position =
          SourcePosition.decode(
              Json.MAPPER.treeToValue(postBatch("", List.of()), SourceWriter.Position.class));
      caughtUpTimeMs = 0;
    } finally {
      lock.release();
    }
  }

  SourcePosition getPosition() {
    return position;
  }

  void requestSeek() {
    needsSeek = true;
  }

  /**
   * Moves Ebb's offset back to {@code resumeOffset}, from which Kafka has only records that were
   * not copied.
   *
   * @throws IOException unless loss is allowed
   */
  void acceptTruncation(long resumeOffset) throws IOException, InterruptedException {
    lock.acquire();
    try {
      storeTruncation(resumeOffset);
    } finally {
      lock.release();
    }
  }

  boolean needsSeek() {
    return needsSeek;
  }

  /**
   * Declares that the consumer is at {@code offset}, and that no record before it is to be sent.
   * Nor is any before the first from {@code startTimeMs} on.
   */
  void finishSeek(long offset, OptionalLong startTimeMs) throws InterruptedException {
    lock.acquire();
    consumerPosition = offset;
    isPositionVerified = false;
    awaitedTimeMs = startTimeMs;
    hasSentRecords = false;
    needsSeek = false;
    lock.release();
  }

  void setLatestEnd(EndOffset end) {
    latestEnd = end;
  }

  /** Declares that all records before {@code offset} have been appended. */
  void setConsumerPosition(long offset) {
    consumerPosition = offset;
  }

  /** Sends the consumer's next records, unless it {@link #needsSeek}. */
  void appendRecords(List<ConsumerRecord<byte[], byte[]>> records)
      throws IOException, InterruptedException {
    lock.acquire();
    try {
      long minTimeMs = awaitedTimeMs.orElse(Long.MIN_VALUE);
      List<ConsumerRecord<byte[], byte[]>> selected =
          records.stream().dropWhile(record -> record.timestamp() < minTimeMs).toList();
      if (!needsSeek && !selected.isEmpty()) {
        awaitedTimeMs = OptionalLong.empty();
        hasSentRecords = true;
        needsSeek = !tryAppendBatches(selected);
      }
    } finally {
      lock.release();
    }
  }

  /**
   * Returns a report, unless records have carried one since the last call. It also stores the
   * offsets that no record carries: a partition's first, and those past transaction markers. A
   * later start can then tell whether retention has deleted anything that it needs.
   */
  Optional<Heartbeat> beginHeartbeat() {
    if (!lock.tryAcquire()) {
      return Optional.empty();
    }
    if (hasSentRecords || needsSeek) {
      hasSentRecords = false;
      lock.release();
      return Optional.empty();
    }
    // Offset 0 makes the start time apply again after a restart.
    boolean isBeforeStart = awaitedTimeMs.orElse(0) > System.currentTimeMillis();
    return Optional.of(
        createReport(
            position
                .advanceTo(isBeforeStart ? 0 : consumerPosition)
                .withAwaitingStart(awaitedTimeMs.isPresent())));
  }

  void finishHeartbeat(Heartbeat heartbeat, long storedOffset) {
    if (storedOffset == heartbeat.end()) {
      position =
          SourcePosition.decode(new SourceWriter.Position(storedOffset, heartbeat.lastRecord()));
    } else {
      needsSeek = true;
    }
    lock.release();
  }

  private boolean tryAppendBatches(List<ConsumerRecord<byte[], byte[]>> records)
      throws IOException, InterruptedException {
    var batch = new ArrayList<Message>();
    int batchBytes = 0;
    SourcePosition end = position;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      Message message = toMessage(record);
      CopiedRecord copied = identifyRecord(record, message);
      if (!isPositionVerified || record.offset() < position.offset()) {
        if (position.conflictsWith(copied)) {
          storeTruncation(record.offset());
          return false;
        }
        isPositionVerified = true;
      }
      if (record.offset() < position.offset()) {
        position = position.advancePast(copied).advanceTo(position.offset());
        end = position;
        continue;
      }
      batchBytes += BatchEncoder.estimateSize(message);
      if (batchBytes > BATCH_BYTES && !batch.isEmpty()) {
        if (!tryAppendBatch(batch, end)) {
          return false;
        }
        batch.clear();
        batchBytes = BatchEncoder.estimateSize(message);
      }
      batch.add(message);
      end = end.advancePast(copied);
    }
    return tryAppendBatch(batch, end);
  }

  private void storeTruncation(long resumeOffset) throws IOException, InterruptedException {
    needsSeek = true;
    SourcePosition truncated = position.truncateTo(resumeOffset);
    if (!isLossAllowed) {
      throw new IOException(
          ("Kafka has truncated %s below offset %d, up to which it was copied; --allow-loss"
                  + " continues at offset %d, and skips any new record before that")
              .formatted(partition, position.offset(), truncated.offset()));
    }
    isPositionVerified = false;
    consumerPosition = truncated.offset();
    tryAppendBatch(List.of(), truncated);
  }

  private boolean tryAppendBatch(List<Message> messages, SourcePosition end)
      throws IOException, InterruptedException {
    Heartbeat report = createReport(end);
    String parameters =
        "&start=%s&end=%s&caught_up=%s&lag=%s"
            .formatted(report.start(), report.end(), report.caughtUp(), report.lag());
    if (report.lastRecord() instanceof SourceWriter.RecordTag(long location, int checksum)) {
      parameters += "&location=%s&checksum=%s".formatted(location, checksum);
    }
    if (postBatch(parameters, messages).path("offset").asLong() != report.end()) {
      return false;
    }
    position = end;
    return true;
  }

  private Heartbeat createReport(SourcePosition next) {
    EndOffset end = latestEnd;
    long copiedOffset = isPositionVerified ? position.offset() : consumerPosition;
    // Under steady load the latest end is never reached, so an earlier one stays the goal.
    if (copiedOffset >= pendingEnd.offset) {
      caughtUpTimeMs = (copiedOffset >= end.offset ? end : pendingEnd).timeMs;
      pendingEnd = end;
    }
    return new Heartbeat(
        sourceName,
        partition.topic(),
        partition.partition(),
        position.encodeOffset(),
        next.encodeOffset(),
        caughtUpTimeMs,
        Math.max(0, end.offset - Math.max(copiedOffset, next.offset())),
        next.encodeLastRecord());
  }

  private JsonNode postBatch(String parameters, List<Message> messages)
      throws IOException, InterruptedException {
    return client.post(
        target + parameters,
        SourceRoute.CONTENT_TYPE,
        SourceRoute.BATCH_CODEC.toByteArray(messages));
  }

  private static CopiedRecord identifyRecord(ConsumerRecord<?, ?> record, Message message) {
    int checksum = RecordFingerprint.of(message).checksum() ^ Long.hashCode(record.timestamp());
    return new CopiedRecord(
        record.offset(),
        record.leaderEpoch().orElse(SourcePosition.NO_LEADER_EPOCH),
        checksum & Integer.MAX_VALUE);
  }

  private static Message toMessage(ConsumerRecord<byte[], byte[]> record) {
    var headers = new ArrayList<Message.Header>();
    record
        .headers()
        .forEach(
            header -> headers.add(new Message.Header(header.key(), wrapBytes(header.value()))));
    return new Message(
        wrapBytes(record.key()), wrapBytes(record.value()), headers, record.timestamp());
  }

  private static @Nullable Bytes wrapBytes(byte @Nullable [] bytes) {
    return bytes == null ? null : Bytes.wrap(bytes);
  }
}
