package dev.ebb.worker.migration;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Lets tasks arrive on a new JVM only as fast as it is compiled. Its first tasks cost several times
 * their later load, and a full core would leave the compiler no time to change that.
 */
final class ArrivalGate {
  /** Leaves the compiler about half of the core. */
  private static final double MAX_LOAD = 0.55;

  /** Code that is interpreted, or that counts branches for the compiler, is this much slower. */
  private static final int COLD_COST_FACTOR = 5;

  /** How long after its first task a JVM counts as new. */
  private static final long WARM_UP_NANOS = Duration.ofSeconds(45).toNanos();

  /** A busier source does not wait, since its own backlog would cost more than the target's. */
  static final double MAX_WAITING_SOURCE_LOAD = 0.75;

  static final Duration MAX_WAIT = Duration.ofSeconds(18);

  private record Arrival(LoadShares source, long deadlineNanos, Runnable action) {}

  private final EventLoop loop;
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
  private @Nullable Long firstTaskNanos;
  private double load;

  // An admitted task has yet to arrive, so the next measurement covers it only in part.
  private double unmeasuredLoad;
  private double olderUnmeasuredLoad;

  ArrivalGate(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code action} once the task fits, or would be better off here than on its source. */
  void whenAdmitted(LoadShares source, Runnable action) {
    arrivals.add(new Arrival(source, loop.getNanoTime() + MAX_WAIT.toNanos(), action));
    admitArrivals();
  }

  /** Takes note that the worker runs tasks, however it got them. */
  void markInUse() {
    firstTaskNanos = firstTaskNanos == null ? loop.getNanoTime() : firstTaskNanos;
  }

  void setWorkerLoad(double measuredLoad) {
    load = measuredLoad;
    olderUnmeasuredLoad = unmeasuredLoad;
    unmeasuredLoad = 0;
    admitArrivals();
  }

  private void admitArrivals() {
    long nowNanos = loop.getNanoTime();
    while (!arrivals.isEmpty() && isAdmissible(arrivals.getFirst(), nowNanos)) {
      Arrival arrival = arrivals.removeFirst();
      markInUse();
      unmeasuredLoad += COLD_COST_FACTOR * arrival.source.taskLoad();
      arrival.action.run();
    }
  }

  private boolean isAdmissible(Arrival arrival, long nowNanos) {
    return firstTaskNanos == null
        || nowNanos - firstTaskNanos > WARM_UP_NANOS
        || nowNanos - arrival.deadlineNanos >= 0
        || load + olderUnmeasuredLoad + unmeasuredLoad + arrival.source.taskLoad()
            <= Math.max(MAX_LOAD, arrival.source.workerLoad() - arrival.source.taskLoad());
  }
}
