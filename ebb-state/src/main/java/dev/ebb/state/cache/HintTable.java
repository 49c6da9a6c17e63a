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
  private static final int GROUP_SIZE = 256;

  /** A prefetch costs about this many times less than the cache misses that it can prevent. */
  private static final int PAYOFF_RATIO = 8;

  private static final int STATISTICS_HALF_LIFE = 1 << 14;

  private final HashIndex index;
  private final Prefetcher prefetcher;
  private final long[] owners = new long[GROUP_SIZE];
  private long[] slots = new long[MIN_SLOT_COUNT];
  private int replacedCount;
  private long ownerTotal;
  private long accessTotal;
  private long hitTotal;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  HintTable(HashIndex index, Prefetcher prefetcher) {
    this.index = index;
    this.prefetcher = prefetcher;
  }

  @Override
  public void recordAccess(int ownerHash, Encoder key, int valueOffset) {
    if (!isFrequent(++accessTotal)) {
      return;
    }
    long owner = KeyHash.mix(ownerHash);
    long offsetUnits =
        Math.min(((long) valueOffset + key.getSize()) / OFFSET_UNIT_BYTES, MAX_OFFSET_UNITS);
    long slot =
        (owner & FINGERPRINT_MASK)
            | (index.computeHash(key) & HASH_MASK)
            | (offsetUnits << OFFSET_SHIFT);
    int position = findSlot(owner);
    if (position < 0) {
      insertSlot(owner, slot);
    } else {
      hitTotal += ((slots[position] ^ slot) & HASH_MASK) == 0 ? 1 : 0;
      slots[position] = slot;
    }
  }

  @Override
  public void prefetchEntries(int ownerCount, IntUnaryOperator ownerHashes) {
    if (ownerTotal > STATISTICS_HALF_LIFE) {
      ownerTotal /= 2;
      accessTotal /= 2;
      hitTotal /= 2;
    }
    for (int start = 0; start < ownerCount && isFrequent(hitTotal); start += GROUP_SIZE) {
      int count = Math.min(ownerCount - start, GROUP_SIZE);
      for (int offset = 0; offset < count; offset++) {
        owners[offset] = KeyHash.mix(ownerHashes.applyAsInt(start + offset));
      }
      prefetchGroup(count);
    }
    ownerTotal += ownerCount;
  }

  private void prefetchGroup(int count) {
    long sum = 0;
    for (int offset = 0; offset < count; offset++) {
      int bucket = getBucket(owners[offset]);
      sum += slots[bucket] + slots[bucket + BUCKET_SLOTS - 1];
    }
    checksum += sum;
    for (int offset = 0; offset < count; offset++) {
      int position = findSlot(owners[offset]);
      if (position >= 0) {
        long slot = slots[position];
        prefetcher.addHint(index, slot, ((int) slot >>> OFFSET_SHIFT) * OFFSET_UNIT_BYTES);
      }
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
