package dev.ebb.state.cache;

/**
 * Links from one entry of a task to another, which spare a read the search of the index. A link is
 * an address and an offset, followed by the generation of the address's region.
 *
 * <p>Freeing a page advances the generation of its regions, which invalidates all links into it
 * without visiting them. Regions share generations, so a few other links are lost too.
 */
final class EntryLinks {
  private static final int GENERATION_COUNT = 1024;
  private static final int ADDRESS_SHIFT = 16;
  private static final int OFFSET_UNIT_BYTES = 8;
  private static final int MAX_OFFSET_UNITS = (1 << ADDRESS_SHIFT) - 1;

  private final Prefetcher prefetcher;
  private final int[] generations = new int[GENERATION_COUNT];

  EntryLinks(Prefetcher prefetcher) {
    this.prefetcher = prefetcher;
  }

  /** Returns the address of an entry, which may be dead, or {@link CacheEntry#NONE}. */
  long getTarget(long owner, int link) {
    long address = CacheEntry.getLinkAddress(owner, link);
    long target = NativeMemory.getLong(address) >>> ADDRESS_SHIFT;
    return NativeMemory.getInt(address + Long.BYTES) == generations[getRegion(target)]
        ? target
        : CacheEntry.NONE;
  }

  void setTarget(long owner, int link, long target, int valueOffset) {
    long address = CacheEntry.getLinkAddress(owner, link);
    long offset = target == CacheEntry.NONE ? 0 : CacheEntry.locateValue(target, valueOffset);
    NativeMemory.setLong(
        address,
        (target << ADDRESS_SHIFT) | Math.min(offset / OFFSET_UNIT_BYTES, MAX_OFFSET_UNITS));
    NativeMemory.setInt(address + Long.BYTES, generations[getRegion(target)]);
  }

  /** Loads the targets of the first {@code count} of {@code owners} into the CPU's cache. */
  void loadTargets(long[] owners, int count, int link) {
    for (int position = 0; position < count; position++) {
      long owner = owners[position];
      long target =
          owner == CacheEntry.NONE || CacheEntry.getLinkCount(owner) <= link
              ? CacheEntry.NONE
              : getTarget(owner, link);
      if (target != CacheEntry.NONE) {
        long units =
            NativeMemory.getLong(CacheEntry.getLinkAddress(owner, link)) & MAX_OFFSET_UNITS;
        prefetcher.addRange(target, target + units * OFFSET_UNIT_BYTES);
      }
    }
    prefetcher.loadRanges();
  }

  void invalidatePage(Page page) {
    // A page with more than one entry is no larger than a region.
    generations[getRegion(page.address)]++;
    generations[getRegion(page.address + SharedCache.MAX_PAGE_BYTES)]++;
  }

  private static int getRegion(long address) {
    return (int) Long.divideUnsigned(address, SharedCache.MAX_PAGE_BYTES) & (GENERATION_COUNT - 1);
  }
}
