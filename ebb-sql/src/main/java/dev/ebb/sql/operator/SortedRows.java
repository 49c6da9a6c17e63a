package dev.ebb.sql.operator;

import static java.util.Objects.requireNonNull;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.RowCodec;
import dev.ebb.sql.value.RowOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of a sorted multiset of rows for each key, whose operations have logarithmic cost. */
final class SortedRows {
  private final RowOrder order;
  private final int columnCount;

  /** The rows that share a prefix, in order. Each is followed by its count. */
  private final SortedMapState.Descriptor<Bytes, List<@Nullable Object[]>> descriptor;

  /** Only equal rows may tie in {@code order}. */
  SortedRows(String name, List<SqlType> types, RowOrder order) {
    this.order = order;
    columnCount = types.size();
    var entryTypes = new ArrayList<>(types);
    entryTypes.add(SqlType.BIGINT);
    descriptor =
        new SortedMapState.Descriptor<>(
            name, Codecs.BYTES, Codecs.ofList(RowCodec.ofTypes(entryTypes)));
  }

  void addRow(@Nullable Object[] row, KeyedContext<?, ?> context) {
    addCopies(row, 1, context);
  }

  void removeRow(@Nullable Object[] row, KeyedContext<?, ?> context) {
    addCopies(row, -1, context);
  }

  @Nullable Object @Nullable [] findFirst(KeyedContext<?, ?> context) {
    SortedMapState<Bytes, List<@Nullable Object[]>> state = context.getState(descriptor);
    Bytes prefix = state.getFirstKey();
    return prefix == null
        ? null
        : Arrays.copyOf(requireNonNull(state.get(prefix)).getFirst(), columnCount);
  }

  @Nullable Object @Nullable [] removeFirst(KeyedContext<?, ?> context) {
    var first = findFirst(context);
    if (first != null) {
      removeRow(first, context);
    }
    return first;
  }

  private void addCopies(@Nullable Object[] row, long copyCount, KeyedContext<?, ?> context) {
    SortedMapState<Bytes, List<@Nullable Object[]>> state = context.getState(descriptor);
    Bytes prefix = order.encodePrefix(row);
    List<@Nullable Object[]> stored = state.get(prefix);
    var entries = new ArrayList<@Nullable Object[]>(stored == null ? List.of() : stored);
    int index = Collections.binarySearch(entries, row, order);
    long oldCount = index < 0 ? 0 : (Long) requireNonNull(entries.remove(index)[columnCount]);
    if (Counts.addToCount(oldCount, copyCount) > 0) {
      @Nullable Object[] entry = Arrays.copyOf(row, columnCount + 1);
      entry[columnCount] = oldCount + copyCount;
      entries.add(index < 0 ? -index - 1 : index, entry);
    }
    if (entries.isEmpty()) {
      state.remove(prefix);
    } else {
      state.put(prefix, entries);
    }
  }
}
