package dev.ebb.gateway.rpc;

import dev.ebb.api.codec.Bytes;
import dev.ebb.gateway.rpc.RpcException.Kind;
import dev.ebb.gateway.rpc.RpcMessage.Body;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProduceResult.LastRequest;
import dev.ebb.worker.topic.ProducerBatch;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Lets an HTTP producer of another cluster continue only if this one has all of its earlier
 * requests. The other cluster may have acknowledged some, or the rest of one, after the backup.
 */
public final class RestoredProducers {
  private static final int MAX_CACHED_COUNT = 10_000;
  private static final int RECORD_COUNT_BITS = 18;
  private static final long RECORD_COUNT_MASK = (1L << RECORD_COUNT_BITS) - 1;

  private record Writer(long producerId, String topic) {}

  private final TopicClient client;

  /** Guarded by itself. */
  private final SequencedSet<Writer> continuedWriters = new LinkedHashSet<>();

  public RestoredProducers(TopicClient client) {
    this.client = client;
  }

  /** Returns a fingerprint from which a restored cluster can tell whether it has all records. */
  public static long createFingerprint(long contentHash, int recordCount) {
    return (contentHash & ~RECORD_COUNT_MASK) | recordCount;
  }

  /** Runs {@code write}, unless a record before the request {@code sequence} may be missing. */
  public void continueProducer(
      RpcMessage.Topic topic, long producerId, int sequence, Runnable write) {
    var writer = new Writer(producerId, topic.getName());
    boolean hasContinued;
    synchronized (continuedWriters) {
      hasContinued = continuedWriters.contains(writer);
    }
    if (hasContinued) {
      write.run();
      return;
    }
    LastRequest last = readLastRequest(topic, producerId);
    boolean isComplete = last.recordCount() == (last.fingerprint() & RECORD_COUNT_MASK);
    if (sequence > last.epoch() + (isComplete ? 1L : 0L)) {
      throw new RpcException(Kind.CONFLICT, describeGap(last, isComplete));
    }
    write.run();
    // A retry of an older request shows nothing about the later ones.
    if (sequence > last.epoch()) {
      synchronized (continuedWriters) {
        continuedWriters.add(writer);
        if (continuedWriters.size() > MAX_CACHED_COUNT) {
          continuedWriters.removeFirst();
        }
      }
    }
  }

  private LastRequest readLastRequest(RpcMessage.Topic topic, long producerId) {
    var query = new ProducerBatch(producerId, 0, 0, 0, LastRequest.QUERY_FINGERPRINT, Bytes.EMPTY);
    List<CompletableFuture<Body>> answers =
        IntStream.range(0, topic.partitions().size())
            .mapToObj(
                each ->
                    client.send(topic, each, new RpcMessage.Produce(topic.getName(), each, query)))
            .toList();
    var parts = new ArrayList<LastRequest>();
    for (CompletableFuture<Body> answer : answers) {
      ProduceResult result = TopicWriter.readResult(answer.join());
      if (!(result instanceof LastRequest part)) {
        client.prepareRetry();
        throw TopicWriter.createRetriableError(result);
      }
      parts.add(part);
    }
    return LastRequest.combineParts(parts);
  }

  private static String describeGap(LastRequest last, boolean isComplete) {
    String content =
        last.equals(LastRequest.NONE)
            ? "none of the producer's requests"
            : "the producer's requests only up to %ssequence %d"
                .formatted(isComplete ? "" : "a part of ", last.epoch());
    return "this cluster was restored from a backup that has "
        + content
        + ": send the later records again, with a new producer";
  }
}
