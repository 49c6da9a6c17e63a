package dev.ebb.state.cache;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one task. New entries and entries that survived a sweep fill separate pages. So do
 * the entries with links, which are hot and start at cache lines.
 */
final class PageAllocator {
  /** Small entries are kept apart, so that many hot ones share an entry of the CPU's TLB. */
  private static final int MAX_SMALL_ENTRY_BYTES = 256;

  private static final int MIN_PAGE_BYTES = 2 << 10;
  private static final int NEW_PAGES_INDEX = 0;
  private static final int SURVIVOR_PAGES_INDEX = 2;
  private static final int LINKED_PAGES_INDEX = 4;

  private final SharedCache shared;
  private final TaskCache owner;
  private final LinkedHashSet<Page> pages = new LinkedHashSet<>();

  /** Pairs of a page for small entries and one for the others. */
  private final @Nullable Page[] openPages = new Page[6];

  private long allocatedBytes;

  PageAllocator(SharedCache shared, TaskCache owner) {
    this.shared = shared;
    this.owner = owner;
  }

  /** Returns room for a new entry. A large one gets a page of exactly its size. */
  long allocateEntry(int size, boolean hasLinks) {
    shared.recordGrowth(size);
    return size > shared.pageBytes / 4
        ? allocatePage(size).allocateEntry(size)
        : allocateInOpenPage(hasLinks ? LINKED_PAGES_INDEX : NEW_PAGES_INDEX, size);
  }

  long allocateSurvivor(int size, boolean hasLinks) {
    return allocateInOpenPage(hasLinks ? LINKED_PAGES_INDEX : SURVIVOR_PAGES_INDEX, size);
  }

  /** Stops adding entries to {@code page}. */
  void seal(Page page) {
    Collections.replaceAll(Arrays.asList(openPages), page, null);
  }

  void free(Page page) {
    seal(page);
    pages.remove(page);
    allocatedBytes -= page.capacity;
    shared.freePage(page);
  }

  /** Returns a copy of the pages, oldest first. */
  List<Page> listPages() {
    return new ArrayList<>(pages);
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  private long allocateInOpenPage(int pairIndex, int size) {
    int index = size <= MAX_SMALL_ENTRY_BYTES ? pairIndex : pairIndex + 1;
    Page page = openPages[index];
    if (page == null || !page.hasCapacity(size)) {
      // A worker may have thousands of small tasks, so pages grow with their task.
      long targetBytes = Math.max(Math.max(allocatedBytes, MIN_PAGE_BYTES), 4L * size);
      page = allocatePage((int) Math.min(Long.highestOneBit(targetBytes), shared.pageBytes));
      openPages[index] = page;
      if (size <= MAX_SMALL_ENTRY_BYTES) {
        shared.markSmallEntryPage(page);
      }
    }
    return page.allocateEntry(size);
  }

  private Page allocatePage(int capacity) {
    Page page = shared.allocatePage(owner, capacity);
    pages.add(page);
    allocatedBytes += capacity;
    return page;
  }
}
