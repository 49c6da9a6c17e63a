package dev.ebb.state.cache;

import java.time.Duration;
import java.util.LinkedHashSet;

/** The memory budget of a worker's task caches, and the CLOCK sweep over all their pages. */
public final class SharedCache {
  /** The unit of access times. */
  static final Duration TIME_UNIT = Duration.ofSeconds(4);

  static final int MAX_PAGE_BYTES = 32 << 10;

  private static final int MIN_PAGE_BYTES = 1 << 10;
  private static final int MIN_PAGE_COUNT = 1024;
  private static final int MAX_PAGES_PER_SWEEP = 256;
  private static final int SWEEPS_PER_SMALL_ENTRY_PAGE = 16;
  private static final long MAX_EXCESS_BYTES = 64 << 20;

  final NativeMemory memory = new NativeMemory();
  final SlotPrefetcher slotPrefetcher = new SlotPrefetcher();
  final int pageBytes;
  final long hashSeed;

  private final long capacityBytes;
  private final LinkedHashSet<Page> sweepQueue = new LinkedHashSet<>();
  private long growthBytes;
  private long smallEntryPageBytes;
  private int time;
  private boolean isEvictionSuspended;
  private int deferredSweepCount;

  /** Creates a cache. A random {@code hashSeed} keeps chosen keys from colliding in its index. */
  public SharedCache(long capacityBytes, long hashSeed) {
    this.capacityBytes = capacityBytes;
    this.hashSeed = hashSeed;
    pageBytes =
        Integer.highestOneBit(
            Math.clamp(capacityBytes / MIN_PAGE_COUNT, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
  }

  /** Advances the coarse clock that records when an entry was last used. */
  public void setNanoTime(long nanoTime) {
    time = (int) Math.floorDiv(nanoTime, TIME_UNIT.toNanos()) & CacheEntry.TIME_MASK;
  }

  /** Returns whether about a page has been allocated or made dirty since {@link #evictEntries}. */
  public boolean hasGrown() {
    return growthBytes >= pageBytes;
  }

  /** Returns the bytes that have been allocated or made dirty since {@link #evictEntries}. */
  public long getGrowthBytes() {
    return growthBytes;
  }

  public int getPageBytes() {
    return pageBytes;
  }

  /**
   * Lets several threads use the cache, one per task, until {@link #resumeEviction}. Meanwhile
   * {@link #hasGrown} is false, and {@link #evictEntries} must not be called.
   */
  public void suspendEviction() {
    isEvictionSuspended = true;
    growthBytes = 0;
  }

  /** Makes up for the sweeps that the pages allocated meanwhile would have caused. */
  public void resumeEviction() {
    isEvictionSuspended = false;
    for (; deferredSweepCount > 0; deferredSweepCount--) {
      evictEntries();
    }
  }

  public boolean isEvictionSuspended() {
    return isEvictionSuspended;
  }

  public boolean isOverCapacity() {
    return getAllocatedBytes() > capacityBytes;
  }

  public boolean isFarOverCapacity() {
    return getAllocatedBytes() > capacityBytes + MAX_EXCESS_BYTES;
  }

  /** Sweeps a bounded number of pages while the cache exceeds its capacity. Entries may move. */
  public void evictEntries() {
    long initialBytes = getAllocatedBytes();
    int pageCount =
        Math.min(MAX_PAGES_PER_SWEEP, (CacheEntry.MAX_ACCESS_COUNT + 1) * sweepQueue.size());
    while (isOverCapacity() && pageCount-- > 0 && !sweepQueue.isEmpty()) {
      Page page = sweepQueue.getFirst();
      sweepQueue.addLast(page);
      if (!skipSweep(page)) {
        page.owner.sweepPage(page);
      }
    }
    // A sweep that made progress and stopped at its limit continues at the next opportunity.
    boolean isUnfinished = isOverCapacity() && getAllocatedBytes() < initialBytes;
    growthBytes = isUnfinished ? pageBytes : 0;
  }

  /** Returns the size of all pages, indexes and snapshots. */
  public long getAllocatedBytes() {
    return memory.getAllocatedBytes();
  }

  int getTime() {
    return time;
  }

  void recordGrowth(int byteCount) {
    if (!isEvictionSuspended) {
      growthBytes += byteCount;
    }
  }

  synchronized Page allocatePage(TaskCache owner, int capacity) {
    var page = new Page(owner, memory.allocate(capacity), capacity);
    sweepQueue.add(page);
    deferredSweepCount += isEvictionSuspended ? 1 : 0;
    return page;
  }

  synchronized void markSmallEntryPage(Page page) {
    page.holdsSmallEntries = true;
    smallEntryPageBytes += page.capacity;
  }

  synchronized void freePage(Page page) {
    smallEntryPageBytes -= page.holdsSmallEntries ? page.capacity : 0;
    sweepQueue.remove(page);
    memory.free(page.address);
    page.end = page.address;
  }

  /** A miss costs one read whatever the entry's size, so small entries age more slowly. */
  private boolean skipSweep(Page page) {
    return page.holdsSmallEntries
        && smallEntryPageBytes < capacityBytes / 2
        && ++page.skippedSweepCount % SWEEPS_PER_SMALL_ENTRY_PAGE != 0;
  }
}
