package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.cache.TaskCache;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.IndexPage;
import dev.ebb.state.format.KeyOrder;
import java.util.List;

/**
 * Extends a read to the next entries of a {@linkplain KeyOrder sequence} that a task reads in
 * order, because a request costs as much as tens of kilobytes. The cached predecessors of a key
 * show how far the task has read, and how many entries the cache has room for.
 */
final class ReadAhead {
  /** The distance between consecutive integers in zigzag form. */
  private static final int STRIDE = 2;

  private static final int SUCCESSORS_PER_PREDECESSOR = 3;
  private static final int MAX_PREDECESSOR_COUNT = 5;
  private static final int MAX_SUCCESSOR_COUNT = SUCCESSORS_PER_PREDECESSOR * MAX_PREDECESSOR_COUNT;
  private static final int MAX_BYTES = 56 << 10;
  private static final int MAX_CREDIT = 16_384;

  /** A read, whose entries with hashes in {@code (startHash, endHash]} will be needed next. */
  record Window(Extent extent, long startHash, long endHash) {}

  private final EventLoop loop;
  private final TaskCache cache;
  private final RunSet runSet;
  private final Encoder neighbor = new Encoder();
  private final ReadAheadScore score = new ReadAheadScore();

  /** Each entry that is read in order pays for one that is read ahead at a sequence's start. */
  private int credit;

  ReadAhead(EventLoop loop, TaskCache cache, RunSet runSet) {
    this.loop = loop;
    this.cache = cache;
    this.runSet = runSet;
  }

  /** Chooses what to read for {@code key}, which may be in the one block of {@code extent}. */
  Window chooseWindow(Encoder key, long hash, Extent extent) {
    Run run = extent.run();
    int block = extent.firstBlock();
    int successorCount = run.index.isLegacy() ? 0 : chooseSuccessorCount(key);
    if (successorCount == 0) {
      return new Window(extent, hash, hash);
    }
    long endHash = hash + (long) STRIDE * successorCount;
    int maxEndBlock = extent.page().findEndBlock(block, MAX_BYTES);
    if (block < run.localBlockCount) {
      maxEndBlock = Math.min(maxEndBlock, run.localBlockCount);
    }
    int endBlock = block + 1;
    while (endBlock < maxEndBlock && extent.page().getLastHash(endBlock - 1) < endHash) {
      endBlock++;
    }
    // The last block may hold a further entry at no cost.
    return new Window(new Extent(run, extent.page(), block, endBlock), hash, endHash + STRIDE);
  }

  /** Caches the entries of {@code window} that are current. Its run must not be released. */
  void cacheEntries(Window window, Bytes content) {
    if (window.startHash == window.endHash) {
      return;
    }
    Extent extent = window.extent;
    List<Run> newerRuns = runSet.listRunsAfter(extent.run());
    var entry = new EntryCursor();
    boolean isSampled = false;
    for (int block = extent.firstBlock(); block < extent.endBlock(); block++) {
      entry.resetToBlock(extent.sliceBlock(content, block));
      while (entry.advance()) {
        long hash = entry.computeHash();
        if (hash > window.startHash
            && hash <= window.endHash
            && !maySupersede(newerRuns, entry.getKey(), hash)) {
          cache.insertUnused(entry, neighbor);
          if (!isSampled) {
            isSampled = true;
            score.sampleEntry(entry.getKey());
          }
        }
      }
    }
  }

  /**
   * Records that the task has reached {@code key}, which lets the cache evict what it has passed.
   * Returns whether it should preload {@code successor}, which this method sets.
   */
  boolean advanceSequence(Encoder key, Encoder successor) {
    score.recordFirstRead(key.asBytes());
    // A sweep of the cache also makes the next read of a slow sequence look like its first.
    if (!KeyOrder.selectNeighbor(key, -STRIDE, neighbor) || !cache.isRecentlyUsed(neighbor)) {
      return false;
    }
    credit = Math.min(credit + 1, MAX_CREDIT);
    if (KeyOrder.selectNeighbor(key, -2 * STRIDE, neighbor)) {
      cache.markUnused(neighbor);
    }
    return score.isProfitable()
        && KeyOrder.selectNeighbor(key, STRIDE, successor)
        && !cache.contains(successor);
  }

  /** Call it once a second. */
  void tick() {
    score.countEvictions(cache, neighbor);
  }

  private int chooseSuccessorCount(Encoder key) {
    if (!score.allowsNextRead()) {
      return 0;
    }
    boolean isFirst = !KeyOrder.selectNeighbor(key, -STRIDE, neighbor);
    int limit =
        isFirst
            ? Math.min(credit, MAX_SUCCESSOR_COUNT)
            : SUCCESSORS_PER_PREDECESSOR * countPredecessors(key);
    int count = 0;
    while (count < limit
        && KeyOrder.selectNeighbor(key, (count + 1) * STRIDE, neighbor)
        && !cache.contains(neighbor)) {
      count++;
    }
    credit -= isFirst ? count : 0;
    return count;
  }

  private int countPredecessors(Encoder key) {
    int count = 0;
    while (count < MAX_PREDECESSOR_COUNT && isNeighborCached(key, -count - 1)) {
      count++;
    }
    return count;
  }

  /** A false positive would cost a request later, so the page cache is asked too. */
  private boolean maySupersede(List<Run> runs, Bytes key, long hash) {
    for (Run run : runs) {
      if (run.resident.probe(key, hash) && mayContain(run, key, hash)) {
        return true;
      }
    }
    return false;
  }

  private boolean mayContain(Run run, Bytes key, long hash) {
    long sortHash = run.index.getSortHash(key, hash);
    IndexPage page = run.resident.getPage(run.index.findPage(sortHash));
    if (page == null) {
      return true;
    }
    var block = new Extent(run, page, page.findBlock(sortHash));
    Bytes content = block.isLocal() ? block.tryRead(loop) : null;
    if (content == null) {
      return true;
    }
    var cursor = new EntryCursor();
    cursor.resetToBlock(content);
    return cursor.seekKey(key.array(), key.offset(), key.length());
  }

  private boolean isNeighborCached(Encoder key, int entryCount) {
    return KeyOrder.selectNeighbor(key, entryCount * STRIDE, neighbor) && cache.contains(neighbor);
  }
}
