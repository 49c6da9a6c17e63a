package dev.ebb.peers.common;

import dev.ebb.api.codec.Encoder;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An unbounded write-back cache of decoded state. A row holds one key's state of all the chain's
 * stages, with one column for each state descriptor.
 */
final class StateCache {
  /** The cached state of one key. A null cell has not been loaded. */
  static final class Row {
    final long key;
    final int shard;
    private @Nullable Object[] cells;
    private int dirtyColumnMask;

    private Row(long key, int shard, int columnCount) {
      this.key = key;
      this.shard = shard;
      this.cells = new Object[columnCount];
    }
  }

  private final ShardStore store;
  private final Long2ObjectOpenHashMap<Row> rows = new Long2ObjectOpenHashMap<>();
  private final List<Row> dirtyRows = new ArrayList<>();
  private final List<Column<?>> columns = new ArrayList<>();
  private final Encoder encoder = new Encoder();
  private int shard;
  private long key;

  /** Null until a stage uses the state of {@link #key}, as many records need none. */
  private @Nullable Row row;

  StateCache(ShardStore store) {
    this.store = store;
  }

  void selectShard(int newShard) {
    shard = newShard;
  }

  void selectKey(long newKey) {
    key = newKey;
    row = null;
  }

  int getShard() {
    return shard;
  }

  long getKey() {
    return key;
  }

  Row getRow() {
    if (row == null) {
      row = rows.get(key);
      if (row == null) {
        row = new Row(key, shard, columns.size());
        rows.put(key, row);
      }
    }
    return row;
  }

  void flush() {
    for (Row dirtyRow : dirtyRows) {
      for (int mask = dirtyRow.dirtyColumnMask; mask != 0; mask &= mask - 1) {
        columns.get(Integer.numberOfTrailingZeros(mask)).flushRow(dirtyRow);
      }
      dirtyRow.dirtyColumnMask = 0;
    }
    dirtyRows.clear();
  }

  /** One state descriptor of one stage, whose cells have the type {@code C}. */
  abstract static class Column<C> {
    private final StateCache cache;
    private final int index;
    private final int storePrefix;

    /** The hash of {@code name} identifies the column in the store. */
    Column(StateCache cache, String name) {
      this.cache = cache;
      this.index = Objects.checkIndex(cache.columns.size(), Integer.SIZE);
      this.storePrefix = name.hashCode();
      if (cache.columns.stream().anyMatch(column -> column.storePrefix == storePrefix)) {
        throw new IllegalArgumentException("the hash of state name '" + name + "' is not unique");
      }
      cache.columns.add(this);
    }

    abstract C loadCell(Row row);

    abstract void flushCell(Row row, C cell);

    final Row getRow() {
      return cache.getRow();
    }

    final C getCell() {
      return getCell(getRow());
    }

    final void setCell(C cell) {
      getCells(getRow())[index] = cell;
    }

    final void markDirty() {
      Row row = getRow();
      if (row.dirtyColumnMask == 0) {
        cache.dirtyRows.add(row);
      }
      row.dirtyColumnMask |= 1 << index;
    }

    /** Returns the store key of a cell, to which the caller may append. */
    final Encoder startStoreKey(Row row) {
      cache.encoder.clear();
      cache.encoder.writeInt(storePrefix);
      cache.encoder.writeVarLong(row.key);
      return cache.encoder;
    }

    final byte @Nullable [] readEntry(Row row, Encoder storeKey) {
      return cache.store.get(row.shard, storeKey.toByteArray());
    }

    final void writeEntry(Row row, Encoder storeKey, byte @Nullable [] value) {
      cache.store.put(row.shard, storeKey.toByteArray(), value);
    }

    private void flushRow(Row row) {
      flushCell(row, getCell(row));
    }

    @SuppressWarnings("unchecked") // Only this column writes to its index.
    private C getCell(Row row) {
      @Nullable Object[] cells = getCells(row);
      Object cell = cells[index];
      if (cell == null) {
        cell = loadCell(row);
        cells[index] = cell;
      }
      return (C) cell;
    }

    private @Nullable Object[] getCells(Row row) {
      if (index >= row.cells.length) {
        row.cells = Arrays.copyOf(row.cells, cache.columns.size());
      }
      return row.cells;
    }
  }
}
