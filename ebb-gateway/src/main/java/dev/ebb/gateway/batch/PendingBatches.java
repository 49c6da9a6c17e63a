package dev.ebb.gateway.batch;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.gateway.Limits;
import dev.ebb.worker.topic.BatchDecoder;
import dev.ebb.worker.topic.TimestampRange;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The batches that the gateway has decoded and the worker has not answered yet. The worker takes
 * their records from here, and decodes again only after a replay, a migration or a long backlog.
 */
public final class PendingBatches implements BatchDecoder {
  private static final int MAX_CACHED_BYTES = 32 << 20;

  private final ThreadLocal<KafkaBatchDecoder> decoders =
      ThreadLocal.withInitial(KafkaBatchDecoder::new);

  /** Keyed by the payload's array, which belongs to one batch and is hashed by identity. */
  private final IdentityHashMap<byte[], DecodedBatch> cache = new IdentityHashMap<>();

  private long cachedBytes;
  private long largeBatchBytes;

  /** Returns the calling thread's decoder. */
  public KafkaBatchDecoder getDecoder() {
    return decoders.get();
  }

  @Override
  public List<Message> decodeBatch(Bytes payload) {
    DecodedBatch cached = removeCached(payload);
    return cached != null ? cached.messages() : getDecoder().decodeBatch(payload);
  }

  @Override
  public TimestampRange peekTimestamps(Bytes payload) {
    List<Bytes> batches = KafkaBatchDecoder.splitBatches(payload);
    return new TimestampRange(
        BatchHeader.parse(batches.getFirst()).baseTimestampMs(),
        BatchHeader.parse(batches.getLast()).maxTimestampMs());
  }

  /** Reserves {@link DecodedBatch#getLargeBytes}, unless processing them could exhaust the heap. */
  public boolean tryReserve(long largeBytes) {
    if (largeBytes > 0 && largeBatchBytes >= Limits.MAX_LARGE_BATCH_BYTES_IN_FLIGHT) {
      return false;
    }
    largeBatchBytes += largeBytes;
    return true;
  }

  public void release(long largeBytes) {
    largeBatchBytes -= largeBytes;
  }

  /** Keeps the records of {@code batch} until the worker takes them, or the result is cancelled. */
  public Cancellable cacheRecords(DecodedBatch batch) {
    if (cachedBytes < MAX_CACHED_BYTES) {
      cache.put(batch.payload().array(), batch);
      cachedBytes += batch.heapBytes();
    }
    // The action must not refer to the batch, which would keep its records reachable.
    Bytes payload = batch.payload();
    return () -> removeCached(payload);
  }

  /** The worker's cores call this concurrently, but only while the loop waits for them. */
  private synchronized @Nullable DecodedBatch removeCached(Bytes payload) {
    DecodedBatch cached = cache.remove(payload.array());
    if (cached != null) {
      cachedBytes -= cached.heapBytes();
    }
    return cached;
  }
}
