package dev.ebb.gateway.rpc;

import dev.ebb.api.codec.Bytes;
import dev.ebb.gateway.rpc.RpcException.Kind;
import dev.ebb.gateway.rpc.RpcMessage.Body;
import dev.ebb.runtime.eventtime.SourceReport;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import dev.ebb.worker.topic.SourceBatch;
import dev.ebb.worker.topic.SourcePayload;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes what a source stores in an input partition. A source is a producer whose batches
 * have its position as their fingerprint, so the task keeps both together.
 */
public final class SourceWriter {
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

  /** Creates a writer for the log with the unique {@code sourceName}. */
  public SourceWriter(
      TopicClient client, RpcMessage.Topic topic, String sourceName, int upstreamPartition) {
    this.client = client;
    this.topic = topic;
    partition = upstreamPartition % topic.partitions().size();
    producerId = computeProducerId(sourceName);
  }

  public static long computeProducerId(String sourceName) {
    UUID hash = UUID.nameUUIDFromBytes(sourceName.getBytes(StandardCharsets.UTF_8));
    return Long.MIN_VALUE + (hash.getLeastSignificantBits() & (Long.MAX_VALUE >> 1));
  }

  /** Returns the batch that a task answers with a {@link ProduceResult.Position}. */
  public static ProducerBatch createQuery(long producerId) {
    return new ProducerBatch(producerId, 0, 0, 0, 0, Bytes.EMPTY);
  }

  /** Returns the batch that delivers {@code content}, and moves the source to {@code end}. */
  public static ProducerBatch createBatch(
      long producerId, int sequence, Position end, int recordCount, SourcePayload content) {
    return new ProducerBatch(
        producerId,
        0,
        sequence,
        Math.max(1, recordCount),
        end.offset,
        content.encode(),
        /* sessionId= */ 0,
        end.lastRecord == null
            ? RecordFingerprint.NONE
            : new RecordFingerprint(end.lastRecord.location, end.lastRecord.checksum));
  }

  public static Position toPosition(ProduceResult.Position position) {
    RecordFingerprint last = position.lastRecord();
    return new Position(
        position.equals(new ProduceResult.Position(0, 0)) ? NO_OFFSET : position.lastFingerprint(),
        last.equals(RecordFingerprint.NONE)
            ? null
            : new RecordTag(last.timestampMs(), last.checksum()));
  }

  public Position readStoredPosition() {
    return toPosition(readPosition());
  }

  /** Stores an offset for a source that has no records, and for which nothing waits. */
  public void storeOffset(long offset) {
    appendPayloads(
        offset, List.of(new SourceBatch(SourceReport.createRetirement(producerId), Bytes.EMPTY)));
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
    appendCommands(client, topic, partition, List.of(command));
  }

  /** Like {@link #appendCommand}, for several that share a commit. */
  public static void appendCommands(
      TopicClient client, RpcMessage.Topic topic, int partition, List<SourcePayload> commands) {
    // A random offset tells these commands from concurrent ones.
    new SourceWriter(client, topic, OPERATOR_SOURCE_NAME, partition)
        .appendPayloads(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), commands);
  }

  private void appendPayloads(long endOffset, List<SourcePayload> payloads) {
    int sequence = readPosition().nextSequence();
    var answers = new ArrayList<CompletableFuture<Body>>();
    for (SourcePayload payload : payloads) {
      ProducerBatch batch =
          createBatch(producerId, sequence, new Position(endOffset, null), 0, payload);
      answers.add(sendBatch(batch));
      sequence = batch.getEndSequence();
    }
    for (CompletableFuture<Body> answer : answers) {
      if (!(awaitResult(answer) instanceof ProduceResult.Acknowledged(long baseOffset)
          && baseOffset >= 0)) {
        throw new RpcException(Kind.UNAVAILABLE, "another command came first: repeat the request");
      }
    }
  }

  private ProduceResult.Position readPosition() {
    if (awaitResult(sendBatch(createQuery(producerId)))
        instanceof ProduceResult.Position position) {
      return position;
    }
    throw new RpcException(
        Kind.CONFLICT, "partition " + partition + " has too many sources for another one");
  }

  private CompletableFuture<Body> sendBatch(ProducerBatch batch) {
    return client.send(topic, partition, new RpcMessage.Produce(topic.getName(), partition, batch));
  }

  private ProduceResult awaitResult(CompletableFuture<Body> answer) {
    ProduceResult result = TopicWriter.readResult(answer.join());
    if (result instanceof ProduceResult.NotLeader
        || result instanceof ProduceResult.Refused
        || result instanceof ProduceResult.AfterGap) {
      client.prepareRetry();
      throw TopicWriter.createRetriableError(result);
    }
    return result;
  }
}
