package dev.ebb.cluster.control;

import dev.ebb.api.LateRecordException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sums of a pipeline's counters. */
public final class Counters {
  /** Each stage's counter for all names beyond the first {@link #MAX_COUNTER_COUNT}. */
  private static final String OVERFLOW_NAME = "(other)";

  private static final int MAX_COUNTER_COUNT = 1000;

  /** The value of the counter {@code name} of a stage. */
  public record Count(String stage, String name, long value) {}

  /** Identifies a counter. */
  public record Key(String stage, String name) {
    public static Key of(Count count) {
      return new Key(count.stage, count.name);
    }

    public Count withValue(long value) {
      return new Count(stage, name, value);
    }
  }

  private final Map<Key, Long> values = new LinkedHashMap<>();

  /** Returns the counter to which {@code key} adds, beside {@code existingKeys}. */
  public static Key limitKey(Key key, Set<Key> existingKeys) {
    return existingKeys.size() < MAX_COUNTER_COUNT
            || existingKeys.contains(key)
            || key.name.equals(LateRecordException.COUNTER_NAME)
        ? key
        : new Key(key.stage, OVERFLOW_NAME);
  }

  public void addCount(Count count) {
    values.merge(limitKey(Key.of(count), values.keySet()), count.value, Long::sum);
  }

  public List<Count> listCounts() {
    return values.entrySet().stream()
        .map(entry -> entry.getKey().withValue(entry.getValue()))
        .toList();
  }

  public List<String> describeOverflows() {
    return listCounts().stream()
        .filter(count -> count.name.equals(OVERFLOW_NAME))
        .map(
            count ->
                "the pipeline has over %d counters, so those of stage '%s' lack %d in all, which its counter '%s' has"
                    .formatted(MAX_COUNTER_COUNT, count.stage, count.value, OVERFLOW_NAME))
        .toList();
  }
}
