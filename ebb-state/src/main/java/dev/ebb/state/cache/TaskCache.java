package dev.ebb.state.cache;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.ScratchBuffers;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.TaskStore;
import dev.ebb.state.format.EntryCursor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The cached entries of one task. An entry is evicted only once the task's runs hold its value, so
 * a key that is not cached can be read from them.
 *
 * <p>A returned address is valid until the next write or {@link SharedCache#evictEntries}.
 */
public final class TaskCache {
  private static final int LINKED_SPARE_BYTES = 16;
  private static final int MAX_SMALL_SPARE_BYTES = 128;

  private final SharedCache shared;
  private final PageAllocator pages;
  private final HashIndex index;
  private final DirtyList dirty;
  private final UndoLog undoLog;
  private final Prefetcher prefetcher = new Prefetcher();
  private final EntryLinks links = new EntryLinks(prefetcher);
  private final ScratchBuffers buffers = new ScratchBuffers();
  private final Encoder reportedWrite = buffers.createEncoder();
  private @Nullable CachedKeyBatch activeBatch;
  private @Nullable HotEntryExport export;
  private @Nullable Consumer<Bytes> writeObserver;
  private int startedFlushCount;
  private int finishedFlushCount;
  private long expectedEntry = CacheEntry.NONE;

  public TaskCache(SharedCache shared) {
    this.shared = shared;
    pages = new PageAllocator(shared, this);
    index = new HashIndex(shared.memory, shared.pageBytes, shared.hashSeed);
    dirty = new DirtyList(shared);
    undoLog = new UndoLog(index, dirty, buffers.createEncoder());
  }

  /** Returns the entry of {@code key} and counts the access, or returns {@link CacheEntry#NONE}. */
  public long find(Encoder key) {
    long entry = index.find(key, expectedEntry);
    expectedEntry = entry; // A write often follows a read.

    if (entry != CacheEntry.NONE) {
      if (export != null) {
        markHot(key, entry);
      }
      recordAccess(entry);
    }
    return entry;
  }

  /** Returns whether {@code key} is cached, without counting an access. */
  public boolean contains(Encoder key) {
    return index.find(key) != CacheEntry.NONE;
  }

  /** Returns whether {@code key} is cached and hot, without counting an access. */
  public boolean isRecentlyUsed(Encoder key) {
    long entry = index.find(key);
    return entry != CacheEntry.NONE
        && CacheEntry.getIdleTime(entry, shared.getTime()) < HotEntryExport.HOT_TIME_UNITS;
  }

  /**
   * Has exports include {@code key}, which the task begins to use, even if it was cached as unused.
   * Returns false if it is not cached.
   */
  public boolean tryMarkHot(Encoder key) {
    long entry = index.find(key);
    if (entry != CacheEntry.NONE) {
      markHot(key, entry);
    }
    return entry != CacheEntry.NONE;
  }

  /** A running export's scan may already have skipped {@code entry} as cold. */
  private void markHot(Encoder key, long entry) {
    if (!CacheEntry.isDirty(entry)
        && CacheEntry.getIdleTime(entry, shared.getTime()) >= HotEntryExport.HOT_TIME_UNITS) {
      CacheEntry.setAccessTime(entry, shared.getTime());
      addToExport(key, entry);
    }
  }

  private void addToExport(Encoder key, long entry) {
    if (export != null) {
      export.addLoadedEntry(key, CacheEntry.getSize(entry));
    }
  }

  /** Lets the next sweep evict {@code key}, unless it is dirty or is accessed again. */
  public void markUnused(Encoder key) {
    long entry = index.find(key);
    if (entry != CacheEntry.NONE) {
      CacheEntry.clearAccessCount(entry);
    }
  }

  /** Returns a batch that leaves the keys that are not cached to {@code store}. */
  public KeyBatch createKeyBatch(TaskStore store, MissListener misses) {
    return new CachedKeyBatch(store, this, index, undoLog, prefetcher, links, misses);
  }

  public void addPrefetch(Encoder key, int valueOffset) {
    prefetcher.addHint(index, key, valueOffset);
  }

  public void runPrefetches() {
    prefetcher.loadHints(index);
  }

  /** Caches what the runs hold for {@code key}, which is not cached, and returns the entry. */
  public long insertClean(Encoder key, byte[] value, int offset, int length) {
    long entry = createEntry(key, length, shared.getTime());
    CacheEntry.setValue(entry, value, offset, length);
    index.insert(key, entry);
    addToExport(key, entry);
    return entry;
  }

  /**
   * Caches the current entry of the runs that {@code stored} is at, unless its key is cached. An
   * export skips it until it is read.
   */
  public void insertUnused(EntryCursor stored, Encoder scratch) {
    scratch.clear();
    scratch.writeRaw(stored.getArray(), stored.getKeyOffset(), stored.getKeyLength());
    if (!contains(scratch)) {
      int length = stored.getValueLength();
      long entry = createEntry(scratch, length, shared.getTime() - HotEntryExport.HOT_TIME_UNITS);
      CacheEntry.setValue(entry, stored.getArray(), stored.getValueOffset(), length);
      index.insert(scratch, entry);
    }
  }

  /** Sets the value of {@code key} within the transaction. A length of -1 removes it. */
  public void write(Encoder key, byte[] value, int offset, int length) {
    long entry = find(key);
    if (entry == CacheEntry.NONE) {
      entry = insertDirty(key, length);
    } else if (CacheEntry.canHold(entry, length)
        || (undoLog.hasReplacedManyBytes() && CacheEntry.hasCapacity(entry, length))) {
      prepareOverwrite(entry);
    } else {
      entry = resizeEntry(entry, key, length);
    }
    CacheEntry.setValue(entry, value, offset, length);
  }

  /** See {@link dev.ebb.state.TaskStore#observeWrites}. */
  public void observeWrites(@Nullable Consumer<Bytes> observer) {
    writeObserver = observer;
  }

  public void commit() {
    Consumer<Bytes> observer = writeObserver;
    if (observer != null) {
      undoLog.forEachWrittenEntry(entry -> reportWrite(entry, observer));
    }
    undoLog.clear();
  }

  public void rollback() {
    undoLog.undoWrites();
  }

  public boolean isInTransaction() {
    return !undoLog.isEmpty();
  }

  /**
   * Copies the dirty entries, of which there must be some, and makes them clean. They stay cached
   * until the matching {@link #finishFlush}.
   */
  public Snapshot startFlush() {
    var snapshot = new Snapshot(shared, this);
    startedFlushCount++;
    for (int position = 0; position < dirty.getEntryCount(); position++) {
      long entry = dirty.getEntry(position);
      snapshot.addEntry(entry);
      CacheEntry.setState(entry, ~startedFlushCount);
    }
    dirty.clear();
    return snapshot;
  }

  /** Records that the runs hold the oldest unfinished snapshot. */
  public void finishFlush() {
    finishedFlushCount++;
  }

  /** Passes each entry that the runs may lack to {@code consumer}. Call it between transactions. */
  public void forEachUnflushedEntry(Consumer<EntryCursor> consumer) {
    var encoded = new Encoder();
    var cursor = new EntryCursor();
    LongConsumer visitor =
        entry -> {
          encoded.clear();
          CacheEntry.encode(entry, encoded);
          cursor.reset(encoded.getArray(), 0, encoded.getSize());
          cursor.advance();
          consumer.accept(cursor);
        };
    for (int position = 0; position < dirty.getEntryCount(); position++) {
      visitor.accept(dirty.getEntry(position));
    }
    if (finishedFlushCount < startedFlushCount) {
      for (Page page : pages.listPages()) {
        for (long entry = page.address; entry < page.end; entry += CacheEntry.getSize(entry)) {
          if (!CacheEntry.isDead(entry) && isBeingFlushed(entry)) {
            visitor.accept(entry);
          }
        }
      }
    }
  }

  /** Starts an export. */
  public HotEntryExport startExport() {
    export = new HotEntryExport(shared, pages.listPages(), index);
    return export;
  }

  public void stopExport() {
    export = null;
  }

  public ChangedEntries getChangedEntries() {
    return new ChangedEntries(dirty);
  }

  public HotEntries createHotEntries() {
    return new HotEntries(shared, pages, index, () -> finishedFlushCount);
  }

  /** Writes another store's entry within the transaction. {@code key} is a temporary buffer. */
  public void importDirty(EntryCursor entry, Encoder key) {
    entry.copyKey(key);
    write(key, entry.getArray(), entry.getValueOffset(), entry.getValueLength());
  }

  /** Caches an entry of the runs unless its key is cached, and counts an access to it. */
  public void insertUsed(EntryCursor stored, Encoder key) {
    stored.copyKey(key);
    if (find(key) == CacheEntry.NONE) {
      recordAccess(
          insertClean(key, stored.getArray(), stored.getValueOffset(), stored.getValueLength()));
    }
  }

  public long getDirtyBytes() {
    return dirty.getByteCount();
  }

  public long getAllocatedBytes() {
    return pages.getAllocatedBytes() + index.getAllocatedBytes();
  }

  public void trimBuffers() {
    if (!isInTransaction()) {
      buffers.releaseLargeArrays();
      undoLog.trimRecords();
    }
  }

  /** Frees all entries. */
  public void free() {
    undoLog.clear();
    dirty.clear();
    pages.listPages().forEach(this::freePage);
    index.free();
  }

  /** Spares the next {@link #find} its search, if that is for the key of {@code entry}. */
  void expectEntry(long entry) {
    expectedEntry = entry;
  }

  void recordAccess(long entry) {
    CacheEntry.recordAccess(entry, shared.getTime());
  }

  /**
   * Counts an access to {@code entry} if that is all that {@link #find} and its callers would do:
   * the entry is live, and has been used lately.
   */
  boolean tryRecordRepeatedAccess(long entry) {
    if (CacheEntry.isDead(entry)
        || CacheEntry.getAccessCount(entry) == 0
        || CacheEntry.getIdleTime(entry, shared.getTime()) >= HotEntryExport.HOT_TIME_UNITS) {
      return false;
    }
    recordAccess(entry);
    return true;
  }

  /** Lets the transaction change the value of {@code entry} in place. */
  void prepareOverwrite(long entry) {
    undoLog.recordOverwrite(entry);
    dirty.markModified(entry);
  }

  /** Replaces {@code entry} with one that has room for links, unless a transaction is open. */
  void reserveLinks(long entry, int linkCount) {
    if (isInTransaction()) {
      return;
    }
    if (CacheEntry.isDirty(entry)) {
      dirty.markModified(entry); // An export has counted the old size.
    }
    int size = CacheEntry.computeCopySize(entry, linkCount, LINKED_SPARE_BYTES);
    long copy = pages.allocateEntry(size, /* hasLinks= */ true);
    CacheEntry.copyContent(entry, copy, size);
    CacheEntry.setLinkCount(copy, linkCount);
    replaceEntry(entry, copy);
  }

  /** Only the active batch may hold addresses, so that freeing a page can invalidate them. */
  @SuppressWarnings("ReferenceEquality")
  void setActiveBatch(@Nullable CachedKeyBatch batch) {
    if (activeBatch != batch) {
      if (activeBatch != null) {
        activeBatch.forgetEntries();
      }
      activeBatch = batch;
    }
  }

  /**
   * Ages the entries of {@code page}. Unless most of it survives, moves the survivors to another
   * page, evicts the rest and frees it.
   */
  void sweepPage(Page page) {
    if (isInTransaction()) {
      return;
    }
    int survivorBytes = 0;
    for (long entry = page.address; entry < page.end; entry += CacheEntry.getSize(entry)) {
      survivorBytes += isSurvivor(entry) ? CacheEntry.getSize(entry) : 0;
    }
    if (survivorBytes >= page.capacity / 4 * 3) {
      for (long entry = page.address; entry < page.end; entry += CacheEntry.getSize(entry)) {
        CacheEntry.decrementAccessCount(entry);
      }
      return;
    }
    pages.seal(page);
    shared.slotPrefetcher.loadSlots(index, page);
    for (long entry = page.address; entry < page.end; entry += CacheEntry.getSize(entry)) {
      if (isSurvivor(entry)) {
        CacheEntry.decrementAccessCount(entry);
        moveEntry(entry);
      } else if (!CacheEntry.isDead(entry)) {
        index.remove(entry);
      }
    }
    freePage(page);
  }

  private void reportWrite(long entry, Consumer<Bytes> observer) {
    reportedWrite.clear();
    CacheEntry.encode(entry, reportedWrite);
    observer.accept(reportedWrite.asBytes());
  }

  private void freePage(Page page) {
    links.invalidatePage(page);
    pages.free(page);
    setActiveBatch(null);
    expectedEntry = CacheEntry.NONE;
  }

  private boolean isSurvivor(long entry) {
    return !CacheEntry.isDead(entry)
        && (CacheEntry.getAccessCount(entry) > 0
            || CacheEntry.isDirty(entry)
            || isBeingFlushed(entry));
  }

  private boolean isBeingFlushed(long entry) {
    return ~CacheEntry.getState(entry) > finishedFlushCount;
  }

  private void moveEntry(long entry) {
    int size = CacheEntry.getSize(entry);
    long copy = pages.allocateSurvivor(size, CacheEntry.getLinkCount(entry) > 0);
    NativeMemory.copy(entry, copy, size);
    replaceEntry(entry, copy);
  }

  private void replaceEntry(long entry, long replacement) {
    index.replace(entry, replacement);
    if (CacheEntry.isDirty(entry)) {
      dirty.replace(entry, replacement);
    }
    CacheEntry.setState(entry, CacheEntry.DEAD);
  }

  private long insertDirty(Encoder key, int valueLength) {
    // A blind write is not a use, so an export skips the clean entries of a bulk load.
    long entry = createEntry(key, valueLength, shared.getTime() - HotEntryExport.HOT_TIME_UNITS);
    index.insert(key, entry);
    undoLog.recordInsert(entry);
    dirty.markModified(entry);
    return entry;
  }

  private long resizeEntry(long previous, Encoder key, int valueLength) {
    // The spare room lets a value that keeps growing stay in place most of the time.
    int oldLength = CacheEntry.getValueLength(previous);
    int spareBytes =
        oldLength > 0 && valueLength > oldLength
            ? Math.max(valueLength / 8, Math.min(valueLength / 2, MAX_SMALL_SPARE_BYTES))
            : 0;
    int linkCount = CacheEntry.getLinkCount(previous);
    long entry = createEntry(key, valueLength + spareBytes, 0, linkCount);
    CacheEntry.setLinkCount(entry, linkCount);
    CacheEntry.copyUsage(previous, entry);
    undoLog.recordReplace(entry, previous);
    dirty.markModified(previous);
    replaceEntry(previous, entry);
    return entry;
  }

  private long createEntry(Encoder key, int valueCapacity, int accessTime) {
    return createEntry(key, valueCapacity, accessTime, 0);
  }

  private long createEntry(Encoder key, int valueCapacity, int accessTime, int linkCount) {
    if (key.getSize() > CacheEntry.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "state key has " + key.getSize() + " bytes, the limit is " + CacheEntry.MAX_KEY_BYTES);
    }
    int size = CacheEntry.computeSize(key.getSize(), valueCapacity, linkCount);
    long entry = pages.allocateEntry(size, linkCount > 0);
    CacheEntry.initialize(entry, size, key, accessTime);
    return entry;
  }
}
