package dev.ebb.planner.synthetic;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import org.jspecify.annotations.Nullable;

/** One task of a {@link SyntheticCluster}. */
final class SyntheticTask {
  /** The indexes and hot rows of a source task of the fleet, whatever its whole state. */
  private static final long MAX_HOT_BYTES = 22_000_000;

  final TaskId id;

  /** The task's fraction of its chain's records. */
  double share;

  /** The extra execution time for cache misses after a move, relative to the usual. */
  double cacheMissFactor;

  @Nullable SyntheticWorker owner;
  @Nullable SyntheticWorker migrationTarget;
  @Nullable SyntheticWorker standby;

  /** Whether the target of the latest migration held the standby at its start. */
  boolean hadStandby;

  /** The holder's CPU time until {@link #standby} is ready. */
  double remainingSeedSeconds;

  SyntheticTask(TaskId id, double share) {
    this.id = id;
    this.share = share;
  }

  Route getRoute() {
    return new Route(id, 0, owner.getIncarnation());
  }

  long getHotBytes(Workload workload) {
    return Math.min(getStateBytes(workload), MAX_HOT_BYTES);
  }

  long getStateBytes(Workload workload) {
    Workload.Chain chain = workload.chains().get(id.chain());
    return chain.stateBytes() / chain.shardCount();
  }
}
