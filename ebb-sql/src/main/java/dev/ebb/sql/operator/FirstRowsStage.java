package dev.ebb.sql.operator;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.value.RowChange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Passes the rows of each partition that arrive first. It keeps only their count. */
public final class FirstRowsStage implements KeyedProcessFunction<RowKey, RowChange, RowChange> {
  private static final ValueState.Descriptor<Long> COUNT =
      new ValueState.Descriptor<>("count", Codecs.LONG, 0L);

  private final Relation.Rank rank;

  public FirstRowsStage(Relation.Rank rank) {
    this.rank = rank;
  }

  @Override
  public void process(RowChange change, KeyedContext<RowKey, RowChange> context) {
    ValueState<Long> count = context.getState(COUNT);
    long number = count.get() + 1;
    if (number > rank.limit()) {
      return;
    }
    count.set(number);
    @Nullable Object[] row = change.getAnyRow();
    if (rank.hasNumber()) {
      row = Arrays.copyOf(row, row.length + 1);
      row[row.length - 1] = number;
    }
    context.emit(new RowChange(null, row));
  }
}
