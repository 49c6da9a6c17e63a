package dev.ebb.faults.client;

import dev.ebb.faults.pipeline.EventId;
import java.util.random.RandomGenerator;

/** The keys of one producer, of which a few are far busier than the others. */
final class KeyRange {
  static final int KEY_COUNT = 2000;

  /** One for each Kafka producer, and the last for the HTTP producer. */
  static final int RANGE_COUNT = EventProducer.Mode.values().length + 1;

  private final int firstKey;
  private final RandomGenerator random;
  private final int[] lastSequences = new int[KEY_COUNT];

  KeyRange(int rangeIndex, RandomGenerator random) {
    this.random = random;
    firstKey = rangeIndex * KEY_COUNT;
  }

  int chooseKey() {
    return firstKey + (int) (KEY_COUNT * Math.pow(random.nextDouble(), 3));
  }

  EventId createEvent(int key) {
    return new EventId(key, ++lastSequences[key - firstKey]);
  }
}
