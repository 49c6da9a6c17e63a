package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.AccessHistory;
import dev.ebb.state.format.KeyHash;
import java.util.function.IntUnaryOperator;

/**
 * A lossy hash table of each owner's last access. It holds hashes and not addresses, so entries may
 * move. A slot has these bits, of which {@link HashIndex} uses the first and the third group:
 *
 * <pre>
 *  0  the same bits of the entry's hash
 * 19  the offset in the entry, in units of 16 bytes
 * 32  the same bits of the entry's hash
 * 48  a fingerprint of the owner
 * </pre>
 */
final class HintTable implements AccessHistory {
  private static final int OFFSET_SHIFT = 19;
  private static final int OFFSET_UNIT_BYTES = 16;
  private static final int MAX_OFFSET_UNITS = (1 << 13) - 1;
  private static final long FINGERPRINT_MASK = -1L << 48;
  private static final long HASH_MASK =
      ~(FINGERPRINT_MASK | ((long) MAX_OFFSET_UNITS << OFFSET_SHIFT));
  private static final int BUCKET_SLOTS = 4;
  private static final int MIN_SLOT_COUNT = 64;
  private static final int MAX_SLOT_COUNT = 1 << 17;

  /** A prefetch costs about this many times less than the cache misses that it can prevent. */
  private static final int PAYOFF_RATIO = 8;

  private static final int STATISTICS_HALF_LIFE = 1 << 14;

  private final TaskCache cache;
  private final HashIndex index;
  private final Prefetcher prefetcher;
  private long[] slots = new long[MIN_SLOT_COUNT];
  private int replacedCount;
  private long ownerTotal;
  private long accessTotal;
  private long hitTotal;

  // For each owner of the batch: its hash, the position and the content of its slot, and its entry.
  private int[] ownerHashes = {};
  private int[] slotPositions = {};
  private long[] hints = {};
  private long[] entries = {};
  private int ownerCount;
  private int ownerIndex;
  private long freedPageCount;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  HintTable(TaskCache cache, HashIndex index, Prefetcher prefetcher) {
    this.cache = cache;
    this.index = index;
    this.prefetcher = prefetcher;
  }

  @Override
  public void recordAccess(int ownerHash, Encoder key, int valueOffset) {
    if (!isFrequent(++accessTotal)) {
      return;
    }
    long offsetBits =
        Math.min(((long) valueOffset + key.getSize()) / OFFSET_UNIT_BYTES, MAX_OFFSET_UNITS)
            << OFFSET_SHIFT;
    long entry = findPredictedEntry(ownerHash);
    if (entry != CacheEntry.NONE && CacheEntry.hasKey(entry, key.getArray(), 0, key.getSize())) {
      hitTotal++;
      slots[slotPositions[ownerIndex]] =
          (hints[ownerIndex] & (FINGERPRINT_MASK | HASH_MASK)) | offsetBits;
      cache.expectEntry(entry);
    } else {
      updateSlot(KeyHash.mix(ownerHash), (index.computeHash(key) & HASH_MASK) | offsetBits);
    }
  }

  @Override
  public void prefetchEntries(int count, IntUnaryOperator hashesByIndex) {
    if (ownerTotal > STATISTICS_HALF_LIFE) {
      ownerTotal /= 2;
      accessTotal /= 2;
      hitTotal /= 2;
    }
    ownerIndex = 0;
    ownerCount = isFrequent(hitTotal) ? count : 0;
    ownerTotal += count;
    if (ownerCount > entries.length) {
      ownerHashes = new int[2 * count];
      slotPositions = new int[2 * count];
      hints = new long[2 * count];
      entries = new long[2 * count];
    }
    for (int owner = 0; owner < ownerCount; owner++) {
      ownerHashes[owner] = hashesByIndex.applyAsInt(owner);
    }
    loadHints();
    freedPageCount = cache.getFreedPageCount();
    prefetcher.loadValues(
        index,
        hints,
        entries,
        ownerCount,
        owner -> ((int) hints[owner] >>> OFFSET_SHIFT) * OFFSET_UNIT_BYTES);
  }

  private void loadHints() {
    long sum = 0;
    for (int owner = 0; owner < ownerCount; owner++) {
      int bucket = getBucket(KeyHash.mix(ownerHashes[owner]));
      sum += slots[bucket] + slots[bucket + BUCKET_SLOTS - 1];
    }
    checksum += sum;
    for (int owner = 0; owner < ownerCount; owner++) {
      int position = findSlot(KeyHash.mix(ownerHashes[owner]));
      slotPositions[owner] = position;
      hints[owner] = position < 0 ? 0 : slots[position];
    }
  }

  /** The owners read in the order of the batch, so the search continues from the previous one. */
  private long findPredictedEntry(int ownerHash) {
    while (ownerIndex < ownerCount && ownerHashes[ownerIndex] != ownerHash) {
      ownerIndex++;
    }
    return ownerIndex < ownerCount
            && slotPositions[ownerIndex] >= 0
            && freedPageCount == cache.getFreedPageCount()
        ? entries[ownerIndex]
        : CacheEntry.NONE;
  }

  private void updateSlot(long owner, long access) {
    long slot = (owner & FINGERPRINT_MASK) | access;
    int position = findSlot(owner);
    if (position < 0) {
      insertSlot(owner, slot);
    } else {
      hitTotal += ((slots[position] ^ slot) & HASH_MASK) == 0 ? 1 : 0;
      slots[position] = slot;
    }
  }

  private boolean isFrequent(long total) {
    return total * PAYOFF_RATIO > ownerTotal;
  }

  /** Returns -1 if {@code owner} has no slot. A branch on each slot would be mispredicted. */
  private int findSlot(long owner) {
    int bucket = getBucket(owner);
    long matches = 0;
    for (int offset = 0; offset < BUCKET_SLOTS; offset++) {
      long difference = ((slots[bucket + offset] ^ owner) & FINGERPRINT_MASK) >>> 1;
      matches |= (difference - 1) >>> (Long.SIZE - 1) << offset;
    }
    return matches == 0 ? -1 : bucket + Long.numberOfTrailingZeros(matches);
  }

  private void insertSlot(long owner, long slot) {
    int bucket = getBucket(owner);
    replacedCount += slots[bucket + BUCKET_SLOTS - 1] == 0 ? 0 : 1;
    System.arraycopy(slots, bucket, slots, bucket + 1, BUCKET_SLOTS - 1);
    slots[bucket] = slot;
    // There are at most as many owners to remember as the index has entries.
    if (replacedCount > slots.length / BUCKET_SLOTS
        && slots.length < Math.min(MAX_SLOT_COUNT, index.getAllocatedBytes() / Long.BYTES)) {
      slots = new long[2 * slots.length];
      replacedCount = 0;
    }
  }

  private int getBucket(long owner) {
    return (int) owner & (slots.length - BUCKET_SLOTS);
  }
}
