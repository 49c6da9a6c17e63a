package dev.ebb.sql.operator;

import static java.util.Objects.requireNonNull;

import dev.ebb.api.KeyedContext;
import dev.ebb.sql.plan.AggregateFunction;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.SortKey;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.RowOrder;
import dev.ebb.sql.value.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code MIN} and {@code MAX}. The slot has the result. */
final class ExtremeAccumulator implements Accumulator {
  private final SqlType type;
  private final int slot;
  private final boolean isMaximum;

  /** The other values, from the best one on. Null if none is ever retracted. */
  private final @Nullable SortedRows successors;

  ExtremeAccumulator(Relation.Aggregate.Call call, String name, int slot, boolean isAppendOnly) {
    type = call.type();
    this.slot = slot;
    isMaximum = call.function() == AggregateFunction.MAX;
    var order = new RowOrder(List.of(new SortKey(0, isMaximum, /* hasNullsFirst= */ true)));
    successors = isAppendOnly ? null : new SortedRows(name, List.of(type), order);
  }

  @Override
  public List<SqlType> listSlotTypes() {
    return List.of(type);
  }

  @Override
  public void addValue(
      Object value, int weight, @Nullable Object[] slots, KeyedContext<?, ?> context) {
    Object extreme = slots[slot];
    if (weight < 0) {
      if (value.equals(extreme)) {
        var successor = requireNonNull(successors).removeFirst(context);
        slots[slot] = successor == null ? null : successor[0];
      } else {
        requireNonNull(successors).removeRow(new Object[] {value}, context);
      }
      return;
    }
    boolean isBetter = extreme == null || (Values.compareValues(value, extreme) > 0) == isMaximum;
    if (isBetter) {
      slots[slot] = value;
    }
    if (successors != null && extreme != null) {
      successors.addRow(new Object[] {isBetter ? extreme : value}, context);
    }
  }

  @Override
  public @Nullable Object getResult(@Nullable Object[] slots) {
    return slots[slot];
  }
}
