package dev.ebb.gateway.rpc;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.gateway.batch.BatchEncoder;
import dev.ebb.gateway.rpc.RpcException.Kind;
import dev.ebb.gateway.rpc.RpcMessage.Body;
import dev.ebb.worker.forwarding.Forwarder;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Writes one request's records to their partitions, and keeps nothing between requests. The
 * request's number is the producer epoch of its batches, and each partition's sequence starts at 0.
 * A retry through any process thus forms the same batches, and the tasks recognize them.
 */
public final class TopicWriter {
  /** With the largest record, a batch stays within the limits for Kafka clients. */
  private static final int BATCH_BYTES = 2 << 20;

  /**
   * Two attempts outlast the failover of a paused owner. At a node that is cut off, they leave time
   * for a third elsewhere within 5 s.
   */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMillis(1700);

  private static final long OWNER_CHECK_MS = 100;

  /**
   * Identifies a request.
   *
   * @param producerId {@link ProducerBatch#NO_PRODUCER_ID} if a retry may duplicate records
   * @param connectionHash tells the senders without a producer id apart
   */
  public record RequestId(long producerId, int sequence, int connectionHash) {
    /** Returns the {@linkplain ProducerBatch#getSenderId sender id} of the request's batches. */
    public static long toSenderId(long producerId, int connectionHash) {
      return ProducerBatch.toSenderId(producerId, toSessionId(connectionHash));
    }

    private static long toSessionId(int connectionHash) {
      return -Integer.toUnsignedLong(connectionHash);
    }
  }

  private record EncodedBatch(int index, int baseSequence, int recordCount, Bytes payload) {}

  private final TopicClient client;
  private final Forwarder forwarder;
  private final String topicName;
  private final RequestId request;
  private final List<PartitionQueue> partitions;
  private final int unkeyedPartition;

  public TopicWriter(
      TopicClient client, Forwarder forwarder, RpcMessage.Topic topic, RequestId request) {
    this.forwarder = forwarder;
    this.client = client;
    this.request = request;
    topicName = topic.getName();
    partitions =
        IntStream.range(0, topic.partitions().size()).mapToObj(PartitionQueue::new).toList();
    unkeyedPartition = Math.floorMod(Long.hashCode(request.producerId()), partitions.size());
  }

  /** Queues a record for the partition that the Java producer would choose for its key. */
  public void addRecord(Message message) {
    Bytes key = message.key();
    int partition =
        key == null
            ? unkeyedPartition
            : Utils.toPositive(Utils.murmur2(key.toByteArray())) % partitions.size();
    partitions.get(partition).addRecord(message);
  }

  /**
   * Returns once all records are acknowledged. After an exception, any part may be stored.
   *
   * @param fingerprint a hash of the request's content
   */
  public void flush(long fingerprint) {
    partitions.forEach(PartitionQueue::closeBatch);
    try {
      sendBatches(fingerprint);
    } catch (RpcException failure) {
      // These two kinds promise that nothing is stored.
      if (failure.getKind() == Kind.INVALID || failure.getKind() == Kind.NOT_FOUND) {
        throw new RpcException(
            Kind.CONFLICT,
            "a deploy has removed the input topic '" + topicName + "' during the request");
      }
      throw failure;
    }
  }

  private void sendBatches(long fingerprint) {
    var pending = new ArrayList<>(partitions);
    long progressNanos = client.getNanoTime();
    while (true) {
      pending.removeIf(partition -> partition.batches.isEmpty());
      if (pending.isEmpty()) {
        return;
      }
      RpcMessage.Topic topic = client.getTopic(topicName);
      List<CompletableFuture<Body>> answers =
          pending.stream().map(partition -> partition.sendBatch(topic, fingerprint)).toList();
      @Nullable RpcException failure = null;
      for (int index = 0; index < pending.size(); index++) {
        RpcException error =
            findError(pending.get(index).awaitAnswer(topic, answers.get(index), progressNanos));
        if (error == null) {
          pending.get(index).batches.remove();
          progressNanos = client.getNanoTime();
        } else if (error.isRetriable()) {
          failure = error;
        } else {
          throw error;
        }
      }
      if (failure != null) {
        if (hasTimedOut(progressNanos)) {
          throw failure;
        }
        client.prepareRetry();
      }
    }
  }

