package dev.ebb.sql.operator;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.sql.value.RowCodec;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of at most one row for each key. */
final class RowSlot {
  private final ValueState.Descriptor<List<@Nullable Object[]>> descriptor;

  RowSlot(String name, RowCodec codec) {
    descriptor = new ValueState.Descriptor<>(name, Codecs.ofList(codec), List.of());
  }

  @Nullable Object @Nullable [] findRow(KeyedContext<?, ?> context) {
    List<@Nullable Object[]> rows = context.getState(descriptor).get();
    return rows.isEmpty() ? null : rows.getFirst();
  }

  void setRow(@Nullable Object @Nullable [] row, KeyedContext<?, ?> context) {
    if (row == null) {
      context.getState(descriptor).clear();
    } else {
      context.getState(descriptor).set(Collections.singletonList(row));
    }
  }
}
