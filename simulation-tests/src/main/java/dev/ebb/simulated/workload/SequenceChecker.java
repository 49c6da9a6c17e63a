package dev.ebb.simulated.workload;

import static dev.ebb.simulated.cluster.Checks.require;

import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Checks that the expected events of each key arrive once, and in order. */
final class SequenceChecker {
  private final Predicate<Event> isExpected;
  private final int[] nextSequences = new int[Event.KEY_COUNT];

  /** Creates a checker that expects the events whose key and sequence match {@code isExpected}. */
  SequenceChecker(Predicate<Event> isExpected) {
    this.isExpected = isExpected;
  }

  void verifyNext(Event event) {
    int expected = findNextSequence(event.key());
    require(event.sequence() == expected, "expected sequence %d, but got %s", expected, event);
    nextSequences[event.key()] = expected + 1;
  }

  boolean isComplete(int[] sentCounts) {
    return IntStream.range(0, sentCounts.length)
        .allMatch(key -> findNextSequence(key) >= sentCounts[key]);
  }

  private int findNextSequence(int key) {
    int sequence = nextSequences[key];
    while (!isExpected.test(new Event(key, sequence, 0, 0))) {
      sequence++;
    }
    return sequence;
  }
}
