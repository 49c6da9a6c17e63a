package dev.ebb.state.cache;

/** One allocation, filled from its start with the entries of one task. */
final class Page {
  final TaskCache owner;
  final long address;
  final int capacity;

  /** The address after the last entry. A freed page has no entries. */
  long end;

  /** Whether the page is reserved for small entries. */
  boolean holdsSmallEntries;

  int skippedSweepCount;

  Page(TaskCache owner, long address, int capacity) {
    this.owner = owner;
    this.address = address;
    this.capacity = capacity;
    end = address;
  }

  boolean hasCapacity(int size) {
    return end + size <= address + capacity;
  }

  long allocateEntry(int size) {
    end += size;
    return end - size;
  }
}
