package dev.ebb.sql.operator;

import dev.ebb.api.state.MapState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Counts of the copies of rows. */
final class Counts {
  private Counts() {}

  /** Returns the sum. A negative one means that state was lost, after which results are wrong. */
  static long addToCount(long count, long weight) {
    if (count + weight < 0) {
      throw new IllegalStateException("a row is retracted that this stage does not have");
    }
    return count + weight;
  }

  /** Adds {@code weight} to the count of {@code row}, and returns its previous count. */
  static long addToEntry(
      MapState<@Nullable Object[], Long> counts, @Nullable Object[] row, long weight) {
    long oldCount = Objects.requireNonNullElse(counts.get(row), 0L);
    if (addToCount(oldCount, weight) == 0) {
      counts.remove(row);
    } else {
      counts.put(row, oldCount + weight);
    }
    return oldCount;
  }
}
