package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.KeyBatch;
import java.util.Arrays;

/**
 * The keys of the records that are passing through a chain, of which one is current. Records refer
 * to them by index, so all stages of the chain share one lookup of a key's {@link ValueRow}.
 */
public final class BatchKeys {
  /** The index of a record that has no key. */
  public static final int NO_KEY = -1;

  private static final int INITIAL_CAPACITY = 16;
  private static final Object[] EMPTY = {};

  private final TaskState state;
  private final Codec<Object> keyCodec;
  private final int rowTable;
  private final KeyBatch rowKeys;
  private final ValueRow row;
  private final Encoder rowKey = new Encoder();
  private Object[] keys = EMPTY;
  private int size;
  private int previousSize;
  private int currentIndex;
  private boolean hasUnencodableKey;

  public BatchKeys(TaskState state, Codec<Object> keyCodec) {
    this.state = state;
    this.keyCodec = keyCodec;
    rowTable = state.openTable("values");
    rowKeys = state.getStore().createKeyBatch();
    row = new ValueRow(rowKeys);
  }

  /** Returns the index of the added key. */
  public int add(Object key) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, Math.max(2 * size, Math.max(previousSize, INITIAL_CAPACITY)));
    }
    keys[size] = key;
    return size++;
  }

  public Object get(int index) {
    return keys[index];
  }

  /** Makes a key current. Call it before each transaction. */
  public void select(int index) {
    currentIndex = index;
    row.unload();
  }

  public Object getCurrent() {
    return keys[currentIndex];
  }

  /** Drops the array too: a store into a new one skips most of the collector's write barrier. */
  public void clear() {
    previousSize = size;
    keys = EMPTY;
    size = 0;
    hasUnencodableKey = false;
    rowKeys.clear();
  }

  Codec<Object> getCodec() {
    return keyCodec;
  }

  /** Starts a store key in the current key's part of {@code table}. */
  Encoder beginKey(int table) {
    Encoder key = state.beginKey(table);
    keyCodec.encode(getCurrent(), key);
    return key;
  }

  /** Returns the current key's row. The batch's first call looks up the rows of all its keys. */
  ValueRow loadRow() {
    if (!row.isLoaded()) {
      if (rowKeys.size() < size) {
        prefetchRows();
      }
      if (hasUnencodableKey) {
        encodeRowKey(currentIndex);
      }
      row.load(currentIndex);
    }
    return row;
  }

  private void prefetchRows() {
    for (int index = rowKeys.size(); index < size; index++) {
      try {
        encodeRowKey(index);
      } catch (Exception | AssertionError _) {
        hasUnencodableKey = true; // It must fail its own record's call, and not this one.
      }
      rowKeys.add(rowKey);
    }
    rowKeys.prefetch();
  }

  private void encodeRowKey(int index) {
    rowKey.clear();
    rowKey.writeVarLong(rowTable);
    keyCodec.encode(keys[index], rowKey);
  }
}
