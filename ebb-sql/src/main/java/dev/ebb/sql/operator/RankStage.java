package dev.ebb.sql.operator;

import static java.util.Objects.requireNonNull;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.RowChange;
import dev.ebb.sql.value.RowCodec;
import dev.ebb.sql.value.RowOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Maintains the first rows of each partition. A change costs time in proportion to their count. */
public final class RankStage implements KeyedProcessFunction<RowKey, RowChange, RowChange> {
  private final Relation.Rank rank;
  private final RowOrder order;
  private final ValueState.Descriptor<List<@Nullable Object[]>> topState;

  /** The rows beyond the limit. Null if none is ever retracted. */
  private final @Nullable SortedRows successors;

  public RankStage(Relation.Rank rank) {
    this.rank = rank;
    List<SqlType> types = Column.listTypes(rank.input().listColumns());
    order =
        rank.tieBreaker() == Relation.Rank.TieBreaker.ALL_COLUMNS
            ? RowOrder.createTotal(rank.sortKeys(), types.size())
            : new RowOrder(rank.sortKeys());
    topState =
        new ValueState.Descriptor<>("top", Codecs.ofList(RowCodec.ofTypes(types)), List.of());
    successors = rank.input().isAppendOnly() ? null : new SortedRows("successors", types, order);
  }

  @Override
  public void process(RowChange change, KeyedContext<RowKey, RowChange> context) {
    ValueState<List<@Nullable Object[]>> state = context.getState(topState);
    List<@Nullable Object[]> oldTop = state.get();
    var newTop = new ArrayList<>(oldTop);
    if (change.after() != null) {
      addRow(change.after(), newTop, context);
    }
    if (change.before() != null) {
      removeRow(change.before(), newTop, context);
    }
    int firstIndex = 0;
    while (firstIndex < Math.min(oldTop.size(), newTop.size())
        && Arrays.deepEquals(oldTop.get(firstIndex), newTop.get(firstIndex))) {
      firstIndex++;
    }
    if (firstIndex == Math.max(oldTop.size(), newTop.size())) {
      return;
    }
    if (newTop.isEmpty()) {
      state.clear();
    } else {
      state.set(newTop);
    }
    if (rank.hasNumber()) {
      for (int index = firstIndex; index < Math.max(oldTop.size(), newTop.size()); index++) {
        RowChange.emitChange(findNumbered(oldTop, index), findNumbered(newTop, index), context);
      }
    } else {
      RowChange.emitChange(findMissing(oldTop, newTop), findMissing(newTop, oldTop), context);
    }
  }

  private void addRow(
      @Nullable Object[] row, List<@Nullable Object[]> top, KeyedContext<?, ?> context) {
    boolean precedesTies = rank.tieBreaker() == Relation.Rank.TieBreaker.LAST_ARRIVAL;
    int index = top.size();
    while (index > 0 && order.compare(row, top.get(index - 1)) < (precedesTies ? 1 : 0)) {
      index--;
    }
    top.add(index, row);
    if (top.size() > rank.limit()) {
      @Nullable Object[] evicted = top.removeLast();
      if (successors != null) {
        successors.addRow(evicted, context);
      }
    }
  }

  private void removeRow(
      @Nullable Object[] row, List<@Nullable Object[]> top, KeyedContext<?, ?> context) {
    int index = Collections.binarySearch(top, row, order);
    if (index < 0) {
      requireNonNull(successors).removeRow(row, context);
      return;
    }
    top.remove(index);
    var successor = requireNonNull(successors).removeFirst(context);
    if (successor != null) {
      top.add(successor);
    }
  }

  private static @Nullable Object @Nullable [] findNumbered(
      List<@Nullable Object[]> top, int index) {
    if (index >= top.size()) {
      return null;
    }
    @Nullable Object[] row = Arrays.copyOf(top.get(index), top.get(index).length + 1);
    row[row.length - 1] = index + 1L;
    return row;
  }

  /** Returns the row that {@code others} lacks. One change moves at most one in each direction. */
  private static @Nullable Object @Nullable [] findMissing(
      List<@Nullable Object[]> rows, List<@Nullable Object[]> others) {
    var counts = new HashMap<RowKey, Integer>();
    others.forEach(row -> counts.merge(new RowKey(row), 1, Integer::sum));
    for (@Nullable Object[] row : rows) {
      if (counts.merge(new RowKey(row), -1, Integer::sum) < 0) {
        return row;
      }
    }
    return null;
  }
}
