package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.EntrySource;
import dev.ebb.state.format.KeyOrder;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An off-heap copy of dirty entries. It is created and freed on the loop, and read elsewhere. Its
 * pages have the cache's size, so they reuse its memory: a fresh mapping costs a VM 4 ns a byte.
 */
public final class Snapshot {
  private final SharedCache shared;
  private final TaskCache owner;
  private final List<Page> pages = new ArrayList<>();
  private long byteCount;
  private int entryCount;

  Snapshot(SharedCache shared, TaskCache owner) {
    this.shared = shared;
    this.owner = owner;
  }

  /** Returns the entries. The first {@link EntrySource#advance} sorts them. */
  public EntrySource openSource() {
    return new SortedSource();
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Frees the copy, which no thread may be reading. */
  public void free() {
    pages.forEach(page -> shared.memory.free(page.address));
  }

  void addEntry(long entry) {
    int size = CacheEntry.getSize(entry);
    if (pages.isEmpty() || !pages.getLast().hasCapacity(size)) {
      int capacity = size > shared.pageBytes / 4 ? size : shared.pageBytes;
      pages.add(new Page(owner, shared.memory.allocate(capacity), capacity));
    }
    NativeMemory.copy(entry, pages.getLast().allocateEntry(size), size);
    byteCount += size;
    entryCount++;
  }

  private final class SortedSource implements EntrySource {
    private final Encoder scratch = new Encoder();
    private final EntryCursor cursor = new EntryCursor();
    private final EntryLoader loader = new EntryLoader();
    private long[] hashes = {};

    private long[] entries = {};

    private int index = -1;

    @Override
    public long getEntryCount() {
      return entryCount;
    }

    @Override
    public boolean advance() {
      if (++index == 0) {
        sortEntries();
      }
      if (index == entryCount) {
        return false;
      }
      if (index % EntryLoader.BATCH_SIZE == 0) {
        loader.loadBatch(entries, index, entryCount);
      }
      scratch.clear();
      CacheEntry.encode(entries[index], scratch);
      cursor.reset(scratch.getArray(), 0, scratch.getSize());
      return cursor.advance();
    }

    @Override
    public long getHash() {
      return hashes[index];
    }

    @Override
    public EntryCursor getEntry() {
      return cursor;
    }

    private void sortEntries() {
      hashes = new long[entryCount];
      // Each is a page's index and an offset. Addresses would order equal hashes at random.
      long[] locations = new long[entryCount];
      int position = 0;
      for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
        Page page = pages.get(pageIndex);
        for (long entry = page.address; entry < page.end; entry += CacheEntry.getSize(entry)) {
          CacheEntry.copyKey(entry, scratch);
          hashes[position] = KeyOrder.computeHash(scratch);
          locations[position++] = ((long) pageIndex << Integer.SIZE) | (entry - page.address);
        }
      }
      LongArrays.radixSort(hashes, locations);
      Arrays.setAll(locations, rank -> getAddress(locations[rank]));
      entries = locations;
    }

    private long getAddress(long location) {
      return pages.get((int) (location >>> Integer.SIZE)).address + (int) location;
    }
  }
}
