package dev.ebb.runtime.keyed;

import static dev.ebb.runtime.keyed.StateExpiry.REMAINING_BYTES;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.ScratchBuffers;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A map in {@linkplain MapBucket buckets} of about ten mappings. A small map is one bucket, in the
 * entry that the stream's key alone names. A larger one has a {@link MapHeader} there.
 *
 * <p>A write that finds its bucket too full or too empty adds or removes one. So the number of
 * buckets follows the size, although mappings expire without a write.
 */
final class HashedMap<M, V> implements IterableMap<M, V>, Prefetchable {
  private static final int BUCKETS = 0;
  private static final int LARGE_VALUES = 1;
  private static final int DEADLINE_COUNTS = 2;

  /** Up to here, {@link #size} reads the buckets of expiring mappings, and writes count nothing. */
  private static final int MAX_SCANNED_BUCKETS = 32;

  /** Converts a number of mappings to one of buckets. */
  private static final int TYPICAL_CELL_COUNT = 8;

  private static final int NO_BUCKET = -1;
  private static final long NO_TRANSACTION = -1;

  private final KeyedTable table;
  private final Codec<M> keyCodec;
  private final Codec<V> valueCodec;
  private final Codec<V> largeValueCodec;
  private final Ttl ttl;
  private final DeadlineCounts deadlineCounts;
  private final Decoder decoder;
  private final Encoder encodedKey;
  private final Encoder encodedHeader = new Encoder();
  private final MapBucket bucket;
  private final MapBucket otherBucket;

  // What the last operation has read. The next one reuses it, unless another call or map is
  // between.
  private MapHeader header = MapHeader.SINGLE_BUCKET;
  private int bucketIndex;
  private long nowMs;
  private long transactionNumber = NO_TRANSACTION;
  private long operationNumber;

  HashedMap(KeyedTable table, Codec<M> keyCodec, Codec<V> valueCodec, Ttl ttl) {
    this.table = table;
    ScratchBuffers buffers = table.state().getBuffers();
    decoder = buffers.createCopyingDecoder();
    encodedKey = buffers.createEncoder();
    bucket = new MapBucket(buffers.createEncoder());
    otherBucket = new MapBucket(buffers.createEncoder());
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
    this.ttl = ttl;
    largeValueCodec = Deadlines.reserveDeadline(valueCodec);
    deadlineCounts = new DeadlineCounts(table, DEADLINE_COUNTS);
  }

  @Override
  public @Nullable V get(M mapKey) {
    int cell = findCell(mapKey);
    if (cell == MapBucket.NO_CELL) {
      return null;
    }
    if (!bucket.hasLargeValue(cell)) {
      return decodePart(valueCodec, bucket.getValue(cell));
    }
    try {
      return table
          .selectAndRecord(LARGE_VALUES, REMAINING_BYTES, encodedKey.asBytes(), 0)
          .get(largeValueCodec);
    } catch (StateUnavailableException e) {
      requestLargeValues(e);
      throw e;
    }
  }

