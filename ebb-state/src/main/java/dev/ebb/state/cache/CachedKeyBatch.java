package dev.ebb.state.cache;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.Cells;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.TaskStore;
import dev.ebb.state.format.KeyHash;
import java.util.Arrays;
import java.util.Objects;

/**
 * Accesses values in place, at the addresses at which their entries were found. An address is used
 * only while its entry has not been replaced. The cache has the batch {@linkplain #forgetEntries
 * forget} all of them before it frees a page.
 */
final class CachedKeyBatch extends KeyBatch {
  /** A row that goes on beyond this may have too many cells for a scan from its start. */
  private static final int MAX_SCANNED_BYTES = 256;

  private final TaskCache cache;
  private final HashIndex hashIndex;
  private final UndoLog undoLog;
  private final Prefetcher prefetcher;
  private final EntryLinks links;
  private final MissListener misses;

  /** By the index of the key: an entry, which may be dead, or {@link CacheEntry#NONE}. */
  private long[] entries = {};

  /** The hashes of the keys that are being searched, and then the entries that may have them. */
  private long[] candidates = {};

  /** The size of a recent entry, which is likely that of the next ones. */
  private int typicalSize = NativeMemory.LINE_BYTES;

  private int openIndex;
  private long openEntry;
  private long openAddress;
  private int openLength;

  CachedKeyBatch(
      TaskStore store,
      TaskCache cache,
      HashIndex hashIndex,
      UndoLog undoLog,
      Prefetcher prefetcher,
      EntryLinks links,
      MissListener misses) {
    super(store);
    this.cache = cache;
    this.hashIndex = hashIndex;
    this.undoLog = undoLog;
    this.prefetcher = prefetcher;
    this.links = links;
    this.misses = misses;
  }

  @Override
  public boolean hasAddresses() {
    return true;
  }

  @Override
  public void findKeys(int start, int end) {
    prepareEntries();
    if (candidates.length < entries.length) {
      candidates = new long[entries.length];
    }
    byte[] array = keys.getArray();
    for (int index = start; index < end; index++) {
      candidates[index] =
          KeyHash.compute(array, keys.getOffset(index), keys.getLength(index), hashIndex.getSeed());
    }
    prefetcher.loadCandidates(hashIndex, candidates, start, end, typicalSize);
    int maxSize = 0;
    for (int index = start; index < end; index++) {
      long entry = candidates[index];
      int length = keys.getLength(index);
      if (entry != CacheEntry.NONE
          && CacheEntry.hasKey(entry, array, keys.getOffset(index), length)) {
        entries[index] = entry;
        cache.recordAccess(entry);
        maxSize = Math.max(maxSize, CacheEntry.getSize(entry));
      } else if (length > 0) {
        misses.addMiss(array, keys.getOffset(index), length);
      }
    }
    misses.finishMisses();
    typicalSize = maxSize > 0 ? maxSize : typicalSize;
  }

  @Override
  public long findCell(int index, int columnBits) {
    long entry = getKnownEntry(index);
    if (entry == CacheEntry.NONE) {
      return NOT_CACHED;
    }
    return scanCells(
        CacheEntry.getValueAddress(entry), CacheEntry.getValueLength(entry), columnBits);
  }

  @Override
  public boolean tryPrepareOverwrite(int index, long address, int length) {
    return undoLog.tryRecordRange(entries[index], address, length);
  }

  @Override
  public void cancelOverwrite() {
    undoLog.restoreLastRange();
  }

  @Override
  public void commitOverwrites() {
    if (!undoLog.isEmpty()) {
      cache.commit();
    }
  }

  @Override
  public int tryOpenCachedValue(int index) {
    long entry = findEntry(index);
    if (entry == CacheEntry.NONE) {
      return NOT_CACHED;
    }
    openIndex = index;
    openEntry = entry;
    openAddress = CacheEntry.getValueAddress(entry);
    openLength = Math.max(CacheEntry.getValueLength(entry), 0);
    return openLength;
  }

  @Override
  public int openValue(int index) {
    var _ = store.read(keys.getKey(index), 0, Bytes.EMPTY.array(), 0);
    return tryOpenCachedValue(index);
  }

  @Override
  public byte getByte(int offset) {
    return NativeMemory.getByte(openAddress + Objects.checkIndex(offset, openLength));
  }

  @Override
  public void copyRange(int offset, int length, byte[] target, int targetOffset) {
    Objects.checkFromIndexSize(offset, length, openLength);
    NativeMemory.read(openAddress + offset, target, targetOffset, length);
  }

