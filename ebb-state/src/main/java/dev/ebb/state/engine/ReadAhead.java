package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.cache.TaskCache;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.KeyOrder;
import java.util.List;

/**
 * Extends a read to the next entries of a {@linkplain KeyOrder sequence} that a task reads in
 * order, because a request costs as much as tens of kilobytes. It keeps no state: the cached
 * predecessors of a key show how far the task has read, and how many entries the cache has room
 * for.
 */
final class ReadAhead {
  /** The distance between consecutive integers in zigzag form. */
  private static final int STRIDE = 2;

  private static final int SUCCESSORS_PER_PREDECESSOR = 3;
  private static final int MAX_PREDECESSOR_COUNT = 5;
  private static final int MAX_BYTES = 56 << 10;

  /** A read, whose entries with hashes in {@code (startHash, endHash]} will be needed next. */
  record Window(Extent extent, long startHash, long endHash) {}

  private final TaskCache cache;
  private final RunSet runSet;
  private final Encoder neighbor = new Encoder();

  ReadAhead(TaskCache cache, RunSet runSet) {
    this.cache = cache;
    this.runSet = runSet;
  }

  /** Chooses what to read for {@code key}, which may be in {@code block}. */
  Window chooseWindow(Encoder key, long hash, Run run, int block) {
    int predecessorCount =
        run.index.isLegacy() || isNeighborCached(key, 1) ? 0 : countPredecessors(key);
    if (predecessorCount == 0) {
      return new Window(new Extent(run, block, block + 1), hash, hash);
    }
    long endHash = hash + (long) STRIDE * SUCCESSORS_PER_PREDECESSOR * predecessorCount;
    int maxEndBlock = run.index.findEndBlock(block, MAX_BYTES);
    if (block < run.localBlockCount) {
      maxEndBlock = Math.min(maxEndBlock, run.localBlockCount);
    }
    int endBlock = block + 1;
    while (endBlock < maxEndBlock && run.index.getLastHash(endBlock - 1) < endHash) {
      endBlock++;
    }
    // The last block may hold a further entry at no cost.
    return new Window(new Extent(run, block, endBlock), hash, endHash + STRIDE);
  }

  /** Caches the entries of {@code window} that are current. Its run must not be released. */
  void cacheEntries(Window window, Bytes content) {
    if (window.startHash == window.endHash) {
      return;
    }
    Extent extent = window.extent;
    List<Run> newerRuns = runSet.listRunsAfter(extent.run());
    var entry = new EntryCursor();
    for (int block = extent.firstBlock(); block < extent.endBlock(); block++) {
      entry.resetToBlock(extent.sliceBlock(content, block));
      while (entry.advance()) {
        long hash = entry.computeHash();
        if (hash > window.startHash && hash <= window.endHash && !Run.mayContain(newerRuns, hash)) {
          cache.insertUnused(entry, neighbor);
        }
      }
    }
  }

  /**
   * Records that the task has reached {@code key}, which lets the cache evict what it has passed.
   * Returns whether it should preload {@code successor}, which this method sets.
   */
  boolean advanceSequence(Encoder key, Encoder successor) {
    if (!isNeighborCached(key, -1)) {
      return false;
    }
    if (KeyOrder.selectNeighbor(key, -2 * STRIDE, neighbor)) {
      cache.markUnused(neighbor);
    }
    return KeyOrder.selectNeighbor(key, STRIDE, successor) && !cache.contains(successor);
  }

  private int countPredecessors(Encoder key) {
    int count = 0;
    while (count < MAX_PREDECESSOR_COUNT && isNeighborCached(key, -count - 1)) {
      count++;
    }
    return count;
  }

  private boolean isNeighborCached(Encoder key, int entryCount) {
    return KeyOrder.selectNeighbor(key, entryCount * STRIDE, neighbor) && cache.contains(neighbor);
  }
}
