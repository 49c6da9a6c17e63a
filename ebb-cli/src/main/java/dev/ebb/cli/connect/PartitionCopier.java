package dev.ebb.cli.connect;

import dev.ebb.admin.topics.SourceRoute;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.gateway.batch.BatchEncoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Sends one Kafka partition to Ebb, with the reports from which Ebb tells a backlog from silence.
 */
final class PartitionCopier {
  private static final int BATCH_BYTES = 1 << 20;

  /** The partition ended at {@code offset} at some moment after {@code timeMs}, by Ebb's clock. */
  record EndOffset(long offset, long timeMs) {}

  private final RetryingClient client;
  private final String target;

  /** Where the next batch starts, if no other connector has advanced Ebb's offset. */
  private long offset;

  private long caughtUpTimeMs;
  private EndOffset pendingEnd = new EndOffset(0, 0);
  private boolean hasSentRecords;
  private volatile EndOffset latestEnd = pendingEnd;
  private volatile long clusterTimeMs;
  private volatile long consumerPosition;

  PartitionCopier(
      RetryingClient client, String inputTopic, Uuid topicId, TopicPartition partition) {
    this.client = client;
    target =
        "/sources/%s?source=%s&name=%s&partition=%s"
            .formatted(
                RetryingClient.encodeText(inputTopic),
                    RetryingClient.encodeText(topicId + "/" + partition),
                RetryingClient.encodeText(partition.topic()), partition.partition());
  }

  /** Returns the offset up to which Ebb has the partition, or {@link SourceWriter#NO_OFFSET}. */
  synchronized long loadOffset() throws IOException, InterruptedException {
    offset = postBatch("", List.of());
    return offset;
  }

  /** Returns Ebb's time at its latest response. */
  long getClusterTimeMs() {
    return clusterTimeMs;
  }

  void setLatestEnd(EndOffset end) {
    latestEnd = end;
  }

  /** Declares that all records before {@code position} have been appended. */
  void setConsumerPosition(long position) {
    consumerPosition = position;
  }

  /** Returns Ebb's offset if that differs from the consumer's, which must then seek to it. */
  synchronized OptionalLong appendRecords(List<ConsumerRecord<byte[], byte[]>> records)
      throws IOException, InterruptedException {
    hasSentRecords = true;
    var batch = new ArrayList<Message>();
    int batchBytes = 0;
    long endOffset = offset;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      Message message = toMessage(record);
      batchBytes += BatchEncoder.estimateSize(message);
      if (batchBytes > BATCH_BYTES && !batch.isEmpty()) {
        offset = appendBatch(batch, endOffset);
        if (offset != endOffset) {
          return OptionalLong.of(offset);
        }
        batch.clear();
        batchBytes = BatchEncoder.estimateSize(message);
      }
      batch.add(message);
      endOffset = record.offset() + 1;
    }
    offset = appendBatch(batch, endOffset);
    return offset == endOffset ? OptionalLong.empty() : OptionalLong.of(offset);
  }

  /**
   * Sends a report, unless records have carried one since the last call. It also stores the offsets
   * that no record carries: a partition's first, and those past transaction markers. A later start
   * can then tell whether retention has deleted anything that it needs.
   */
  synchronized void sendHeartbeat() throws IOException, InterruptedException {
    long endOffset = Math.max(offset, consumerPosition);
    // After a mismatch the next records fail too, and the consumer seeks then.
    if (!hasSentRecords && appendBatch(List.of(), endOffset) == endOffset) {
      offset = endOffset;
    }
    hasSentRecords = false;
  }

  private long appendBatch(List<Message> messages, long endOffset)
      throws IOException, InterruptedException {
    EndOffset end = latestEnd;
    // Under steady load the latest end is never reached, so an earlier one stays the goal.
    if (offset >= pendingEnd.offset) {
      caughtUpTimeMs = (offset >= end.offset ? end : pendingEnd).timeMs;
      pendingEnd = end;
    }
    return postBatch(
        "&start=%s&end=%s&caught_up=%s&lag=%s"
            .formatted(
                Math.max(0, offset),
                endOffset,
                caughtUpTimeMs,
                Math.max(0, end.offset - endOffset)),
        messages);
  }

  private long postBatch(String parameters, List<Message> messages)
      throws IOException, InterruptedException {
    JsonNode response =
        client.post(
            target + parameters,
            SourceRoute.CONTENT_TYPE,
            SourceRoute.BATCH_CODEC.toByteArray(messages));
    clusterTimeMs = response.path("time_ms").asLong();
    return response.path("offset").asLong();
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