  @Override
  public void replaceRange(int offset, int length, Encoder content) {
    long address = openAddress + Objects.checkFromIndexSize(offset, length, openLength);
    int growth = content.getSize() - length;
    if (openLength + growth == 0
        || (growth != 0 && !CacheEntry.canHold(openEntry, openLength + growth))) {
      cache.expectEntry(openEntry);
      rewriteValue(openIndex, openLength, offset, length, content);
    } else {
      cache.prepareOverwrite(openEntry);
      if (growth != 0) {
        CacheEntry.resizeValue(openEntry, offset + length, growth);
      }
      NativeMemory.write(address, content.getArray(), 0, content.getSize());
    }
    openLength = 0;
  }

  @Override
  public void prefetchLinks(int link) {
    boolean hasAllLinks = true;
    for (int index = 0; index < keys.getIndexLimit(); index++) {
      long address = findLink(getKnownEntry(index), link);
      if (address != CacheEntry.NONE) {
        links.addPrefetch(address);
      } else {
        hasAllLinks = false;
      }
    }
    prefetcher.loadRanges();
    for (int index = 0; index < keys.getIndexLimit() && !hasAllLinks; index++) {
      // A longer key must fail its own call, and not this one.
      if (keys.hasKey(index) && keys.getLength(index) <= CacheEntry.MAX_KEY_BYTES) {
        reserveLink(index, link);
      }
    }
  }

  @Override
  public boolean updateLink(int index, int link, int tag, Encoder target, int valueOffset) {
    long address = findLink(findEntry(index), link);
    if (address == CacheEntry.NONE) {
      return true;
    }
    long predicted = links.getTarget(address);
    long entry = hashIndex.find(target, predicted);
    links.setTarget(address, entry, valueOffset, tag);
    cache.expectEntry(entry);
    return predicted == entry || predicted == CacheEntry.NONE;
  }

  @Override
  public int tryReadLinked(
      int index, int link, int tag, Encoder keySuffix, int offset, byte[] target, int length) {
    long address = findLink(getKnownEntry(index), link);
    long entry =
        address == CacheEntry.NONE || EntryLinks.getTag(address) != tag
            ? CacheEntry.NONE
            : links.getTarget(address);
    if (entry == CacheEntry.NONE
        || !CacheEntry.hasKeySuffix(entry, keySuffix)
        || !cache.tryRecordRepeatedAccess(entry)) {
      return NOT_LINKED;
    }
    EntryLinks.setOffset(address, entry, offset);
    CacheEntry.readValue(entry, offset, target, length);
    return CacheEntry.getValueLength(entry);
  }

  @Override
  public void clear() {
    forgetEntries();
    super.clear();
    openLength = 0;
  }

  void forgetEntries() {
    Arrays.fill(entries, 0, Math.min(entries.length, keys.getIndexLimit()), CacheEntry.NONE);
  }

  private static long scanCells(long row, int rowLength, int columnBits) {
    for (long cell = row, end = row + rowLength; cell < end; ) {
      int header = NativeCells.getPrefix(cell);
      if ((header & Cells.COLUMN_MASK) == columnBits) {
        return cell;
      }
      if (cell - row > MAX_SCANNED_BYTES) {
        return LONG_ROW;
      }
      cell += Cells.HEADER_BYTES + Cells.getContentLength(header);
    }
    return NO_CELL;
  }

  /** Returns the address of the link, or {@link CacheEntry#NONE}. */
  private static long findLink(long owner, int link) {
    return owner == CacheEntry.NONE || CacheEntry.getLinkCount(owner) <= link
        ? CacheEntry.NONE
        : CacheEntry.getLinkAddress(owner, link);
  }

  private void reserveLink(int index, int link) {
    long entry = findEntry(index);
    if (entry == CacheEntry.NONE) {
      store.preload(keys.getKey(index));
    } else if (CacheEntry.getLinkCount(entry) <= link) {
      cache.reserveLinks(entry, link + 1);
    }
  }

  /** Returns the live entry that an earlier search has found, or {@link CacheEntry#NONE}. */
  private long getKnownEntry(int index) {
    long entry = index < entries.length ? entries[index] : CacheEntry.NONE;
    return entry != CacheEntry.NONE && !CacheEntry.isDead(entry) ? entry : CacheEntry.NONE;
  }

  /** Returns {@link CacheEntry#NONE} if the key is not cached. */
  private long findEntry(int index) {
    long entry = getKnownEntry(index);
    return entry != CacheEntry.NONE ? entry : searchEntry(index);
  }

  private long searchEntry(int index) {
    prepareEntries();
    entries[Objects.checkIndex(index, keys.getIndexLimit())] = cache.find(keys.getKey(index));
    return entries[index];
  }

  private void prepareEntries() {
    cache.setActiveBatch(this);
    if (entries.length < keys.getIndexLimit()) {
      entries = Arrays.copyOf(entries, keys.getIndexLimit() + keys.getIndexLimit() / 2);
    }
  }
}
