package dev.ebb.state.cache;

/**
 * Links from one entry of a task to another, which spare a read the search of the index. A link has
 * an address and an offset, the generation of the address's region, and a tag from its user.
 *
 * <p>Freeing a page advances the generation of its regions, which invalidates all links into it
 * without visiting them. Regions share generations, so a few other links are lost too.
 */
final class EntryLinks {
  static final int LINK_BYTES = 16;

  private static final int GENERATION_OFFSET = 8;
  private static final int TAG_OFFSET = 12;
  private static final int GENERATION_COUNT = 1024;
  private static final int REGION_SHIFT = Integer.numberOfTrailingZeros(SharedCache.MAX_PAGE_BYTES);
  private static final int ADDRESS_SHIFT = 16;
  private static final int OFFSET_UNIT_SHIFT = 3;
  private static final int MAX_OFFSET_UNITS = (1 << ADDRESS_SHIFT) - 1;

  private final Prefetcher prefetcher;
  private final int[] generations = new int[GENERATION_COUNT];

  EntryLinks(Prefetcher prefetcher) {
    this.prefetcher = prefetcher;
  }

  /** Returns the address of an entry, which may be dead, or {@link CacheEntry#NONE}. */
  long getTarget(long link) {
    long target = NativeMemory.getLong(link) >>> ADDRESS_SHIFT;
    return NativeMemory.getInt(link + GENERATION_OFFSET) == generations[getRegion(target)]
        ? target
        : CacheEntry.NONE;
  }

  static int getTag(long link) {
    return NativeMemory.getInt(link + TAG_OFFSET);
  }

  void setTarget(long link, long target, int valueOffset, int tag) {
    if (target == CacheEntry.NONE) {
      NativeMemory.setLong(link, CacheEntry.NONE);
      return;
    }
    setOffset(link, target, valueOffset);
    NativeMemory.setInt(link + GENERATION_OFFSET, generations[getRegion(target)]);
    NativeMemory.setInt(link + TAG_OFFSET, tag);
  }

  /** Changes which part of its present {@code target} the link predicts. */
  static void setOffset(long link, long target, int valueOffset) {
    int units = CacheEntry.locateValue(target, valueOffset) >>> OFFSET_UNIT_SHIFT;
    NativeMemory.setLong(link, target << ADDRESS_SHIFT | Math.min(units, MAX_OFFSET_UNITS));
  }

  /** Has {@link Prefetcher#loadRanges} load what the link predicts. */
  void addPrefetch(long link) {
    long target = getTarget(link);
    if (target != CacheEntry.NONE) {
      long units = NativeMemory.getLong(link) & MAX_OFFSET_UNITS;
      prefetcher.addRange(target, target + (units << OFFSET_UNIT_SHIFT));
    }
  }

  void invalidatePage(Page page) {
    // A page with more than one entry is no larger than a region.
    generations[getRegion(page.address)]++;
    generations[getRegion(page.address + SharedCache.MAX_PAGE_BYTES)]++;
  }

  private static int getRegion(long address) {
    return (int) (address >>> REGION_SHIFT) & (GENERATION_COUNT - 1);
  }
}
