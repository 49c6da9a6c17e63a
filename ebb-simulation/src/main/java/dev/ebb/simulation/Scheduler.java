package dev.ebb.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** The virtual clock, the pending events, and the seeded source of every random choice. */
final class Scheduler {
  private record Event(long timeNanos, long sequence, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private final SplittableRandom random;
  private long nowNanos;
  private long nextSequence;

  Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  SplittableRandom getRandom() {
    return random;
  }

  long getNowNanos() {
    return nowNanos;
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
    event.action().run();
    return true;
  }
}
