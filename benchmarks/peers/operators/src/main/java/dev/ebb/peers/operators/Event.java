package dev.ebb.peers.operators;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** One generated record. Its id is its position in the input. */
public record Event(int id, int key, long timeMs, boolean isLeft) {
  private static final long START_MS = 1_700_000_000_000L;
  private static final int KEY_COUNT = 200;

  /** Times are multiples of this, so many are equal, or exactly a bound apart. */
  static final int STEP_MS = 10;

  /**
   * Returns events that are up to {@code maxDelayMs} out of order, and of which a few keys have
   * most.
   */
  static List<Event> generateEvents(RandomGenerator random, int count, int maxDelayMs) {
    var events = new ArrayList<Event>();
    for (int id = 0; id < count; id++) {
      long timeMs = START_MS + 2L * id - random.nextInt(maxDelayMs - STEP_MS);
      int key = (int) Math.pow(KEY_COUNT, random.nextDouble());
      events.add(new Event(id, key, timeMs - timeMs % STEP_MS, random.nextBoolean()));
    }
    return events;
  }
}
