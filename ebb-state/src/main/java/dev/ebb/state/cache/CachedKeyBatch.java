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
 * only while the task has freed no page since, and while its entry has not been replaced.
 */
final class CachedKeyBatch extends KeyBatch {
  /** A longer row may have too many cells for a scan from its start. */
  private static final int MAX_SHORT_ROW_BYTES = 192;

  private final TaskCache cache;
  private final HashIndex hashIndex;
  private final Prefetcher prefetcher;
  private final EntryLinks links;
  private final MissListener misses;
  private long[] entries = {};
  private int searchedCount;
  private long freedPageCount;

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
      Prefetcher prefetcher,
      EntryLinks links,
      MissListener misses) {
    super(store);
    this.cache = cache;
    this.hashIndex = hashIndex;
    this.prefetcher = prefetcher;
    this.links = links;
    this.misses = misses;
  }

  @Override
  public void findAddedKeys() {
    clearEntriesIfMoved();
    int size = keys.size();
    if (size > entries.length) {
      entries = Arrays.copyOf(entries, 2 * size);
    }
    byte[] array = keys.getArray();
    for (int index = searchedCount; index < size; index++) {
      entries[index] =
          KeyHash.compute(array, keys.getOffset(index), keys.getLength(index), hashIndex.getSeed());
    }
    prefetcher.loadCandidates(hashIndex, entries, searchedCount, size, typicalSize);
    int maxSize = 0;
    for (int index = searchedCount; index < size; index++) {
      long candidate = entries[index];
      if (candidate != CacheEntry.NONE
          && CacheEntry.hasKey(candidate, array, keys.getOffset(index), keys.getLength(index))) {
        cache.recordAccess(candidate);
        maxSize = Math.max(maxSize, CacheEntry.getSize(candidate));
      } else {
        entries[index] = CacheEntry.NONE;
        misses.addMiss(array, keys.getOffset(index), keys.getLength(index));
      }
    }
    misses.finishMisses();
    typicalSize = maxSize > 0 ? maxSize : typicalSize;
    searchedCount = size;
  }

  @Override
  public int tryOpenCachedValue(int index) {
    long entry = getEntry(index);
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
  public int tryCopyCell(int index, int column, byte marker, byte[] target) {
    long cell = findCell(getEntry(index), Cells.createHeader(column, 0));
    if (cell < 0) {
      return (int) cell;
    }
    int length = Cells.getContentLength(getHeader(cell)) - 1;
    if (length < 0 || NativeMemory.getByte(cell + Cells.HEADER_BYTES) != marker) {
      return NOT_CACHED;
    }
    NativeMemory.read(cell + Cells.HEADER_BYTES + 1, target, 0, length);
    return length;
  }

  @Override
  public boolean tryOverwriteCell(int index, Encoder content) {
    long entry = getEntry(index);
    int header = Cells.readHeader(content.getArray(), 0);
    long cell = findCell(entry, header & Cells.COLUMN_MASK);
    if (cell < 0 || getHeader(cell) != header) {
      return false;
    }
    cache.prepareOverwrite(entry);
    NativeMemory.write(
        cell, content.getArray(), 0, Cells.HEADER_BYTES + Cells.getContentLength(header));
    return true;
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

  /** Also gives each key an entry with room for the link. */
  @Override
  public void prefetchLinks(int link) {
    for (int index = 0; index < searchedCount; index++) {
      long entry = getEntry(index);
      if (entry != CacheEntry.NONE && CacheEntry.getLinkCount(entry) <= link) {
        cache.reserveLinks(entry, link + 1);
      } else if (entry == CacheEntry.NONE && keys.getLength(index) <= CacheEntry.MAX_KEY_BYTES) {
        store.preload(keys.getKey(index)); // A longer key must fail its own call, and not this one.
      }
    }
    clearEntriesIfMoved();
    links.loadTargets(entries, searchedCount, link);
  }

  @Override
  public boolean updateLink(int index, int link, Encoder target, int valueOffset) {
    long owner = getEntry(index);
    if (owner == CacheEntry.NONE || CacheEntry.getLinkCount(owner) <= link) {
      return true;
    }
    long predicted = links.getTarget(owner, link);
    long entry = hashIndex.find(target, predicted);
    links.setTarget(owner, link, entry, valueOffset);
    cache.expectEntry(entry);
    return predicted == entry || predicted == CacheEntry.NONE;
  }

  @Override
  public void clear() {
    super.clear();
    searchedCount = 0;
    openLength = 0;
  }

  /** Returns the address of a cell, {@link #NO_CELL} or {@link #NOT_CACHED}. */
  private static long findCell(long entry, int columnBits) {
    if (entry == CacheEntry.NONE || CacheEntry.getValueLength(entry) > MAX_SHORT_ROW_BYTES) {
      return NOT_CACHED;
    }
    long cell = CacheEntry.getValueAddress(entry);
    for (long end = cell + CacheEntry.getValueLength(entry); cell < end; ) {
      int header = getHeader(cell);
      if ((header & Cells.COLUMN_MASK) == columnBits) {
        return cell;
      }
      cell += Cells.HEADER_BYTES + Cells.getContentLength(header);
    }
    return NO_CELL;
  }

  private static int getHeader(long cell) {
    return (char) NativeMemory.getLong(cell);
  }

  /** Returns {@link CacheEntry#NONE} if the key is not cached. */
  private long getEntry(int index) {
    long entry = entries[Objects.checkIndex(index, searchedCount)];
    return entry != CacheEntry.NONE
            && freedPageCount == cache.getFreedPageCount()
            && !CacheEntry.isDead(entry)
        ? entry
        : findEntry(index);
  }

  private long findEntry(int index) {
    clearEntriesIfMoved();
    entries[index] = cache.find(keys.getKey(index));
    return entries[index];
  }

  private void clearEntriesIfMoved() {
    if (freedPageCount != cache.getFreedPageCount()) {
      freedPageCount = cache.getFreedPageCount();
      Arrays.fill(entries, 0, searchedCount, CacheEntry.NONE);
    }
  }
}
