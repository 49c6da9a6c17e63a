package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.FixedRow;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.jit.ClassCopies;
import dev.ebb.runtime.schema.TaggedCodec;
import dev.ebb.state.Cells;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.TaskStore;
import dev.ebb.state.cache.NativeCells;
import java.lang.invoke.MethodHandles;
import java.util.List;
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
  private static final ClassCopies<?> FIXED_VALUES =
      new ClassCopies<>(MethodHandles.lookup(), StoredValue.class, FixedValueTemplate.class);
  private static final int NO_COLUMN = -1;

  final ValueRows rows;
  final Supplier<V> defaults;

  private final TaskState state;
  private final BatchKeys keys;
  private final Codec<V> codec;
  private final TaskState.Table column;
  private final TaskState.Table table;

  /** The header of an empty cell, or {@link #NO_COLUMN} until the column is known to have cells. */
  private int columnBits = NO_COLUMN;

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
    if (!(codec instanceof TaggedCodec<V> tagged) || !tagged.hasShortTag()) {
      return this;
    }
    Codec<V> rowCodec = tagged.rowCodec();
    FixedRow row =
        rowCodec == null || !rows.hasAddresses()
            ? null
            : FixedRow.find(rowCodec, tagged.codec().getSchema()).orElse(null);
    return (StoredValue<V>)
        (row == null
            ? TAGGED_VALUES.createInstance(tagged.getBodyCodec(), this, tagged)
            : FIXED_VALUES.createInstanceWithConstants(
                row.content(),
                () -> listConstants(row),
                this,
                tagged.getMarker(),
                row.isNullable()));
  }

  @Override
  public V get() {
    return readValue(findAddress());
  }

  /** Returns null if the value is not set. */
  @Nullable V find() {
    Decoder cell = openCell(findAddress());
    return cell != null ? codec.decode(cell) : table.exists() ? selectOwnEntry().get(codec) : null;
  }

  @Override
  public void set(V value) {
    setEncoded(value);
  }

  @Override
  public void clear() {
    removeFromRow();
    removeOwnEntry();
  }

  public boolean isSet() {
    return openCell(findAddress()) != null
        || (table.exists() && selectOwnEntry().findValue() != null);
  }

  /** Hints at the current key's own entry. Rows are prefetched by {@link BatchKeys}. */
  @Override
  public void prefetch() {
    if (table.exists()) {
      selectOwnEntry().addPrefetch(TaskStore.WHOLE_VALUE);
    }
  }

  final boolean hasOwnEntries() {
    return table.exists();
  }

  /** See {@link ValueRows#findAddress}. */
  final long findAddress() {
    return hasCells() ? rows.findAddress(columnBits) : KeyBatch.NO_CELL;
  }

  /** Returns the value in any form. {@code address} is the last result of {@link #findAddress}. */
  final V readValue(long address) {
    Decoder cell = openCell(address);
    if (cell != null) {
      return codec.decode(cell);
    }
    return table.exists() && selectOwnEntry().findValue() != null
        ? state.decodeValue(codec)
        : defaults.get();
  }

  final void setEncoded(V value) {
    codec.encode(value, rows.beginNewValue());
    storeNewValue();
  }

  /** Stores what has been appended to {@link ValueRows#beginNewValue}. */
  final void storeNewValue() {
    if (rows.getNewValueLength() <= ValueRows.MAX_VALUE_BYTES && tryCreateColumn()) {
      rows.putNewValue(columnBits);
      removeOwnEntry();
    } else {
      selectOwnEntry().putRaw(rows.getNewValue());
      removeFromRow();
    }
  }

  private static List<?> listConstants(FixedRow row) {
    FixedRow.Accessors accessors = row.createAccessors(NativeCells.class);
    return List.of(accessors.reader(), accessors.writer(), row.getWidth());
  }

  private @Nullable Decoder openCell(long address) {
    return rows.openCell(columnBits, address);
  }

  private boolean hasCells() {
    return columnBits != NO_COLUMN || (column.exists() && tryCreateColumn());
  }

  /** A column beyond {@link ValueRows#MAX_COLUMN} has no cells: its values have own entries. */
  private boolean tryCreateColumn() {
    if (columnBits == NO_COLUMN && column.open() <= ValueRows.MAX_COLUMN) {
      columnBits = Cells.createHeader(column.getNumber(), 0);
    }
    return columnBits != NO_COLUMN;
  }

  private void removeFromRow() {
    if (hasCells()) {
      rows.removeCell(columnBits);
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
