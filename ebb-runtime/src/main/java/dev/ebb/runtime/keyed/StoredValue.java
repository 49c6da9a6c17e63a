package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.api.state.ValueState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value, in its key's {@linkplain ValueRows row} if it is small, and else in an entry of its own.
 * The column and the table are each created by their first write, so a state whose values are all
 * of one kind never looks for the other, and large values can be written without a read.
 */
final class StoredValue<V> implements ValueState<V> {
  private final TaskState state;
  private final BatchKeys keys;
  private final ValueRows rows;
  private final Codec<V> codec;
  private final Supplier<V> defaults;
  private final TaskState.Table column;
  private final TaskState.Table table;

  /** {@code prefix} is empty for a user's value, and separates the engine's values from those. */
  StoredValue(
      TaskState state,
      BatchKeys keys,
      String prefix,
      String name,
      Codec<V> codec,
      Supplier<V> defaults) {
    this.state = state;
    this.keys = keys;
    rows = keys.getRows();
    this.codec = codec;
    this.defaults = defaults;
    column = state.getTable(prefix + "column/" + name);
    table = state.getTable(prefix + "value/" + name);
  }

  @Override
  @SuppressWarnings("NullAway") // The result is null only if the codec is nullable.
  public V get() {
    int cell = findCell();
    if (cell == ValueRows.NO_CELL && !table.exists()) {
      return defaults.get();
    }
    V value = findValue(cell);
    return value != null || isSetToNull(cell) ? value : defaults.get();
  }

  /** Returns null if the value is not set. */
  @Nullable V find() {
    return findValue(findCell());
  }

  @Override
  public void set(V value) {
    int length = rows.encodeNewValue(codec, value);
    if (length <= ValueRows.MAX_VALUE_BYTES && column.open() <= ValueRows.MAX_COLUMN) {
      rows.putNewValue(keys.getRowIndex(), column.getNumber(), length);
      removeOwnEntry();
    } else {
      selectOwnEntry().putRaw(rows.takeNewValue());
      removeFromRow();
    }
  }

  @Override
  public void clear() {
    removeFromRow();
    removeOwnEntry();
  }

  boolean isSet() {
    return findCell() != ValueRows.NO_CELL || (table.exists() && selectOwnEntry().getRaw() != null);
  }

  boolean hasOwnEntries() {
    return table.exists();
  }

  /** Hints at the current key's own entry. Rows are prefetched by {@link BatchKeys}. */
  void prefetch() {
    if (table.exists()) {
      selectOwnEntry().addPrefetch(0);
    }
  }

  private int findCell() {
    return column.exists()
        ? rows.findCell(keys.getRowIndex(), column.getNumber())
        : ValueRows.NO_CELL;
  }

  private @Nullable V findValue(int cell) {
    if (cell != ValueRows.NO_CELL) {
      return rows.decodeCell(cell, codec);
    }
    return table.exists() ? selectOwnEntry().get(codec) : null;
  }

  private boolean isSetToNull(int cell) {
    return (cell != ValueRows.NO_CELL || selectOwnEntry().getRaw() != null)
        && !ReplayRules.NULL_AS_DEFAULT.isActive();
  }

  private void removeFromRow() {
    if (column.exists()) {
      rows.removeCell(keys.getRowIndex(), column.getNumber());
    }
  }

  private void removeOwnEntry() {
    if (table.exists()) {
      selectOwnEntry().remove();
    }
  }

  private TaskState selectOwnEntry() {
    keys.beginKey(table.open());
    return state;
  }
}
