package dev.ebb.planner.synthetic;

import dev.ebb.cluster.TaskId;
import org.jspecify.annotations.Nullable;

/** One task of a {@link SyntheticCluster}. */
final class SyntheticTask {
  final TaskId id;

  /** The task's fraction of its chain's records. */
  double share;

  /** The extra execution time for reading files remotely after a move, relative to the usual. */
  double remoteReadFactor;

  @Nullable SyntheticWorker owner;
  @Nullable SyntheticWorker migrationTarget;
  double remainingCopySeconds;

  SyntheticTask(TaskId id, double share) {
    this.id = id;
    this.share = share;
  }

  long getStateBytes(Workload workload) {
    Workload.Chain chain = workload.chains().get(id.chain());
    return chain.stateBytes() / chain.shardCount();
  }
}
