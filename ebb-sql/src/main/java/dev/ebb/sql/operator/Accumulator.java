package dev.ebb.sql.operator;

import dev.ebb.api.KeyedContext;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.ValueException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one aggregate call. Most of it is in some <em>slots</em> of its group's state, which
 * is one row for all calls. The slots start as NULL.
 */
interface Accumulator {
  List<SqlType> listSlotTypes();

  /** Adds {@code value} if {@code weight} is 1, and retracts it if that is -1. */
  void addValue(Object value, int weight, @Nullable Object[] slots, KeyedContext<?, ?> context);

  /** Throws a {@link ValueException} if the result is out of range. */
  @Nullable Object getResult(@Nullable Object[] slots);

  static long getLong(@Nullable Object[] slots, int index) {
    return slots[index] instanceof Long value ? value : 0;
  }
}
