package dev.ebb.cluster.control;

/**
 * What a task's state needs of a worker.
 *
 * @param liveBytes the size of the state without its superseded and expired entries, by a sample
 * @param indexBytes the memory for all filters of its runs, which a standby needs too. Beyond the
 *     worker's {@linkplain #getIndexBudgetBytes budget}, lookups read more blocks.
 */
public record StateFootprint(long liveBytes, long indexBytes) {
  /** Returns how much of a state cache of {@code memoryBytes} the filters may take. */
  public static long getIndexBudgetBytes(long memoryBytes) {
    return memoryBytes / 8 * 3;
  }
}
