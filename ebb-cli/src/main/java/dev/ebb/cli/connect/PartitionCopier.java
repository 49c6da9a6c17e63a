package dev.ebb.cli.connect;

import dev.ebb.admin.topics.SourceRoute;
import dev.ebb.admin.topics.SourceRoute.Heartbeat;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.gateway.batch.BatchEncoder;
import dev.ebb.gateway.relay.SourceWriter;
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
 *
 * <p>Each request claims that it has all records from {@code offset} to its end, and Ebb accepts it
 * only at that offset. The claim holds only while the consumer reads on from there. So once Ebb has
 * another offset, from a second instance or a restore, nothing is sent until the consumer has
 * moved.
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
  private volatile long offset;

  /** The start time, until a record has reached it. */
  private OptionalLong awaitedTimeMs = OptionalLong.empty();

  private volatile boolean needsSeek = true;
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

  /** Reads Ebb's offset, and sends nothing more until {@link #finishSeek}. */
  void loadOffset() throws IOException, InterruptedException {
    lock.acquire();
    try {
      needsSeek = true;
      offset = postBatch("", List.of());
      caughtUpTimeMs = 0;
    } finally {
      lock.release();
    }
  }

  /** Returns the offset up to which Ebb has the partition, or {@link SourceWriter#NO_OFFSET}. */
  long getOffset() {
    return offset;
  }

  boolean needsSeek() {
    return needsSeek;
  }

  /**
   * Declares that the consumer is at {@code position}, and that no record before it is to be sent.
   * Nor is any before the first from {@code startTimeMs} on.
   */
  void finishSeek(long position, OptionalLong startTimeMs) throws InterruptedException {
    lock.acquire();
    consumerPosition = position;
    awaitedTimeMs = startTimeMs;
    hasSentRecords = false;
    needsSeek = false;
    lock.release();
  }

  void setLatestEnd(EndOffset end) {
    latestEnd = end;
  }

  /** Declares that all records before {@code position} have been appended. */
  void setConsumerPosition(long position) {
    consumerPosition = position;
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
    return Optional.of(createReport(isBeforeStart ? 0 : Math.max(offset, consumerPosition)));
  }

  void finishHeartbeat(Heartbeat heartbeat, long storedOffset) {
    if (storedOffset == heartbeat.end()) {
      offset = storedOffset;
    } else {
      needsSeek = true;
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
    long copiedOffset = awaitedTimeMs.isPresent() ? consumerPosition : offset;
    // Under steady load the latest end is never reached, so an earlier one stays the goal.
    if (copiedOffset >= pendingEnd.offset) {
      caughtUpTimeMs = (copiedOffset >= end.offset ? end : pendingEnd).timeMs;
      pendingEnd = end;
    }
    return new Heartbeat(
        sourceName,
        partition.topic(),
        partition.partition(),
        Math.max(0, offset),
        endOffset,
        caughtUpTimeMs,
        Math.max(0, end.offset - Math.max(copiedOffset, endOffset)));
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
