package dev.ebb.cli.connect;

import dev.ebb.admin.topics.SourceRoute;
import dev.ebb.admin.topics.SourceRoute.Heartbeat;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.gateway.batch.BatchEncoder;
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

/**
 * Sends one Kafka partition to Ebb, with the reports from which Ebb tells a backlog from silence.
 * Its batches and heartbeats take turns, since either fails if the other comes between.
 */
final class PartitionCopier {
  private static final int BATCH_BYTES = 1 << 20;

  /** The partition ended at {@code offset} at some moment after {@code timeMs}, by Ebb's clock. */
  record EndOffset(long offset, long timeMs) {}

  private final RetryingClient client;
  private final TopicPartition partition;
  private final String sourceName;
  private final String target;

  /** Guards the fields that are not volatile. */
  private final Semaphore lock = new Semaphore(1);

  /** Where the next batch starts, if no other connector has advanced Ebb's offset. */
  private long offset;

  private long caughtUpTimeMs;
  private EndOffset pendingEnd = new EndOffset(0, 0);
  private boolean hasSentRecords;
  private volatile EndOffset latestEnd = pendingEnd;
  private volatile long consumerPosition;

  PartitionCopier(
      RetryingClient client, String inputTopic, Uuid topicId, TopicPartition partition) {
    this.client = client;
    this.partition = partition;
    sourceName = topicId + "/" + partition;
    target =
        "/sources/%s?source=%s&name=%s&partition=%s"
            .formatted(
                RetryingClient.encodeText(inputTopic), RetryingClient.encodeText(sourceName),
                RetryingClient.encodeText(partition.topic()), partition.partition());
  }

  /**
   * Returns the offset up to which Ebb has the partition, or {@link SourceWriter#NO_OFFSET}. Call
   * it first.
   */
  long loadOffset() throws IOException, InterruptedException {
    offset = postBatch("", List.of());
    return offset;
  }

  void setLatestEnd(EndOffset end) {
    latestEnd = end;
  }

  /** Declares that all records before {@code position} have been appended. */
  void setConsumerPosition(long position) {
    consumerPosition = position;
  }

  /** Returns Ebb's offset if that differs from the consumer's, which must then seek to it. */
  OptionalLong appendRecords(List<ConsumerRecord<byte[], byte[]>> records)
      throws IOException, InterruptedException {
    lock.acquire();
    try {
      hasSentRecords = true;
      return tryAppendBatches(records) ? OptionalLong.empty() : OptionalLong.of(offset);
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
    if (hasSentRecords) {
      hasSentRecords = false;
      lock.release();
      return Optional.empty();
    }
    return Optional.of(createReport(Math.max(offset, consumerPosition)));
  }

  void finishHeartbeat(Heartbeat heartbeat, long storedOffset) {
    // After a mismatch the next records fail too, and the consumer seeks then.
    if (storedOffset == heartbeat.end()) {
      offset = storedOffset;
    }
    lock.release();
  }

  private boolean tryAppendBatches(List<ConsumerRecord<byte[], byte[]>> records)
      throws IOException, InterruptedException {
    var batch = new ArrayList<Message>();
    int batchBytes = 0;
    long endOffset = offset;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      Message message = toMessage(record);
      batchBytes += BatchEncoder.estimateSize(message);
      if (batchBytes > BATCH_BYTES && !batch.isEmpty()) {
        if (!tryAppendBatch(batch, endOffset)) {
          return false;
        }
        batch.clear();
        batchBytes = BatchEncoder.estimateSize(message);
      }
      batch.add(message);
      endOffset = record.offset() + 1;
    }
    return tryAppendBatch(batch, endOffset);
  }

  private boolean tryAppendBatch(List<Message> messages, long endOffset)
      throws IOException, InterruptedException {
    Heartbeat report = createReport(endOffset);
    offset =
        postBatch(
            "&start=%s&end=%s&caught_up=%s&lag=%s"
                .formatted(report.start(), report.end(), report.caughtUp(), report.lag()),
            messages);
    return offset == endOffset;
  }

  private Heartbeat createReport(long endOffset) {
    EndOffset end = latestEnd;
    // Under steady load the latest end is never reached, so an earlier one stays the goal.
    if (offset >= pendingEnd.offset) {
      caughtUpTimeMs = (offset >= end.offset ? end : pendingEnd).timeMs;
      pendingEnd = end;
    }
    return new Heartbeat(
        sourceName,
        partition.topic(),
        partition.partition(),
        Math.max(0, offset),
        endOffset,
        caughtUpTimeMs,
        Math.max(0, end.offset - endOffset));
  }

  private long postBatch(String parameters, List<Message> messages)
      throws IOException, InterruptedException {
    return client
        .post(
            target + parameters,
            SourceRoute.CONTENT_TYPE,
            SourceRoute.BATCH_CODEC.toByteArray(messages))
        .path("offset")
        .asLong();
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
