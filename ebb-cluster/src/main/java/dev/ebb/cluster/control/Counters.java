package dev.ebb.cluster.control;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sums of a pipeline's counters. It ignores new names once it has {@link #MAX_COUNTER_COUNT}. */
public final class Counters {
  private static final int MAX_COUNTER_COUNT = 1000;

  /** The value of the counter {@code name} of a stage. */
  public record Count(String stage, String name, long value) {}

  private record Key(String stage, String name) {}

  private final Map<Key, Long> values = new LinkedHashMap<>();

  public void addCount(Count count) {
    var key = new Key(count.stage, count.name);
    if (values.size() < MAX_COUNTER_COUNT || values.containsKey(key)) {
      values.merge(key, count.value, Long::sum);
    }
  }

  public List<Count> listCounts() {
    return values.entrySet().stream()
        .map(entry -> new Count(entry.getKey().stage, entry.getKey().name, entry.getValue()))
        .toList();
  }

  public List<Count> takeCounts() {
    List<Count> counts = listCounts();
    values.clear();
    return counts;
  }
}
