package dev.ebb.gateway.rpc;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.gateway.batch.BatchEncoder;
import dev.ebb.gateway.rpc.RpcException.Kind;
import dev.ebb.gateway.rpc.RpcMessage.Body;
import dev.ebb.runtime.eventtime.SourceReport;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import dev.ebb.worker.topic.SourceBatch;
import dev.ebb.worker.topic.SourcePayload;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Copies an outside log, such as a Kafka partition, into one input partition. The task stores the
 * log's offset with each batch, so a writer that restarts, or runs twice, repeats no record.
 */
public final class SourceWriter {
  public static final int MAX_BATCH_BYTES = 4 << 20;
  public static final long NO_OFFSET = -1;

  private static final String OPERATOR_SOURCE_NAME = "operator";

  /**
   * How far a source is copied.
   *
   * @param offset {@link #NO_OFFSET} if the source has never stored one
   * @param lastRecord what the source has stored to recognize its last record, if anything
   */
  public record Position(long offset, @Nullable RecordTag lastRecord) {}

  /** Opaque to Ebb. A batch stores it in place of a {@link RecordFingerprint}. */
  public record RecordTag(long location, int checksum) {
    public RecordTag {
      if (location < 0) {
        throw new IllegalArgumentException("location must not be negative, but is " + location);
      }
    }
  }

  private final TopicClient client;
  private final RpcMessage.Topic topic;
  private final int partition;
  private final long producerId;
  private final String upstreamTopic;
  private final int upstreamPartition;

  /** Creates a writer of the log with the unique {@code sourceName}. */
  public SourceWriter(
      TopicClient client,
      RpcMessage.Topic topic,
      String sourceName,
      String upstreamTopic,
      int upstreamPartition) {
    this.client = client;
    this.topic = topic;
    this.upstreamTopic = upstreamTopic;
    this.upstreamPartition = upstreamPartition;
    partition = upstreamPartition % topic.partitions().size();
    UUID hash = UUID.nameUUIDFromBytes(sourceName.getBytes(StandardCharsets.UTF_8));
    producerId = Long.MIN_VALUE + (hash.getLeastSignificantBits() & (Long.MAX_VALUE >> 1));
  }

  public Position readStoredPosition() {
    ProduceResult.Position position = readPosition();
    RecordFingerprint last = position.lastRecord();
    return new Position(
        position.equals(new ProduceResult.Position(0, 0)) ? NO_OFFSET : position.lastFingerprint(),
        last.equals(RecordFingerprint.NONE)
            ? null
            : new RecordTag(last.timestampMs(), last.checksum()));
  }

  /**
   * Appends {@code messages} if the source is at {@code startOffset}, and returns its offset then:
   * that of {@code end} after a success. Without messages, it only stores {@code end}. {@link
   * SourceReport} describes {@code caughtUpTimeMs} and {@code lagRecords}.
   *
   * @throws RpcException if it is unknown whether they were appended, in which case a retry is safe
   */
  public long appendRecords(
      long startOffset,
      Position end,
      List<Message> messages,
      long caughtUpTimeMs,
      long lagRecords) {
    int sizeBytes = messages.stream().mapToInt(BatchEncoder::estimateSize).sum();
    if (sizeBytes > MAX_BATCH_BYTES) {
      throw new RpcException(
          Kind.INVALID,
          "the records from offset " + startOffset + " exceed " + MAX_BATCH_BYTES + " bytes");
    }
    long maxTimestampMs = messages.stream().mapToLong(Message::timestampMs).reduce(0, Math::max);
    var report =
        new SourceReport(
            producerId,
            upstreamTopic,
            upstreamPartition,
            caughtUpTimeMs,
            lagRecords,
            maxTimestampMs,
            /* isRetired= */ false);
    Bytes records =
        messages.isEmpty() ? Bytes.EMPTY : BatchEncoder.encodePayload(messages, sizeBytes);
    return appendBatch(startOffset, end, messages.size(), new SourceBatch(report, records));
  }

  /** Stores an offset for a source that has no records, and for which nothing waits. */
  public void storeOffset(long offset) {
    var content = new SourceBatch(SourceReport.createRetirement(producerId), Bytes.EMPTY);
    appendUnconditionally(offset, content);
  }

  /**
   * Makes a partition forget the source {@code sourceId} until its next batch. Its offset stays.
   */
  public static void retireSource(
      TopicClient client, RpcMessage.Topic topic, long sourceId, int upstreamPartition) {
    appendCommand(
        client,
        topic,
        upstreamPartition,
        new SourceBatch(SourceReport.createRetirement(sourceId), Bytes.EMPTY));
  }

  /** Lets {@code topic} turn idle before its first record. */
  public static void declareIdle(TopicClient client, RpcMessage.Topic topic) {
    appendCommand(
        client,
        topic,
        /* partition= */ 0,
        new SourceBatch(SourceReport.createIdleDeclaration(), Bytes.EMPTY));
  }

  /** Logs an operator's {@code command} in the task of a partition. A retry may log it again. */
  public static void appendCommand(
      TopicClient client, RpcMessage.Topic topic, int partition, SourcePayload command) {
    var operator = new SourceWriter(client, topic, OPERATOR_SOURCE_NAME, "", partition);
    // A random offset tells this command from a concurrent one.
    operator.appendUnconditionally(
        ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), command);
  }

  private void appendUnconditionally(long endOffset, SourcePayload content) {
    long offset = Math.max(0, readStoredPosition().offset);
    if (appendBatch(offset, new Position(endOffset, null), 0, content) != endOffset) {
      throw new RpcException(Kind.UNAVAILABLE, "another command came first: repeat the request");
    }
  }

  private long appendBatch(long startOffset, Position end, int recordCount, SourcePayload content) {
    ProduceResult.Position position = readPosition();
    if (position.lastFingerprint() != startOffset) {
      return position.lastFingerprint();
    }
    // The sequence makes it a compare-and-set, and the fingerprint stores the offset.
    var batch =
        new ProducerBatch(
            producerId,
            0,
            position.nextSequence(),
            Math.max(1, recordCount),
            end.offset,
            content.encode(),
            /* sessionId= */ 0,
            end.lastRecord == null
                ? RecordFingerprint.NONE
                : new RecordFingerprint(end.lastRecord.location, end.lastRecord.checksum));
    return sendBatch(batch) instanceof ProduceResult.Acknowledged(long baseOffset)
            && baseOffset >= 0
        ? end.offset
        : readPosition().lastFingerprint();
  }

  private ProduceResult.Position readPosition() {
    if (sendBatch(new ProducerBatch(producerId, 0, 0, 0, 0, Bytes.EMPTY))
        instanceof ProduceResult.Position position) {
      return position;
    }
    throw new RpcException(
        Kind.CONFLICT, "partition " + partition + " has too many sources for another one");
  }

  private ProduceResult sendBatch(ProducerBatch batch) {
    Body answer =
        client
            .send(topic, partition, new RpcMessage.Produce(topic.getName(), partition, batch))
            .join();
    ProduceResult result = TopicWriter.readResult(answer);
    if (result instanceof ProduceResult.NotLeader
        || result instanceof ProduceResult.Refused
        || result instanceof ProduceResult.AfterGap) {
      client.prepareRetry();
      throw TopicWriter.createRetriableError(result);
    }
    return result;
  }
}
