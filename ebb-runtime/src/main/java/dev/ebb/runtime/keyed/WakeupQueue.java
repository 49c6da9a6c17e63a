package dev.ebb.runtime.keyed;

import static dev.ebb.runtime.keyed.StateExpiry.REMAINING_BYTES;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.TaskStore;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The times at which a stage must look at a key's timers. Each millisecond has a bucket, whose
 * wakeups are packed into chunks, so a wakeup needs no entry of its own. None is ever deleted.
 */
public final class WakeupQueue {
  private static final int CHUNK_BYTES = 256;

  /** The bucket's full chunks are entries of their own, and {@code tail} follows them. */
  private record Bucket(int firstChunk, int endChunk, Bytes tail) {}

  private record ChunkName(long dueTimeMs, int index) {}

  /** Some of the wakeups that are due at one time, in the order in which they were added. */
  public record Chunk(long dueTimeMs, Bytes wakeups) {}

  private static final Codec<Bucket> BUCKET_CODEC = Codecs.ofRecord(Bucket.class);
  private static final Codec<ChunkName> NAME_CODEC = Codecs.ofRecord(ChunkName.class);

  private final TaskState state;
  private final int bucketTable;
  private final int chunkTable;
  private final StoredTimeSet dueTimes;
  private final Encoder tail;
  private final Encoder encodedBucket;
  private final Decoder decoder;

  /** No wakeup is due earlier. A rollback leaves it too low, which is harmless. */
  private long earliestDueTimeMs = 0;

  public WakeupQueue(TaskState state, String stageName) {
    this.state = state;
    tail = state.getBuffers().createEncoder();
    encodedBucket = state.getBuffers().createEncoder();
    decoder = state.getBuffers().createDecoder();
    bucketTable = state.openTable("timer-buckets/" + stageName);
    chunkTable = state.openTable("timer-chunks/" + stageName);
    dueTimes = new StoredTimeSet(state, getTimeTable(state, stageName).open());
  }

  /** Returns whether a queue named {@code stageName} has ever been created in {@code state}. */
  public static boolean hasTables(TaskState state, String stageName) {
    return getTimeTable(state, stageName).exists();
  }

  /** Returns a handle that creates the queue's tables at its first use. */
  static LazyHandle<WakeupQueue> createHandle(TaskState state, String stageName) {
    return new LazyHandle<>(
        getTimeTable(state, stageName), () -> new WakeupQueue(state, stageName));
  }

  private static TaskState.Table getTimeTable(TaskState state, String stageName) {
    return state.getTable("timer-times/" + stageName);
  }

  public long getEarliestDueTimeMs() {
    return earliestDueTimeMs;
  }

  /** Like {@link #getEarliestDueTimeMs}, but exact. It must not follow uncommitted writes. */
  long findEarliestDueTimeMs() {
    earliestDueTimeMs = dueTimes.findFirst(0);
    return earliestDueTimeMs;
  }

  public void add(long dueTimeMs, Encoder wakeup) {
    addAll(dueTimeMs, List.of(wakeup.asBytes()));
  }

  /** The chunks do not depend on how the wakeups are divided among the calls. */
  void addAll(long dueTimeMs, List<Bytes> wakeups) {
    boolean isNew = !selectBucket(dueTimeMs).readInto(encodedBucket);
    int firstChunk = 0;
    int endChunk = 0;
    tail.clear();
    if (!isNew) {
      decoder.reset(encodedBucket.getArray(), 0, encodedBucket.getSize());
      Bucket stored = BUCKET_CODEC.decode(decoder);
      firstChunk = stored.firstChunk;
      endChunk = stored.endChunk;
      REMAINING_BYTES.encode(stored.tail, tail);
    }
    for (Bytes wakeup : wakeups) {
      if (tail.getSize() >= CHUNK_BYTES) {
        selectChunk(dueTimeMs, endChunk++).put(Codecs.BYTES, tail.asBytes());
        tail.clear();
      }
      REMAINING_BYTES.encode(wakeup, tail);
    }
    encodedBucket.clear();
    BUCKET_CODEC.encode(new Bucket(firstChunk, endChunk, tail.asBytes()), encodedBucket);
    selectBucket(dueTimeMs).putRaw(encodedBucket.getArray(), encodedBucket.getSize());
    if (isNew) {
      dueTimes.add(dueTimeMs);
    }
    expectWakeup(dueTimeMs);
  }

  /** Loads the buckets of {@code dueTimesMs} into the CPU's cache. */
  void prefetchBuckets(LongList dueTimesMs) {
    for (int index = 0; index < dueTimesMs.size(); index++) {
      if (index == 0 || dueTimesMs.getLong(index) != dueTimesMs.getLong(index - 1)) {
        selectBucket(dueTimesMs.getLong(index)).addPrefetch(TaskStore.WHOLE_VALUE);
      }
    }
    state.getStore().runPrefetches();
  }

  /** Has {@link #getEarliestDueTimeMs} cover a wakeup that will be added before the next search. */
  void expectWakeup(long dueTimeMs) {
    earliestDueTimeMs = Math.min(earliestDueTimeMs, dueTimeMs);
  }

  /**
   * Removes and joins the first chunks of one time, if that is due. It must begin a transaction.
   */
  public @Nullable Chunk takeDueChunks(long nowMs, int maxChunkCount) {
    if (earliestDueTimeMs <= nowMs) {
      earliestDueTimeMs = dueTimes.findFirst(earliestDueTimeMs);
    }
    long dueTimeMs = earliestDueTimeMs;
    if (dueTimeMs > nowMs) {
      return null;
    }
    Bucket bucket = selectBucket(dueTimeMs).getExisting(BUCKET_CODEC);
    var wakeups = new Encoder();
    int endChunk = Math.min(bucket.firstChunk + maxChunkCount, bucket.endChunk);
    for (int chunk = bucket.firstChunk; chunk < endChunk; chunk++) {
      REMAINING_BYTES.encode(selectChunk(dueTimeMs, chunk).getExisting(Codecs.BYTES), wakeups);
      state.remove();
    }
    if (endChunk - bucket.firstChunk == maxChunkCount) {
      selectBucket(dueTimeMs).put(BUCKET_CODEC, new Bucket(endChunk, bucket.endChunk, bucket.tail));
    } else {
      REMAINING_BYTES.encode(bucket.tail, wakeups);
      selectBucket(dueTimeMs).remove();
      dueTimes.remove(dueTimeMs);
    }
    return new Chunk(dueTimeMs, wakeups.asBytes());
  }

  /** Passes the wakeups that are due at {@code dueTimeMs} to {@code consumer}, chunk by chunk. */
  void readBucket(long dueTimeMs, Consumer<Bytes> consumer) {
    Bucket bucket = selectBucket(dueTimeMs).getExisting(BUCKET_CODEC);
    for (int chunk = bucket.firstChunk; chunk < bucket.endChunk; chunk++) {
      consumer.accept(selectChunk(dueTimeMs, chunk).getExisting(Codecs.BYTES));
    }
    consumer.accept(bucket.tail);
  }

  private TaskState selectBucket(long dueTimeMs) {
    state.beginKey(bucketTable).writeVarLong(dueTimeMs);
    return state;
  }

  private TaskState selectChunk(long dueTimeMs, int index) {
    NAME_CODEC.encode(new ChunkName(dueTimeMs, index), state.beginKey(chunkTable));
    return state;
  }
}