  @Override
  public void put(M mapKey, V value) {
    int cell = findCell(mapKey);
    if (encodedKey.getSize() > TaskStore.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "a map's key has %d bytes, but may have %d"
              .formatted(encodedKey.getSize(), TaskStore.MAX_KEY_BYTES));
    }
    boolean isNew = cell == MapBucket.NO_CELL;
    long previousMs = isNew ? Deadlines.NEVER : bucket.getDeadlineMs(cell);
    long deadlineMs = ttl.createDeadline(previousMs);
    Bytes smallValue = storeIfLarge(value, deadlineMs);
    if (smallValue != null && !isNew) {
      removeLargeValue(cell);
    }
    bucket.putCell(cell, encodedKey, deadlineMs, smallValue);
    writeBucket(bucket, bucketIndex);
    if (isNew || deadlineMs != previousMs) {
      MapHeader stored = header;
      if (!isNew) {
        countMapping(previousMs, -1);
      }
      countMapping(deadlineMs, 1);
      finishChange(stored);
    }
  }

  @Override
  public void remove(M mapKey) {
    int cell = findCell(mapKey);
    if (cell != MapBucket.NO_CELL) {
      MapHeader stored = header;
      countMapping(bucket.getDeadlineMs(cell), -1);
      removeLargeValue(cell);
      bucket.removeCell(cell);
      writeBucket(bucket, bucketIndex);
      finishChange(stored);
    }
  }

  @Override
  public int size() {
    readHeader();
    if (header.hasSingleBucket()) {
      return (int) bucket.streamCells(nowMs).count();
    }
    if (header.lastDeadlineMs() <= nowMs) {
      return header.permanentCount();
    }
    if (header.countsDeadlines()) {
      return header.permanentCount() + deadlineCounts.countAfter(nowMs);
    }
    int[] count = {0};
    forEachCell(_ -> count[0]++);
    return count[0];
  }

  @Override
  public List<M> getKeys() {
    readHeader();
    var keys = new ArrayList<M>();
    forEachCell(cell -> keys.add(decodePart(keyCodec, bucket.getKey(cell))));
    return Collections.unmodifiableList(keys);
  }

  @Override
  public boolean visitKeys(Predicate<M> visitor) {
    readHeader();
    for (int index = 0; index < header.bucketCount(); index++) {
      readBucketOfScan(index);
      List<M> keys =
          bucket
              .streamCells(nowMs)
              .mapToObj(cell -> decodePart(keyCodec, bucket.getKey(cell)))
              .toList();
      if (!keys.stream().allMatch(visitor)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void clear() {
    readHeader();
    forEachCell(
        cell -> {
          removeLargeValue(cell);
          countDeadline(bucket.getDeadlineMs(cell), -1);
        });
    for (int index = 0; index < header.bucketCount(); index++) {
      selectBucket(index).remove();
    }
    table.select().remove();
    clearCachedReads();
  }

  @Override
  public void prefetch() {
    table.prefetchOwnEntry();
  }

  /** Hints at the bucket of {@code mapKey}, for which it reads the header. */
  void prefetchMapping(M mapKey) {
    encodedKey.clear();
    keyCodec.encode(mapKey, encodedKey);
    readHeader();
    selectBucket(header.selectBucket(encodedKey.asBytes())).addPrefetch(0);
  }

  /** Reads the header, and the bucket of {@code mapKey}. */
  private int findCell(M mapKey) {
    encodedKey.clear();
    keyCodec.encode(mapKey, encodedKey);
    table.countElementRead();
    readHeader();
    int index = header.hasSingleBucket() ? 0 : header.selectBucket(encodedKey.asBytes());
    if (index != bucketIndex) {
      bucketIndex = index;
      readBucket(bucket, index);
    }
    return bucket.findCell(encodedKey, nowMs);
  }

  /** Also reads the only bucket of a small map. */
  private void readHeader() {
    BatchKeys keys = table.keys();
    boolean isNextOperation = operationNumber + 1 == keys.countMapOperation();
    if (isNextOperation && transactionNumber == keys.getTransactionNumber()) {
      operationNumber++;
      return;
    }
    clearCachedReads();
    nowMs = ttl.getNowMs();
    bucket.readEntry(table.select(), nowMs);
    header = MapHeader.decodeEntry(bucket.getEntry());
    bucketIndex = header.hasSingleBucket() ? 0 : NO_BUCKET;
    transactionNumber = keys.getTransactionNumber();
    operationNumber = keys.countMapOperation();
  }

  private void clearCachedReads() {
    transactionNumber = NO_TRANSACTION;
  }

  private void readBucket(MapBucket target, int index) {
    try {
      target.readEntry(table.selectAndRecord(BUCKETS, Codecs.INT, index, 0), nowMs);
    } catch (StateUnavailableException e) {
      clearCachedReads();
      table.requestEntries(e, BUCKETS, listNearbyBuckets(table.getReadWindow()));
      throw e;
    }
  }

  private void readBucketOfScan(int index) {
    try {
      if (index != bucketIndex) {
        bucket.readEntry(selectBucket(index), nowMs);
        bucketIndex = index;
      }
    } catch (StateUnavailableException e) {
      clearCachedReads();
      table.requestEntries(e, BUCKETS, LongStream.range(0, header.bucketCount()).toArray());
      throw e;
    }
  }

  private void writeBucket(MapBucket source, int index) {
    source.writeEntry(selectBucket(index), nowMs);
  }

  /** Passes each mapping's cell while {@link #bucket} has it. The header must have been read. */
  private void forEachCell(IntConsumer action) {
    for (int index = 0; index < header.bucketCount(); index++) {
      readBucketOfScan(index);
      bucket.streamCells(nowMs).forEach(action);
    }
  }

  /** Returns the encoding of a value that fits in a cell, until the next write. */
  private @Nullable Bytes storeIfLarge(V value, long deadlineMs) {
    Encoder entry = table.state().encodeValue(largeValueCodec, value);
    int length = entry.getSize() - Deadlines.BYTES;
    if (length <= MapBucket.MAX_VALUE_BYTES) {
      return new Bytes(entry.getArray(), Deadlines.BYTES, length);
    }
    Deadlines.setDeadline(entry, deadlineMs);
    table.select(LARGE_VALUES, REMAINING_BYTES, encodedKey.asBytes()).putRaw(entry.asBytes());
    return null;
  }

  private void removeLargeValue(int cell) {
    if (bucket.hasLargeValue(cell)) {
      table.select(LARGE_VALUES, REMAINING_BYTES, bucket.getKey(cell)).remove();
    }
  }

  private void countMapping(long deadlineMs, int difference) {
    if (!header.hasSingleBucket()) {
      header = difference > 0 ? header.addMapping(deadlineMs) : header.removeMapping(deadlineMs);
      countDeadline(deadlineMs, difference);
    }
  }

  private void countDeadline(long deadlineMs, int difference) {
    if (header.countsDeadlines() && deadlineMs != Deadlines.NEVER) {
      deadlineCounts.addCount(deadlineMs, difference, nowMs);
    }
  }

  /**
   * Follows the write of {@link #bucket}, and writes the header unless it equals {@code stored}.
   */
  private void finishChange(MapHeader stored) {
    if (bucket.isOverfull()) {
      addBucket();
    } else if (bucket.isUnderfull() && !header.hasSingleBucket()) {
      removeLastBucket();
    }
    if (header.hasSingleBucket() || header.equals(stored)) {
      return;
    }
    if (header.getDeadlineMs() <= nowMs) {
      table.select().remove(); // All buckets are empty or have expired.
      clearCachedReads();
    } else {
      header.encodeEntry(encodedHeader);
      table.select().putRaw(encodedHeader.asBytes());
    }
  }

  private void addBucket() {
    clearCachedReads();
    int added = header.bucketCount();
    int parent = MapHeader.getParent(added);
    if (header.hasSingleBucket()) {
      bucket
          .streamCells(nowMs)
          .forEach(cell -> header = header.addMapping(bucket.getDeadlineMs(cell)));
    } else {
      readBucket(bucket, parent);
    }
    header = header.withBucketCount(added + 1);
    bucketIndex = NO_BUCKET;
    for (int index : new int[] {parent, added}) {
      otherBucket.clear();
      bucket
          .streamCells(nowMs)
          .filter(cell -> header.selectBucket(bucket.getKey(cell)) == index)
          .forEach(cell -> otherBucket.appendCell(bucket, cell));
      writeBucket(otherBucket, index);
    }
    if (header.bucketCount() > MAX_SCANNED_BUCKETS && !header.countsDeadlines()) {
      header = header.withDeadlineCounts();
      forEachCell(cell -> countDeadline(bucket.getDeadlineMs(cell), 1));
    }
  }

  private void removeLastBucket() {
    clearCachedReads();
    int removed = header.bucketCount() - 1;
    int parent = MapHeader.getParent(removed);
    readBucket(bucket, parent);
    readBucket(otherBucket, removed);
    otherBucket.streamCells(nowMs).forEach(cell -> bucket.appendCell(otherBucket, cell));
    selectBucket(removed).remove();
    if (removed == 1) {
      selectBucket(parent).remove();
      bucket.streamCells(nowMs).forEach(cell -> countDeadline(bucket.getDeadlineMs(cell), -1));
    }
    header = header.withBucketCount(removed);
    writeBucket(bucket, parent);
  }

  /** Returns the buckets around the current one, and the last ones, which removals merge. */
  private long[] listNearbyBuckets(long window) {
    int count = header.bucketCount();
    long end = Math.min(bucketIndex + window, count);
    return LongStream.concat(
            LongStream.range(Math.max(bucketIndex - window, 0), end),
            LongStream.range(Math.max(count - window, end), count))
        .toArray();
  }

  /** Requests the large values near the current bucket, or first the buckets that name them. */
  private void requestLargeValues(StateUnavailableException miss) {
    long[] indexes = listNearbyBuckets(Math.ceilDiv(table.getReadWindow(), TYPICAL_CELL_COUNT));
    var names = new ArrayList<Bytes>();
    clearCachedReads();
    try {
      for (long index : indexes) {
        bucket.readEntry(selectBucket((int) index), nowMs);
        bucket
            .streamCells(nowMs)
            .filter(bucket::hasLargeValue)
            .forEach(cell -> names.add(Bytes.wrap(bucket.getKey(cell).toByteArray())));
      }
    } catch (StateUnavailableException _) {
      table.requestEntries(miss, BUCKETS, indexes);
      return;
    }
    table.requestEntries(miss, LARGE_VALUES, names.size(), names::get, null);
  }

  private TaskState selectBucket(int index) {
    return header.hasSingleBucket() ? table.select() : table.select(BUCKETS, Codecs.INT, index);
  }

  private <T> T decodePart(Codec<T> codec, Bytes part) {
    decoder.reset(part.array(), part.offset(), part.length());
    return codec.decode(decoder);
  }
}
