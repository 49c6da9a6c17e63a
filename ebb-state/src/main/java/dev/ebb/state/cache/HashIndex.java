package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.format.KeyHash;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Maps keys to entries by extendible hashing: the high half of a hash selects a table, which uses
 * linear probing. Tables have one size, and split or merge singly, so resizing never pauses long.
 *
 * <p>A slot holds an entry's address above the low 19 bits of its hash, or zero.
 */
final class HashIndex {
  private static final int TAG_BITS = 19;
  private static final long TAG_MASK = (1L << TAG_BITS) - 1;
  private static final int ALIGNMENT_BITS = 3;

  /** A worker may have thousands of small tasks, so the first table grows to the common size. */
  private static final int FIRST_TABLE_BYTES = 512;

  private final NativeMemory memory;
  private final long seed;
  private final int maxTableBytes;
  private final Encoder scratch = new Encoder();
  private final EntryLoader loader = new EntryLoader();
  private Table[] directory;
  private int tableCount;
  private int tableBytes;
  private int slotMask;

  HashIndex(NativeMemory memory, int maxTableBytes, long seed) {
    this.memory = memory;
    this.maxTableBytes = maxTableBytes;
    tableBytes = Math.min(FIRST_TABLE_BYTES, maxTableBytes);
    this.seed = seed;
    slotMask = tableBytes / Long.BYTES - 1;
    directory = new Table[1];
    createTable(0, 0);
  }

  /** Returns the entry of {@code key}, or {@link CacheEntry#NONE}. */
  long find(Encoder key) {
    long hash = computeHash(key);
    Table table = getTable(hash);
    for (int index = (int) hash & slotMask; ; index = (index + 1) & slotMask) {
      long slot = table.getSlot(index);
      if (slot == 0) {
        return CacheEntry.NONE;
      }
      if (((slot ^ hash) & TAG_MASK) == 0
          && CacheEntry.hasKey(getEntry(slot), key.getArray(), 0, key.getSize())) {
        return getEntry(slot);
      }
    }
  }

  /** Like {@link #find(Encoder)}, without a search if {@code expected} is the entry. */
  long find(Encoder key, long expected) {
    return expected != CacheEntry.NONE
            && !CacheEntry.isDead(expected)
            && CacheEntry.hasKey(expected, key.getArray(), 0, key.getSize())
        ? expected
        : find(key);
  }

  /** Returns the address of the slot at which a search for {@code hash} starts. */
  long getFirstSlotAddress(long hash) {
    return getTable(hash).address + ((int) hash & slotMask) * (long) Long.BYTES;
  }

  /** Like {@link #find}, but reads no entry, and so may return that of another key. */
  long findCandidate(long hash) {
    Table table = getTable(hash);
    for (int index = (int) hash & slotMask; ; index = (index + 1) & slotMask) {
      long slot = table.getSlot(index);
      if (slot == 0 || ((slot ^ hash) & TAG_MASK) == 0) {
        return getEntry(slot);
      }
    }
  }

  /** Adds {@code entry}, whose {@code key} is absent. */
  void insert(Encoder key, long entry) {
    long hash = computeHash(key);
    // Tables stay at most half full, since each further probe is a mispredicted branch.
    while (getTable(hash).entryCount > slotMask / 2) {
      if (tableBytes < maxTableBytes) {
        growFirstTable();
      } else {
        splitTable(getTable(hash));
      }
    }
    addSlot(getTable(hash), createSlot(hash, entry));
  }

  /** Puts {@code replacement} in the slot of {@code entry}, which has the same key. */
  void replace(long entry, long replacement) {
    long hash = computeHash(entry);
    Table table = getTable(hash);
    table.setSlot(findSlot(table, hash, entry), createSlot(hash, replacement));
  }

  void remove(long entry) {
    long hash = computeHash(entry);
    Table table = getTable(hash);
    int gap = findSlot(table, hash, entry);
    // Later slots shift back, so that no probe sequence crosses an empty slot.
    for (int index = (gap + 1) & slotMask; ; index = (index + 1) & slotMask) {
      long slot = table.getSlot(index);
      if (slot == 0) {
        break;
      }
      if (((index - (int) slot) & slotMask) >= ((index - gap) & slotMask)) {
        table.setSlot(gap, slot);
        gap = index;
      }
    }
    table.setSlot(gap, 0);
    table.entryCount--;
    while (mergeIfSparse(table)) {
      table = getTable(hash);
    }
  }

  long getSeed() {
    return seed;
  }

