package dev.ebb.simulation;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** The virtual clock, the pending events, and the seeded source of every random choice. */
final class Scheduler {
  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  /** Reading the clock takes time, so that a loop that runs for a time slice ends. */
  private static final long DEFAULT_CLOCK_READ_NANOS = 1_000;

  private static final CompletableFuture<?> NO_BLOCKER = CompletableFuture.completedFuture(true);

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private long nowNanos;
  private long nextSequence;
  private long clockReadNanos = DEFAULT_CLOCK_READ_NANOS;
  private long traceHash;
  private String runningHost = "";
  private CompletableFuture<?> workBlocker = NO_BLOCKER;

  Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  SplittableRandom getRandom() {
    return random;
  }

  long getNowNanos() {
    return nowNanos;
  }

  long getClockReadNanos() {
    return clockReadNanos;
  }

  void setClockReadNanos(long nanos) {
    clockReadNanos = nanos;
  }

  long getTraceHash() {
    return traceHash;
  }

  void addToTrace(long value) {
    traceHash = Long.rotateLeft((traceHash ^ value) * 0x9E3779B97F4A7C15L, 31);
  }

  String getRunningHost() {
    return runningHost;
  }

  void setRunningHost(String host) {
    runningHost = host;
  }

  /** Withholds the outcome of the offloaded work that is running until {@code blocker} is done. */
  void blockWork(CompletableFuture<?> blocker) {
    workBlocker = blocker;
  }

  /** Returns and clears the argument of {@link #blockWork}, or else returns a completed future. */
  CompletableFuture<?> takeWorkBlocker() {
    CompletableFuture<?> blocker = workBlocker;
    workBlocker = NO_BLOCKER;
    return blocker;
  }

  /** Moves the clock forward within the running event, and returns the new time. */
  long advanceClock(long nanos) {
    nowNanos += nanos;
    return nowNanos;
  }

  /** Schedules {@code action}. Events with equal times run in the order of scheduling. */
  void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, nextSequence++, action));
  }

  /** Draws a delay that is usually within twice {@code minNanos}, and sometimes twenty times it. */
  long drawDelay(long minNanos) {
    return random.nextLong(minNanos, minNanos * (random.nextInt(50) == 0 ? 20 : 2));
  }

  /** Draws a delay below {@code maxNanos}, or returns zero without a draw if that is zero. */
  long drawUpTo(long maxNanos) {
    return maxNanos == 0 ? 0 : random.nextLong(maxNanos);
  }

  /**
   * Runs the next event that is due by {@code deadlineNanos}. If there is none, moves the clock to
   * the deadline and returns false.
   */
  boolean runNext(long deadlineNanos) {
    Event event = events.peek();
    if (event == null || event.timeNanos() > deadlineNanos) {
      nowNanos = Math.max(nowNanos, deadlineNanos);
      return false;
    }
    events.remove();
    nowNanos = Math.max(nowNanos, event.timeNanos());
    addToTrace(nowNanos);
    event.action().run();
    return true;
  }
}
