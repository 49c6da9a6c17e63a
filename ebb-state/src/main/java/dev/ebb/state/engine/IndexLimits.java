package dev.ebb.state.engine;

import dev.ebb.cluster.control.StateFootprint;

/**
 * The budgets of an {@link IndexCache}.
 *
 * @param maxPageBytes the heap for index pages
 * @param maxFilterBytes the part of the state cache for filters
 */
record IndexLimits(int blocksPerPage, long maxPageBytes, long maxFilterBytes) {
  private static final int BLOCKS_PER_PAGE = 1024;
  private static final long MAX_PAGE_BYTES = 192 << 20;

  static IndexLimits createDefault(long cacheBytes) {
    return new IndexLimits(
        BLOCKS_PER_PAGE, MAX_PAGE_BYTES, StateFootprint.getIndexBudgetBytes(cacheBytes));
  }
}