  long getAllocatedBytes() {
    return (long) tableCount * tableBytes;
  }

  /** Frees the tables. Any later lookup throws. */
  void free() {
    for (int index = 0; index < directory.length; index++) {
      if (directory[index].prefix == index) {
        freeTable(directory[index]);
      }
    }
    directory = new Table[0];
  }

  private void growFirstTable() {
    Table table = directory[0];
    int slotCount = slotMask + 1;
    tableBytes *= 2;
    slotMask = 2 * slotCount - 1;
    Table grown = createTable(0, 0);
    for (int index = 0; index < slotCount; index++) {
      if (table.getSlot(index) != 0) {
        addSlot(grown, table.getSlot(index));
      }
    }
    freeTable(table);
  }

  private void splitTable(Table table) {
    int length = directory.length;
    if (length == 1 << table.depth) {
      directory = Arrays.copyOf(directory, 2 * length);
      System.arraycopy(directory, 0, directory, length, length);
    }
    createTable(table.prefix, table.depth + 1);
    createTable(table.prefix | (1 << table.depth), table.depth + 1);
    var slots = new LongArrayList(table.entryCount);
    var entries = new LongArrayList(table.entryCount);
    for (int index = 0; index <= slotMask; index++) {
      long slot = table.getSlot(index);
      if (slot != 0) {
        slots.add(slot);
        entries.add(getEntry(slot));
      }
    }
    for (int index = 0; index < slots.size(); index++) {
      addSlot(getTable(computeHash(loader.getEntry(entries, index))), slots.getLong(index));
    }
    freeTable(table);
  }

  private boolean mergeIfSparse(Table table) {
    if (table.depth == 0) {
      return false;
    }
    int lastBit = 1 << (table.depth - 1);
    Table sibling = directory[table.prefix ^ lastBit];
    if (sibling.depth != table.depth || table.entryCount + sibling.entryCount > slotMask / 4) {
      return false;
    }
    Table merged = createTable(table.prefix & ~lastBit, table.depth - 1);
    for (Table source : List.of(table, sibling)) {
      for (int index = 0; index <= slotMask; index++) {
        if (source.getSlot(index) != 0) {
          addSlot(merged, source.getSlot(index));
        }
      }
      freeTable(source);
    }
    return true;
  }

  private Table createTable(int prefix, int depth) {
    var table = new Table(memory.allocate(tableBytes), prefix, depth);
    NativeMemory.clear(table.address, tableBytes);
    for (int index = prefix; index < directory.length; index += 1 << depth) {
      directory[index] = table;
    }
    tableCount++;
    return table;
  }

  private void freeTable(Table table) {
    memory.free(table.address);
    tableCount--;
  }

  private void addSlot(Table table, long slot) {
    int index = (int) slot & slotMask;
    while (table.getSlot(index) != 0) {
      index = (index + 1) & slotMask;
    }
    table.setSlot(index, slot);
    table.entryCount++;
  }

  private int findSlot(Table table, long hash, long entry) {
    int index = (int) hash & slotMask;
    while (getEntry(table.getSlot(index)) != entry) {
      if (table.getSlot(index) == 0) {
        throw new IllegalStateException("entry at address " + entry + " is not in the index");
      }
      index = (index + 1) & slotMask;
    }
    return index;
  }

  private Table getTable(long hash) {
    return directory[(int) (hash >>> Integer.SIZE) & (directory.length - 1)];
  }

  long computeHash(Encoder key) {
    return KeyHash.compute(key.getArray(), 0, key.getSize(), seed);
  }

  long computeHash(long entry) {
    return CacheEntry.computeHash(entry, seed, scratch);
  }

  private static long createSlot(long hash, long entry) {
    return (entry << (TAG_BITS - ALIGNMENT_BITS)) | (hash & TAG_MASK);
  }

  private static long getEntry(long slot) {
    return (slot >>> TAG_BITS) << ALIGNMENT_BITS;
  }

  /** Holds the keys whose directory index has {@code prefix} as its low {@code depth} bits. */
  private static final class Table {
    final long address;
    final int prefix;
    final int depth;
    int entryCount;

    Table(long address, int prefix, int depth) {
      this.address = address;
      this.prefix = prefix;
      this.depth = depth;
    }

    long getSlot(int index) {
      return NativeMemory.getLong(address + (long) index * Long.BYTES);
    }

    void setSlot(int index, long slot) {
      NativeMemory.setLong(address + (long) index * Long.BYTES, slot);
    }
  }
}
