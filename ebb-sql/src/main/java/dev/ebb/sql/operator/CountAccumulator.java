package dev.ebb.sql.operator;

import dev.ebb.api.KeyedContext;
import dev.ebb.sql.plan.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code COUNT}. */
record CountAccumulator(int slot) implements Accumulator {
  @Override
  public List<SqlType> listSlotTypes() {
    return List.of(SqlType.BIGINT);
  }

  @Override
  public void addValue(
      Object value, int weight, @Nullable Object[] slots, KeyedContext<?, ?> context) {
    slots[slot] = Counts.addToCount(getCount(slots), weight);
  }

  @Override
  public Object getResult(@Nullable Object[] slots) {
    return getCount(slots);
  }

  long getCount(@Nullable Object[] slots) {
    return Accumulator.getLong(slots, slot);
  }
}
