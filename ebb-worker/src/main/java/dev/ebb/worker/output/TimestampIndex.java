package dev.ebb.worker.output;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest timestamp in each range of a partition's chunks. A chunk's header has only the latest
 * since the partition's start, which one future timestamp makes useless for all later chunks. The
 * index is in memory, and covers the chunks that this worker has written or scanned.
 */
final class TimestampIndex {
  /** What a search may read in one turn of the loop. */
  static final int MAX_RANGE_COST = 2 << 20;

  private static final int MIN_CHUNK_COST = 1 << 10;

  record Range(long endChunk, long maxTimestampMs, int cost) {}

  private final TreeMap<Long, Range> rangesByFirstChunk = new TreeMap<>();

  /** Returns the cost of reading a chunk, in bytes. */
  static int estimateCost(int chunkBytes) {
    return Math.max(chunkBytes, MIN_CHUNK_COST);
  }

  /** Adds a chunk that no range covers. */
  void addChunk(long chunk, long maxTimestampMs, int chunkBytes) {
    int cost = estimateCost(chunkBytes);
    Map.Entry<Long, Range> previous = rangesByFirstChunk.floorEntry(chunk);
    if (previous != null
        && previous.getValue().endChunk() == chunk
        && previous.getValue().cost() < MAX_RANGE_COST) {
      Range range = previous.getValue();
      rangesByFirstChunk.put(
          previous.getKey(),
          new Range(
              chunk + 1, Math.max(range.maxTimestampMs(), maxTimestampMs), range.cost() + cost));
    } else {
      rangesByFirstChunk.put(chunk, new Range(chunk + 1, maxTimestampMs, cost));
    }
  }

  @Nullable Range findRange(long chunk) {
    Map.Entry<Long, Range> entry = rangesByFirstChunk.floorEntry(chunk);
    return entry != null && chunk < entry.getValue().endChunk() ? entry.getValue() : null;
  }

  /** Removes every range with a chunk below {@code firstChunk}. */
  void removeDeleted(long firstChunk) {
    rangesByFirstChunk.headMap(firstChunk).clear();
  }
}
