package dev.ebb.state.engine;

import dev.ebb.state.cache.SharedCache;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Keeps the stores of an engine within its budget, by eviction, spills and backpressure. */
final class MemoryManager {
  /** Bounds the copy that a flush makes on the loop. */
  private static final long MAX_DIRTY_BYTES_PER_STORE = 32 << 20;

  /** The heap that fetched blocks take, over all stores. */
  private static final long MAX_FETCHED_BYTES = 16 << 20;

  /** What the stores within their shares may add together, since one call can write far more. */
  private static final long MAX_EXCESS_PINNED_BYTES = 128 << 20;

  private static final int STORES_PER_UNCHECKED_PAGE = 8;

  private static final Comparator<CachedTaskStore> SPILL_ORDER =
      Comparator.comparing(CachedTaskStore::isStandby)
          .thenComparingLong(CachedTaskStore::getDirtyBytes);

  private final SharedCache cache;
  private final long storeSpillBytes;
  private final long totalSpillBytes;
  private final long maxPinnedBytes;
  private final List<CachedTaskStore> stores = new ArrayList<>();
  private long uncheckedBytes;
  private long mergeBacklog;
  private boolean isOverLimit;
  private boolean isFarOverLimit;

  MemoryManager(SharedCache cache, long cacheBytes) {
    this.cache = cache;
    storeSpillBytes = Math.min(MAX_DIRTY_BYTES_PER_STORE, cacheBytes / 8);
    totalSpillBytes = cacheBytes / 3;
    maxPinnedBytes = cacheBytes / 2;
  }

  /** Returns the size of the {@link ReadBudget}: 128 MiB, except in tests. */
  static long getMaxReadBytes(int maxRunBytes) {
    return Math.max(maxRunBytes / 2, 2 * MAX_FETCHED_BYTES);
  }

  void addStore(CachedTaskStore store) {
    stores.add(store);
    divideFetchBudget();
  }

  void removeStore(CachedTaskStore store) {
    stores.remove(store);
    divideFetchBudget();
  }

  List<CachedTaskStore> listStores() {
    return List.copyOf(stores);
  }

  /** A store within its share stays writable longer, so one that cannot spill blocks no other. */
  boolean isWritable(CachedTaskStore store) {
    return !isOverLimit || (!isFarOverLimit && isWithinShare(store));
  }

  /** Returns whether writers wait for flushes. */
  boolean isOverLimit() {
    return isOverLimit;
  }

  /** Returns the longest backlog of any store, as of the last {@link #enforceBudget}. */
  long getMergeBacklog() {
    return mergeBacklog;
  }

  void enforceBudgetIfGrown() {
    if (cache.hasGrown()) {
      enforceBudgetIfDue();
    }
  }

  /**
   * Like {@link #enforceBudget}, but the passes over all stores wait for a growth in proportion to
   * their count. The cost per written byte thus does not depend on that count.
   */
  void enforceBudgetIfDue() {
    uncheckedBytes += cache.getGrowthBytes();
    long minBytes = (stores.size() / STORES_PER_UNCHECKED_PAGE) * (long) cache.getPageBytes();
    if (isOverLimit || uncheckedBytes >= Math.min(minBytes, storeSpillBytes / 4)) {
      enforceBudget();
    } else {
      cache.evictEntries();
    }
  }

  /** Spills, evicts and wakes writers. It leaves stores that are in a transaction as they are. */
  void enforceBudget() {
    uncheckedBytes = 0;
    spillStores();
    cache.evictEntries();
    long pinnedBytes = 0;
    mergeBacklog = 0;
    for (CachedTaskStore store : stores) {
      mergeBacklog = Math.max(mergeBacklog, store.getMergeBacklog());
      pinnedBytes += store.getPinnedBytes();
    }
    isOverLimit = pinnedBytes > maxPinnedBytes;
    isFarOverLimit = pinnedBytes > maxPinnedBytes + MAX_EXCESS_PINNED_BYTES;
    if (isOverLimit) {
      stores.stream()
          .filter(store -> !isWithinShare(store))
          .forEach(store -> store.evictIfOptional("its changes exceed its share of the cache"));
    }
    stores.forEach(CachedTaskStore::wakeWriters);
  }

  /** Spills the largest stores, which gives the fewest runs, and standbys before the others. */
  private void spillStores() {
    while (true) {
      long totalBytes = 0;
      for (CachedTaskStore store : stores) {
        totalBytes += store.getDirtyBytes();
      }
      long minBytes = totalBytes > totalSpillBytes ? getShareBytes() / 2 + 1 : storeSpillBytes;
      CachedTaskStore selected = null;
      for (CachedTaskStore store : stores) {
        if (store.getDirtyBytes() >= Math.max(minBytes, 1)
            && store.canSpill()
            && (selected == null || SPILL_ORDER.compare(store, selected) > 0)) {
          selected = store;
        }
      }
      if (selected == null) {
        return;
      }
      selected.spill();
    }
  }

  private boolean isWithinShare(CachedTaskStore store) {
    return store.getPinnedBytes() <= getShareBytes();
  }

  private long getShareBytes() {
    return Math.min(storeSpillBytes, totalSpillBytes / Math.max(stores.size(), 1));
  }

  private void divideFetchBudget() {
    stores.forEach(store -> store.setMaxFetchedBytes(MAX_FETCHED_BYTES / stores.size()));
  }
}
