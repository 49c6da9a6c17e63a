package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.LegacyReplay;
import dev.ebb.api.state.ValueState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value, in its key's {@link ValueRow} if it is small, and else in an entry of its own. The
 * column and the table are each created by their first write, so a state whose values are all of
 * one kind never looks for the other, and large values can be written without a read.
 */
final class StoredValue<V> implements ValueState<V> {
  private final TaskState state;
  private final BatchKeys keys;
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
    this.codec = codec;
    this.defaults = defaults;
    column = state.getTable(prefix + "column/" + name);
    table = state.getTable(prefix + "value/" + name);
  }

  @Override
  @SuppressWarnings("NullAway") // The result is null only if the codec is nullable.
  public V get() {
    V value = find();
    return value != null || isSetToNull() ? value : defaults.get();
  }

  /** Returns null if the value is not set. */
  @Nullable V find() {
    V value = column.exists() ? keys.loadRow().get(column.getNumber(), codec) : null;
    if (value != null) {
      return value;
    }
    return table.exists() ? selectOwnEntry().get(codec) : null;
  }

  @Override
  public void set(V value) {
    Encoder encoded = state.encodeValue(codec, value);
    if (encoded.getSize() <= ValueRow.MAX_VALUE_BYTES && column.open() <= ValueRow.MAX_COLUMN) {
      keys.loadRow().put(column.getNumber(), encoded);
      removeOwnEntry();
    } else {
      selectOwnEntry().putRaw(encoded.getArray(), encoded.getSize());
      removeFromRow();
    }
  }

  @Override
  public void clear() {
    removeFromRow();
    removeOwnEntry();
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

  private boolean isSetToNull() {
    return ((column.exists() && keys.loadRow().contains(column.getNumber()))
            || (table.exists() && selectOwnEntry().getRaw() != null))
        && !LegacyReplay.isActive();
  }

  private void removeFromRow() {
    if (column.exists()) {
      keys.loadRow().remove(column.getNumber());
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
