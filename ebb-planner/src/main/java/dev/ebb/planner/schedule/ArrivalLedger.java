package dev.ebb.planner.schedule;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sums the claims of the arrivals in progress, of which a task has at most one. {@link
 * ArrivalLimits} chooses their weights and capacities.
 */
final class ArrivalLedger {
  /** Sums of weights differ by less only through rounding. */
  private static final double EPSILON = 1e-6;

  /** What a sum covers, of one worker or of the cluster. */
  enum Kind {
    INBOUND_LOAD,
    INBOUND_SEEDS,
    OUTBOUND_MOVES,
    OUTBOUND_SEEDS,
    CLUSTER_MOVES,
    CLUSTER_SEEDS
  }

  /**
   * Adds {@code weight} to a sum, which must then be at most {@code capacity}.
   *
   * @param worker null for the cluster
   */
  record Claim(Kind kind, @Nullable Incarnation worker, double weight, double capacity) {
    private Counter getCounter() {
      return new Counter(kind, worker);
    }
  }

  /** A move or a seed. It stops counting after {@code timeout}, even if it has not ended. */
  record Arrival(
      Incarnation target, boolean isMove, List<Claim> claims, long startNanos, Duration timeout) {
    double sumWeights(Kind kind) {
      return claims.stream().filter(claim -> claim.kind == kind).mapToDouble(Claim::weight).sum();
    }
  }

  private record Counter(Kind kind, @Nullable Incarnation worker) {}

  private final Map<Counter, Double> weights = new HashMap<>();
  private final Map<TaskId, Arrival> arrivals = new HashMap<>();

  /** Returns whether all claims fit. The arrival then replaces the task's earlier one. */
  boolean tryStartArrival(TaskId task, Arrival arrival) {
    for (Claim claim : arrival.claims) {
      if (getWeight(claim.kind, claim.worker) + claim.weight > claim.capacity + EPSILON) {
        return false;
      }
    }
    addWeights(arrival, 1);
    Arrival replaced = arrivals.put(task, arrival);
    if (replaced != null) {
      addWeights(replaced, -1);
    }
    return true;
  }

  /** Returns whether the move, or else the seed, of {@code task} to {@code target} counts. */
  boolean hasArrival(TaskId task, Incarnation target, boolean isMove) {
    Arrival arrival = arrivals.get(task);
    return arrival != null && arrival.isMove == isMove && arrival.target.equals(target);
  }

  double getWeight(Kind kind, @Nullable Incarnation worker) {
    return weights.getOrDefault(new Counter(kind, worker), 0.0);
  }

  /** Removes and returns the arrival that {@link #hasArrival} finds, if any. */
  @Nullable Arrival endArrival(TaskId task, Incarnation target, boolean isMove) {
    Arrival arrival = hasArrival(task, target, isMove) ? arrivals.remove(task) : null;
    if (arrival != null) {
      addWeights(arrival, -1);
    }
    return arrival;
  }

  void releaseOverdueArrivals(long nowNanos) {
    for (var each = arrivals.values().iterator(); each.hasNext(); ) {
      Arrival arrival = each.next();
      if (nowNanos - arrival.startNanos >= arrival.timeout.toNanos()) {
        addWeights(arrival, -1);
        each.remove();
      }
    }
  }

  private void addWeights(Arrival arrival, int sign) {
    for (Claim claim : arrival.claims) {
      if (weights.merge(claim.getCounter(), sign * claim.weight, Double::sum) < EPSILON) {
        weights.remove(claim.getCounter());
      }
    }
  }
}
