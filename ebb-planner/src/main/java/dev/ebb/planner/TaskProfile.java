package dev.ebb.planner;

import dev.ebb.cluster.TaskId;
import java.util.Comparator;

/**
 * The resources that a task needs.
 *
 * @param share the task's fraction of its chain's records
 */
record TaskProfile(TaskId id, double share, long stateBytes, long cachedBytes) {
  /** The fixed cost of a migration, expressed in bytes. */
  private static final long MIGRATION_OVERHEAD_BYTES = 16 << 20;

  static final Comparator<TaskProfile> DESCENDING_SHARE =
      Comparator.comparingDouble(TaskProfile::share).reversed().thenComparing(TaskProfile::id);

  int getChain() {
    return id.chain();
  }

  long getMigrationBytes() {
    return stateBytes + MIGRATION_OVERHEAD_BYTES;
  }
}
