package dev.ebb.sql.operator;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.RowCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes on only the first copy of a value, and the retraction of its last one. */
final class DistinctAccumulator implements Accumulator {
  private final Accumulator target;
  private final boolean isAppendOnly;
  private final MapState.Descriptor<@Nullable Object[], Long> counts;

  DistinctAccumulator(Accumulator target, String name, SqlType valueType, boolean isAppendOnly) {
    this.target = target;
    this.isAppendOnly = isAppendOnly;
    counts =
        new MapState.Descriptor<>(
            name, Codecs.declareCanonical(RowCodec.ofTypes(List.of(valueType))), Codecs.LONG);
  }

  @Override
  public List<SqlType> listSlotTypes() {
    return target.listSlotTypes();
  }

  @Override
  public void addValue(
      Object value, int weight, @Nullable Object[] slots, KeyedContext<?, ?> context) {
    MapState<@Nullable Object[], Long> state = context.getState(counts);
    @Nullable Object[] row = {value};
    if (isAppendOnly && state.get(row) != null) {
      return;
    }
    long oldCount = Counts.addToEntry(state, row, weight);
    if (oldCount == 0 || oldCount + weight == 0) {
      target.addValue(value, weight, slots, context);
    }
  }

  @Override
  public @Nullable Object getResult(@Nullable Object[] slots) {
    return target.getResult(slots);
  }
}
