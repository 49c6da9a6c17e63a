package dev.ebb.runtime.operator;

import dev.ebb.cluster.control.Counters;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** What one stage has added to its counters in the current block. */
final class StageCounters {
  private static final int MAX_NAME_LENGTH = 100;

  private static final class Count {
    long value;
    long lastCallNumber = -1;
    long valueBeforeCall;
  }

  private final Map<String, Count> countsByName = new HashMap<>();

  void incrementCounter(String name, long amount, long callNumber) {
    if (amount < 0 || name.length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "a counter needs a name of up to %d characters and an amount from 0, but has '%s' and %d"
              .formatted(MAX_NAME_LENGTH, name, amount));
    }
    Count count = countsByName.computeIfAbsent(name, _ -> new Count());
    if (count.lastCallNumber != callNumber) {
      count.lastCallNumber = callNumber;
      count.valueBeforeCall = count.value;
    }
    count.value += amount;
  }

  void undoCall(long callNumber) {
    for (Count count : countsByName.values()) {
      if (count.lastCallNumber == callNumber) {
        count.value = count.valueBeforeCall;
      }
    }
  }

  void collectCounts(String stageName, Consumer<Counters.Count> target) {
    countsByName.forEach(
        (name, count) -> target.accept(new Counters.Count(stageName, name, count.value)));
  }
}
