package dev.ebb.sql.operator;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.state.ValueState;
import dev.ebb.sql.format.ErrorReporter;
import dev.ebb.sql.plan.AggregateFunction;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.RowChange;
import dev.ebb.sql.value.RowCodec;
import dev.ebb.sql.value.ValueException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Maintains the row of each group. A group whose result is out of range is reported instead. */
public final class AggregateStage implements KeyedProcessFunction<RowKey, RowChange, RowChange> {
  private static final CountAccumulator ROW_COUNT = new CountAccumulator(0);
  private static final int NO_ARGUMENT = -1;

  private final Accumulator[] accumulators;
  private final int[] argumentIndexes;
  private final ValueState.Descriptor<@Nullable Object[]> slotState;
  private final ErrorReporter errors;

  public AggregateStage(Relation.Aggregate aggregate) {
    List<Column> inputColumns = aggregate.input().listColumns();
    boolean isAppendOnly = aggregate.input().isAppendOnly();
    accumulators = new Accumulator[aggregate.calls().size()];
    argumentIndexes = new int[accumulators.length];
    var slotTypes = new ArrayList<>(ROW_COUNT.listSlotTypes());
    int argumentIndex = aggregate.keyCount();
    for (int index = 0; index < accumulators.length; index++) {
      Relation.Aggregate.Call call = aggregate.calls().get(index);
      if (call.function() == AggregateFunction.COUNT_ROWS) {
        accumulators[index] = ROW_COUNT;
        argumentIndexes[index] = NO_ARGUMENT;
        continue;
      }
      SqlType valueType = inputColumns.get(argumentIndex).type();
      accumulators[index] =
          createAccumulator(call, "values-" + index, valueType, slotTypes.size(), isAppendOnly);
      argumentIndexes[index] = argumentIndex++;
      slotTypes.addAll(accumulators[index].listSlotTypes());
    }
    slotState =
        new ValueState.Descriptor<>(
            "accumulators", RowCodec.ofTypes(slotTypes), new @Nullable Object[slotTypes.size()]);
    errors = new ErrorReporter(inputColumns.subList(0, aggregate.keyCount()));
  }

  @Override
  public void process(RowChange change, KeyedContext<RowKey, RowChange> context) {
    ValueState<@Nullable Object[]> state = context.getState(slotState);
    @Nullable Object[] slots = state.get();
    var before = findResult(slots, /* isAdded= */ false, context);
    addRow(change.after(), 1, slots, context);
    addRow(change.before(), -1, slots, context);
    RowChange.emitChange(before, findResult(slots, /* isAdded= */ true, context), context);
    if (ROW_COUNT.getCount(slots) == 0) {
      state.clear();
    } else {
      state.set(slots);
    }
  }

  private static Accumulator createAccumulator(
      Relation.Aggregate.Call call,
      String name,
      SqlType valueType,
      int firstSlot,
      boolean isAppendOnly) {
    Accumulator accumulator =
        switch (call.function()) {
          case COUNT_ROWS, COUNT -> new CountAccumulator(firstSlot);
          case SUM, AVG -> SumAccumulator.create(call, valueType, firstSlot);
          case MIN, MAX -> new ExtremeAccumulator(call, name, firstSlot, isAppendOnly);
        };
    return call.isDistinct() && !(accumulator instanceof ExtremeAccumulator)
        ? new DistinctAccumulator(accumulator, name, valueType, isAppendOnly)
        : accumulator;
  }

  private void addRow(
      @Nullable Object @Nullable [] row,
      int weight,
      @Nullable Object[] slots,
      KeyedContext<RowKey, RowChange> context) {
    if (row == null) {
      return;
    }
    ROW_COUNT.addValue(row, weight, slots, context);
    for (int index = 0; index < accumulators.length; index++) {
      Object value = argumentIndexes[index] == NO_ARGUMENT ? null : row[argumentIndexes[index]];
      if (value != null) {
        accumulators[index].addValue(value, weight, slots, context);
      }
    }
  }

  private @Nullable Object @Nullable [] findResult(
      @Nullable Object[] slots, boolean isAdded, KeyedContext<RowKey, RowChange> context) {
    if (ROW_COUNT.getCount(slots) == 0) {
      return null;
    }
    @Nullable Object[] key = context.getKey().values();
    @Nullable Object[] row = Arrays.copyOf(key, key.length + accumulators.length);
    try {
      for (int index = 0; index < accumulators.length; index++) {
        row[key.length + index] = accumulators[index].getResult(slots);
      }
      return row;
    } catch (ValueException e) {
      errors.reportError(e, key, isAdded, context);
      return null;
    }
  }
}
