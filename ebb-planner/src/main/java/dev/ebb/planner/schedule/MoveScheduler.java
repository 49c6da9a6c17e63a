package dev.ebb.planner.schedule;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.estimate.Estimate;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Selects the moves for which their targets have room. A task that is arriving is copied and may
 * run cold code, so a worker takes further ones only while its latest report leaves room for that.
 * The leader then starts them at the pace of its arrival limits.
 */
public final class MoveScheduler {
  private MoveScheduler() {}

  /** Returns every task's worker after the next moves toward {@code intended}. */
  public static SortedMap<TaskId, NodeId> scheduleMoves(
      Estimate estimate, ClusterSnapshot snapshot, Placement intended) {
    if (intended.countBins() == 0) {
      return listOwners(intended);
    }
    Placement next = estimate.placement().copyAtRate(intended.getModel().getRate());
    boolean hasBacklog = estimate.demand() != null && estimate.demand().backlogRecords() > 0;
    var arrivingWork = new HashMap<NodeId, Double>();
    // The work that stays on each worker until its target has warmed up.
    var waitingWork = new HashMap<NodeId, Double>();
    BiConsumer<TaskProfile, NodeId> recordMove =
        (task, target) -> {
          double work = next.getModel().computeWork(task);
          arrivingWork.merge(target, work, Double::sum);
          NodeId owner = snapshot.placement().get(task.id());
          if (owner != null && estimate.isWarmingUp(target)) {
            waitingWork.merge(owner, work, Double::sum);
          }
        };
    for (TaskProfile task : next.getTasks()) {
      NodeId target = snapshot.migrations().get(task.id());
      if (target != null) {
        recordMove.accept(task, target);
      }
    }
    for (TaskProfile task : listMovingTasks(next, intended)) {
      Bin intendedBin = Objects.requireNonNull(intended.findBin(task));
      NodeId node = getNode(intendedBin);
      Bin target = Objects.requireNonNull(next.findBin(node));
      double sourceLoad = predictSourceLoad(next, task);
      double speed = target.getMachine().speed();
      double work = next.getModel().computeWork(task);
      double waiting = waitingWork.getOrDefault(node, 0.0);
      double arriving = arrivingWork.getOrDefault(node, 0.0);
      double lastingLoad = next.predictLoad(target) + (work + waiting) / speed;
      Estimate.Measurement latest = estimate.measurements().get(node);
      double loadLimit = Math.max(computeLoadLimit(intended, intendedBin), sourceLoad);
      // Some target always has no more work than intended, so every sequence of moves ends.
      boolean isSettled =
          arriving == 0
              && (latest == null || !latest.isSaturated())
              && target.getWork() + waiting <= intendedBin.getWork();
      // Outputs are late until a backlog is cleared, which even a saturated target helps to do.
      boolean canTakeMore =
          (hasBacklog && latest != null)
              ? !latest.isSaturated() || latest.slowdown() < Tuning.MAX_GROWTH
              : predictPeakLoad(latest, lastingLoad, (arriving + work) / speed)
                  <= loadLimit + 2 * Tuning.LOAD_TOLERANCE;
      if (isSettled || (lastingLoad <= loadLimit && canTakeMore)) {
        next.assignTask(task, target);
        recordMove.accept(task, node);
      }
    }
    return listOwners(next);
  }

  /** Returns the worker of each task that has one in {@code placement}. */
  public static SortedMap<TaskId, NodeId> listOwners(Placement placement) {
    var owners = new TreeMap<TaskId, NodeId>();
    for (Bin bin : placement.getBins()) {
      bin.listTasks().forEach(task -> owners.put(task.id(), getNode(bin)));
    }
    return owners;
  }

  /**
   * Returns the load of a worker while tasks arrive that raise it by {@code addedLoad} to {@code
   * lastingLoad} once warm.
   */
  private static double predictPeakLoad(
      Estimate.@Nullable Measurement latest, double lastingLoad, double addedLoad) {
    if (latest == null) {
      // It is warming up, and receives the state of all its first tasks meanwhile.
      return lastingLoad + (Tuning.COLD_SLOWDOWN - 1 + Tuning.MOVE_OVERHEAD) * addedLoad;
    }
    double slowdown =
        latest.usage().taskCount() == 0
            ? Tuning.COLD_SLOWDOWN
            : Math.clamp(latest.slowdown(), 1, Tuning.COLD_SLOWDOWN);
    return latest.load() + latest.compilerLoad() + (slowdown + Tuning.MOVE_OVERHEAD) * addedLoad;
  }

  /**
   * Returns the tasks that are not on their intended workers, from the busiest sources first, and
   * of those the ones whose standby is ready there. Sinks come next, as in a packing, since a
   * worker's first task decides its chain in the next one.
   */
  private static List<TaskProfile> listMovingTasks(Placement present, Placement intended) {
    return intended.getBins().stream()
        .flatMap(bin -> bin.listTasks().stream().filter(task -> !task.isLocatedOn(bin)))
        .sorted(
            Comparator.<TaskProfile>comparingDouble(task -> predictSourceLoad(present, task))
                .reversed()
                .thenComparing(
                    task -> !task.hasStandbyOn(Objects.requireNonNull(intended.findBin(task))))
                .thenComparing(TaskProfile::id, Comparator.reverseOrder()))
        .toList();
  }

  private static double predictSourceLoad(Placement present, TaskProfile task) {
    Bin source = present.findBin(task);
    return source == null ? Double.POSITIVE_INFINITY : present.predictLoad(source);
  }

  /**
   * Tasks arrive before others have left, so {@code bin} may exceed its intended load for a time.
   * Waiting gives a worker that will be saturated no room.
   */
  private static double computeLoadLimit(Placement intended, Bin bin) {
    double load = intended.predictLoad(bin);
    return load < 1
        ? Math.max(intended.getModel().getTargetLoad(), load) + 2 * Tuning.LOAD_TOLERANCE
        : Double.POSITIVE_INFINITY;
  }

  private static NodeId getNode(Bin bin) {
    return Objects.requireNonNull(bin.getMachine().node());
  }
}
