package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.format.KeyHash;

/**
 * The shape of a {@link HashedMap}. Its buckets follow linear hashing: each further one takes half
 * of the keys of one earlier bucket. It is stored only if there are several.
 *
 * @param permanentCount the mappings without a deadline
 * @param lastDeadlineMs no other mapping expires later
 * @param countsDeadlines whether {@link DeadlineCounts} has those other mappings
 */
record MapHeader(
    int bucketCount, int permanentCount, long lastDeadlineMs, boolean countsDeadlines) {
  static final MapHeader SINGLE_BUCKET = new MapHeader(MapBucket.MARKER, 0, 0, false);

  /** Reads the entry that the stream's key alone names. */
  static MapHeader decodeEntry(Encoder entry) {
    if (entry.getArray()[Deadlines.BYTES] == MapBucket.MARKER) {
      return SINGLE_BUCKET;
    }
    var decoder =
        new Decoder(
            new Bytes(entry.getArray(), Deadlines.BYTES, entry.getSize() - Deadlines.BYTES));
    return new MapHeader(
        (int) decoder.readVarLong(),
        (int) decoder.readVarLong(),
        decoder.readVarLong(),
        decoder.readByte() != 0);
  }

  void encodeEntry(Encoder entry) {
    entry.clear();
    Deadlines.appendDeadline(getDeadlineMs(), entry);
    entry.writeVarLong(bucketCount);
    entry.writeVarLong(permanentCount);
    entry.writeVarLong(lastDeadlineMs);
    entry.writeByte(countsDeadlines ? 1 : 0);
  }

  boolean hasSingleBucket() {
    return bucketCount == 1;
  }

  long getDeadlineMs() {
    return permanentCount > 0 ? Deadlines.NEVER : lastDeadlineMs;
  }

  int selectBucket(Bytes key) {
    long hash = KeyHash.compute(key.array(), key.offset(), key.length(), KeyHash.RUN_SEED);
    int lowerHalf = Integer.highestOneBit(bucketCount);
    int bucket = (int) hash & (2 * lowerHalf - 1);
    return bucket < bucketCount ? bucket : bucket - lowerHalf;
  }

  /** Returns the bucket whose keys {@code bucket} has taken its own from. */
  static int getParent(int bucket) {
    return bucket - Integer.highestOneBit(bucket);
  }

  MapHeader addMapping(long deadlineMs) {
    return deadlineMs == Deadlines.NEVER
        ? new MapHeader(bucketCount, permanentCount + 1, lastDeadlineMs, countsDeadlines)
        : new MapHeader(
            bucketCount, permanentCount, Math.max(lastDeadlineMs, deadlineMs), countsDeadlines);
  }

  MapHeader removeMapping(long deadlineMs) {
    return deadlineMs == Deadlines.NEVER
        ? new MapHeader(bucketCount, permanentCount - 1, lastDeadlineMs, countsDeadlines)
        : this;
  }

  MapHeader withBucketCount(int count) {
    return new MapHeader(count, permanentCount, lastDeadlineMs, countsDeadlines);
  }

  MapHeader withDeadlineCounts() {
    return new MapHeader(bucketCount, permanentCount, lastDeadlineMs, true);
  }
}
