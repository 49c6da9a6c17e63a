package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.EntrySource;
import dev.ebb.state.format.KeyOrder;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** An off-heap copy of dirty entries. It is created and freed on the loop, and read elsewhere. */
public final class Snapshot {
  private final NativeMemory memory;
  private final long address;
  private long end;
  private int entryCount;

  Snapshot(NativeMemory memory, long byteCount) {
    this.memory = memory;
    address = memory.allocate(byteCount);
    end = address;
  }

  /** Returns the entries. The first {@link EntrySource#advance} sorts them. */
  public EntrySource openSource() {
    return new SortedSource();
  }

  public long getByteCount() {
    return end - address;
  }

  /** Frees the copy, which no thread may be reading. */
  public void free() {
    memory.free(address);
  }

  void addEntry(long entry) {
    int size = CacheEntry.getSize(entry);
    NativeMemory.copy(entry, end, size);
    end += size;
    entryCount++;
  }

  private final class SortedSource implements EntrySource {
    private final Encoder scratch = new Encoder();
    private final EntryCursor cursor = new EntryCursor();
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
      entries = new long[entryCount];
      long entry = address;
      for (int position = 0; position < entryCount; position++) {
        CacheEntry.copyKey(entry, scratch);
        hashes[position] = KeyOrder.computeHash(scratch);
        entries[position] = entry;
        entry += CacheEntry.getSize(entry);
      }
      LongArrays.radixSort(hashes, entries);
    }
  }
}
