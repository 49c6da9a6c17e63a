package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sums the weights of the arrivals that are in progress or not yet absorbed. A task has at most one
 * in progress. {@link ArrivalLimits} chooses the weights and the capacities.
 */
final class ArrivalLedger {
  /** Sums of weights differ by less only through rounding. */
  private static final double EPSILON = 1e-6;

  /** What a sum covers, of one worker or of the cluster. */
  enum Kind {
    INBOUND_MOVES,
    INBOUND_SEEDS,
    OUTBOUND_MOVES,
    OUTBOUND_SEEDS,
    CLUSTER_HANDOVERS,
    CLUSTER_SEEDS
  }

  /**
   * How long an arrival counts after its end. An earlier report hardly shows its effect, and a
   * target can stay busy for other reasons.
   */
  enum Absorption {
    NONE(0, 0),
    WARM(300, 3000),
    /** The target compiles code. */
    COLD(1000, 10_000);

    final long minNanos;
    final long maxNanos;

    Absorption(long minMs, long maxMs) {
      minNanos = Duration.ofMillis(minMs).toNanos();
      maxNanos = Duration.ofMillis(maxMs).toNanos();
    }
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
      Incarnation target,
      boolean isMove,
      List<Claim> claims,
      Absorption absorption,
      Duration timeout) {}

  private record Counter(Kind kind, @Nullable Incarnation worker) {}

  /** {@code nanos} is the time of the arrival's start, or else of its end. */
  private record Entry(Arrival arrival, long nanos) {}

  private final EventLoop loop;
  private final Map<Counter, Double> weights = new HashMap<>();
  private final Map<TaskId, Entry> started = new HashMap<>();
  private final Map<Incarnation, List<Entry>> endedByTarget = new HashMap<>();

  ArrivalLedger(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether all claims fit. The arrival then replaces the task's earlier one. */
  boolean tryStartArrival(TaskId task, Arrival arrival) {
    for (Claim claim : arrival.claims) {
      if (weights.getOrDefault(claim.getCounter(), 0.0) + claim.weight > claim.capacity + EPSILON) {
        return false;
      }
    }
    addWeights(arrival, 1);
    Entry replaced = started.put(task, new Entry(arrival, loop.getNanoTime()));
    if (replaced != null) {
      addWeights(replaced.arrival, -1);
    }
    return true;
  }

  /** Returns whether the move, or else the seed, of {@code task} to {@code target} counts. */
  boolean hasArrival(TaskId task, Incarnation target, boolean isMove) {
    Entry entry = started.get(task);
    return entry != null && entry.arrival.isMove == isMove && entry.arrival.target.equals(target);
  }

  boolean hasWeight(Kind kind, Incarnation worker) {
    return weights.containsKey(new Counter(kind, worker));
  }

  /** Starts the absorption of the arrival that {@link #hasArrival} finds, if any. */
  void endArrival(TaskId task, Incarnation target, boolean isMove) {
    Entry entry = hasArrival(task, target, isMove) ? started.remove(task) : null;
    if (entry != null && entry.arrival.absorption == Absorption.NONE) {
      addWeights(entry.arrival, -1);
    } else if (entry != null) {
      addEndedEntry(new Entry(entry.arrival, loop.getNanoTime()));
    }
  }

  /** Releases the arrivals at {@code target} that ended {@code ageNanos} ago, if there are any. */
  boolean releaseArrivals(Incarnation target, ToLongFunction<Absorption> ageNanos) {
    List<Entry> ended = endedByTarget.remove(target);
    boolean hasReleased = false;
    for (Entry entry : ended == null ? List.<Entry>of() : ended) {
      if (loop.getNanoTime() - entry.nanos >= ageNanos.applyAsLong(entry.arrival.absorption)) {
        addWeights(entry.arrival, -1);
        hasReleased = true;
      } else {
        addEndedEntry(entry);
      }
    }
    return hasReleased;
  }

  void releaseOverdueArrivals() {
    for (var entries = started.values().iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (loop.getNanoTime() - entry.nanos >= entry.arrival.timeout.toNanos()) {
        addWeights(entry.arrival, -1);
        entries.remove();
      }
    }
    List.copyOf(endedByTarget.keySet())
        .forEach(target -> releaseArrivals(target, absorption -> absorption.maxNanos));
  }

  private void addEndedEntry(Entry entry) {
    endedByTarget.computeIfAbsent(entry.arrival.target, _ -> new ArrayList<>()).add(entry);
  }

  private void addWeights(Arrival arrival, int sign) {
    for (Claim claim : arrival.claims) {
      if (weights.merge(claim.getCounter(), sign * claim.weight, Double::sum) < EPSILON) {
        weights.remove(claim.getCounter());
      }
    }
  }
}
