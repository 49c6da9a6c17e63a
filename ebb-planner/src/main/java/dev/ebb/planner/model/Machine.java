package dev.ebb.planner.model;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.StateFootprint;
import dev.ebb.planner.Numerics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker offers.
 *
 * @param node null for a worker that does not exist yet
 * @param speed in cores of the cluster's average speed
 * @param coreSpeed the speed of one of its cores, which is the most that one task can use
 * @param residualLoad the load that the cost model does not explain, such as a coordinator's
 * @param capacity the disk space for live state, and the memory for its indexes
 */
public record Machine(
    @Nullable NodeId node,
    double speed,
    double coreSpeed,
    double residualLoad,
    StateFootprint capacity,
    boolean isReleasable) {
  /** Returns what to expect of a new worker: the median of {@code machines}. */
  public static Machine createTypical(List<Machine> machines) {
    return new Machine(
        null,
        Numerics.computeMedian(machines.stream().mapToDouble(Machine::speed)),
        Numerics.computeMedian(machines.stream().mapToDouble(Machine::coreSpeed)),
        Numerics.computeMedian(machines.stream().mapToDouble(Machine::residualLoad)),
        new StateFootprint(
            (long)
                Numerics.computeMedian(
                    machines.stream().mapToDouble(each -> each.capacity.liveBytes())),
            (long)
                Numerics.computeMedian(
                    machines.stream().mapToDouble(each -> each.capacity.indexBytes()))),
        true);
  }

  /** Returns the part of the disk that {@code liveBytes} of state fill. */
  public double computeDiskUse(long liveBytes) {
    return Numerics.divideOrZero((double) liveBytes, (double) capacity.liveBytes());
  }

  /** Returns the part of their memory that indexes fill. As many belong to task standbys. */
  public double computeMemoryUse(long indexBytes) {
    return Numerics.divideOrZero(2.0 * indexBytes, (double) capacity.indexBytes());
  }

  /** Returns the higher of {@link #computeDiskUse} and {@link #computeMemoryUse}. */
  public double computeStorageUse(long liveBytes, long indexBytes) {
    return Math.max(computeDiskUse(liveBytes), computeMemoryUse(indexBytes));
  }
}