  private boolean hasTimedOut(long progressNanos) {
    return client.getNanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos();
  }

  static ProduceResult readResult(Body answer) {
    return switch (answer) {
      case RpcMessage.Invalid(String reason) -> throw new RpcException(Kind.INVALID, reason);
      case RpcMessage.Produced(ProduceResult result) -> result;
      default -> new ProduceResult.NotLeader();
    };
  }

  static RpcException createRetriableError(ProduceResult result) {
    return result instanceof ProduceResult.Refused
        ? new RpcException(
            Kind.OVERLOADED, "backpressure: a partition has no capacity, so repeat the request")
        : new RpcException(
            Kind.UNAVAILABLE, "a partition is moving, recovering or stalled: repeat the request");
  }

  private @Nullable RpcException findError(Body answer) {
    ProduceResult result = readResult(answer);
    return switch (result) {
      case ProduceResult.Acknowledged _ -> null;
      case ProduceResult.NotLeader _, ProduceResult.Refused _, ProduceResult.AfterGap _ ->
          createRetriableError(result);
      case ProduceResult.Position _, ProduceResult.LastRequest _ ->
          throw new IllegalStateException("a batch has no records");
      case ProduceResult.StaleEpoch() ->
          new RpcException(
              Kind.CONFLICT,
              "the producer has already used a sequence above " + request.sequence());
      case ProduceResult.ReusedSequence() ->
          new RpcException(
              Kind.CONFLICT,
              "the producer has used sequence " + request.sequence() + " for another body");
      case ProduceResult.OutcomeUnknown() ->
          new RpcException(
              Kind.CONFLICT,
              "outcome unknown: sequence "
                  + request.sequence()
                  + " may have been stored before the shard count changed");
    };
  }

  private final class PartitionQueue {
    private final int index;
    private final Queue<EncodedBatch> batches = new ArrayDeque<>();
    private final List<Message> openRecords = new ArrayList<>();
    private int openBytes;
    private int nextSequence;

    PartitionQueue(int index) {
      this.index = index;
    }

    void addRecord(Message message) {
      openRecords.add(message);
      openBytes += BatchEncoder.estimateSize(message);
      if (openBytes >= BATCH_BYTES) {
        closeBatch();
      }
    }

    void closeBatch() {
      if (openRecords.isEmpty()) {
        return;
      }
      batches.add(
          new EncodedBatch(
              batches.size(),
              nextSequence,
              openRecords.size(),
              BatchEncoder.encodePayload(openRecords, openBytes)));
      nextSequence += openRecords.size();
      openRecords.clear();
      openBytes = 0;
    }

    /**
     * A failover ends the wait for a silent owner. So does the timeout, which tells the client that
     * this node is not the silent one. Neither does without a producer id, since the owner may yet
     * store the batch, and a retry would then be a duplicate.
     */
    Body awaitAnswer(RpcMessage.Topic topic, CompletableFuture<Body> answer, long progressNanos) {
      Body failure = new RpcMessage.Unavailable();
      while (!answer.isDone() && request.producerId() != ProducerBatch.NO_PRODUCER_ID) {
        if (hasTimedOut(progressNanos) || client.hasOwnerChanged(topic, index)) {
          return failure;
        }
        answer.copy().completeOnTimeout(failure, OWNER_CHECK_MS, TimeUnit.MILLISECONDS).join();
      }
      return answer.join();
    }

    CompletableFuture<Body> sendBatch(RpcMessage.Topic topic, long fingerprint) {
      EncodedBatch next = batches.element();
      // With an id, each batch has a session: no answer confirms that the client has an earlier
      // one.
      long sessionId =
          request.producerId() == ProducerBatch.NO_PRODUCER_ID
              ? RequestId.toSessionId(request.connectionHash())
              : next.index;
      var batch =
          new ProducerBatch(
              request.producerId(),
              request.sequence(),
              next.baseSequence,
              next.recordCount,
              fingerprint,
              next.payload,
              sessionId,
              RecordFingerprint.NONE);
      return client.send(topic, index, new RpcMessage.Produce(topicName, index, batch, forwarder));
    }
  }
}
