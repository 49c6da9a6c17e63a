package dev.ebb.planner.model;

import dev.ebb.cluster.NodeId;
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
 */
public record Machine(
    @Nullable NodeId node,
    double speed,
    double coreSpeed,
    double residualLoad,
    long diskBytes,
    boolean isReleasable) {
  /** Returns what to expect of a new worker: the median of {@code machines}. */
  public static Machine createTypical(List<Machine> machines) {
    return new Machine(
        null,
        Numerics.computeMedian(machines.stream().mapToDouble(Machine::speed)),
        Numerics.computeMedian(machines.stream().mapToDouble(Machine::coreSpeed)),
        Numerics.computeMedian(machines.stream().mapToDouble(Machine::residualLoad)),
        (long) Numerics.computeMedian(machines.stream().mapToDouble(Machine::diskBytes)),
        true);
  }
}
