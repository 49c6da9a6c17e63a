package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.jit.ClassCopies;
import dev.ebb.runtime.schema.TaggedCodec;
import dev.ebb.state.KeyBatch;
import java.lang.invoke.MethodHandles;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value, in its key's {@linkplain ValueRows row} if it is small, and else in an entry of its own.
 * The column and the table are each created by their first write, so a state whose values are all
 * of one kind never looks for the other, and large values can be written without a read.
 */
public class StoredValue<V> implements ValueState<V>, Prefetchable {
  private static final ClassCopies<?> TAGGED_VALUES =
      new ClassCopies<>(MethodHandles.lookup(), StoredValue.class, TaggedValueTemplate.class);

  private final TaskState state;
  private final BatchKeys keys;
  private final ValueRows rows;
  private final Codec<V> codec;
  private final Supplier<V> defaults;
  private final TaskState.Table column;
  private final TaskState.Table table;
  private int foundCell;

  /** {@code prefix} is empty for a user's value, and separates the engine's values from those. */
  public StoredValue(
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

  StoredValue(StoredValue<V> original) {
    state = original.state;
    keys = original.keys;
    rows = original.rows;
    codec = original.codec;
    defaults = original.defaults;
    column = original.column;
    table = original.table;
  }

  /** Returns an equivalent instance that is faster to use, and slower to create. */
  @SuppressWarnings("unchecked") // The copy gets this instance's codec.
  final StoredValue<V> specialize() {
    return codec instanceof TaggedCodec<V> tagged && tagged.hasShortTag()
        ? (StoredValue<V>) TAGGED_VALUES.createInstance(tagged.getBodyCodec(), this, tagged)
        : this;
  }

  @Override
  public V get() {
    foundCell = findCell();
    return finishGet();
  }

  /** Returns the rest of the current key's cell if it starts with {@code marker}. */
  final @Nullable Decoder openMarkedCell(byte marker) {
    int length =
        isInRows()
            ? rows.tryCopyCell(keys.getRowIndex(), column.getNumber(), marker)
            : KeyBatch.NO_CELL;
    if (length >= 0) {
      return rows.getCopiedCell(length);
    }
    foundCell = ValueRows.NO_CELL;
    return length == KeyBatch.NO_CELL ? null : searchMarkedCell(marker);
  }

  /** A column beyond {@link ValueRows#MAX_COLUMN} has no cells: its values have own entries. */
  private boolean isInRows() {
    return column.exists() && column.getNumber() <= ValueRows.MAX_COLUMN;
  }

  private @Nullable Decoder searchMarkedCell(byte marker) {
    int cell = findCell();
    foundCell = cell;
    return cell == ValueRows.NO_CELL ? null : rows.openMarkedCell(cell, marker);
  }

  /** Returns the value in any form, after the search for its cell. */
  final V finishGet() {
    return foundCell == ValueRows.NO_CELL && !table.exists()
        ? defaults.get()
        : readValue(foundCell);
  }

  /** Returns null if the value is not set. */
  @Nullable V find() {
    return findValue(findCell());
  }

  @Override
  public void set(V value) {
    codec.encode(value, beginNewValue());
    storeNewValue();
  }

  /** Returns the buffer to append an encoding to, before {@link #storeNewValue}. */
  final Encoder beginNewValue() {
    return rows.beginNewValue();
  }

  final void storeNewValue() {
    if (rows.getNewValueLength() <= ValueRows.MAX_VALUE_BYTES
        && column.open() <= ValueRows.MAX_COLUMN) {
      rows.putNewValue(keys.getRowIndex(), column.getNumber());
      removeOwnEntry();
    } else {
      selectOwnEntry().putRaw(rows.getNewValue());
      removeFromRow();
    }
  }

  @Override
  public void clear() {
    removeFromRow();
    removeOwnEntry();
  }

  public boolean isSet() {
    return findCell() != ValueRows.NO_CELL || (table.exists() && selectOwnEntry().getRaw() != null);
  }

  boolean hasOwnEntries() {
    return table.exists();
  }

  /** Hints at the current key's own entry. Rows are prefetched by {@link BatchKeys}. */
  @Override
  public void prefetch() {
    if (table.exists()) {
      selectOwnEntry().addPrefetch(0);
    }
  }

  @SuppressWarnings("NullAway") // The result is null only if the codec is nullable.
  private V readValue(int cell) {
    V value = findValue(cell);
    return value != null || isSetToNull(cell) ? value : defaults.get();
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
    return cell != ValueRows.NO_CELL || selectOwnEntry().getRaw() != null;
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
