package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import java.util.Arrays;

/**
 * The keys of the records that are passing through a chain, of which one is current. Records refer
 * to them by index, so all stages of the chain share one copy of their {@link ValueRows}.
 */
public final class BatchKeys {
  /** The index of a record that has no key. */
  public static final int NO_KEY = -1;

  public static final String ROW_TABLE = "values";

  private static final int INITIAL_CAPACITY = 16;
  private static final int UNENCODABLE = -1;
  private static final int MAX_GROUP_BYTES = 1 << 10;
  private static final Object[] EMPTY = {};

  private final TaskState state;
  private final KeyForm form;
  private final Codec<Object> entryCodec;
  private final Codec<Object> wakeupCodec;

  private final int rowTable;
  private final ValueRows rows;
  private final Encoder rowKeys = new Encoder();

  /** The index in {@link #rows} of the first {@link #indexedCount} keys. */
  private int[] rowIndexes = {};

  private int indexedCount;
  private Object[] keys = EMPTY;
  private int size;
  private int previousSize;
  private int currentIndex;
  private long transactionNumber;

  /** By table: the elements that were read in the transaction of {@link #countedTransactions}. */
  private int[] elementReadCounts = {};

  private long[] countedTransactions = {};

  public BatchKeys(TaskState state, KeyForm form) {
    this.state = state;
    this.form = form;
    entryCodec = form.getEntryCodec();
    wakeupCodec = form.getWakeupCodec();
    rowTable = state.openTable(ROW_TABLE);
    rows = new ValueRows(state);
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

  /** Makes a key current. */
  public void select(int index) {
    currentIndex = index;
  }

  public Object getCurrent() {
    return keys[currentIndex];
  }

  /** Drops the array too: a store into a new one skips most of the collector's write barrier. */
  public void clear() {
    previousSize = size;
    keys = EMPTY;
    size = 0;
    indexedCount = 0;
    rows.clear();
    form.beginBatch();
  }

  /** Like {@link TaskStore#commit}, for a transaction that may have used a key's values. */
  public void commit() {
    transactionNumber++;
    rows.commit(state.takeAccessFlag());
  }

  /** Like {@link TaskStore#rollback}, for a transaction that may have used a key's values. */
  public void rollback() {
    transactionNumber++;
    state.getStore().rollback();
    rows.rollback();
  }

  /** Passes the committed values on to the store, as {@link #clear} does. */
  public void storeRows() {
    rows.storeRows();
  }

  /** Counts a read of one element of the list or map in {@code table}. */
  void countElementRead(int table) {
    if (table >= elementReadCounts.length) {
      elementReadCounts = Arrays.copyOf(elementReadCounts, table + 1);
      countedTransactions = Arrays.copyOf(countedTransactions, table + 1);
    }
    elementReadCounts[table] = getElementReadCount(table) + 1;
    countedTransactions[table] = transactionNumber;
  }

  /** Returns the count of the current transaction. */
  int getElementReadCount(int table) {
    return countedTransactions[table] == transactionNumber ? elementReadCounts[table] : 0;
  }

  KeyForm getForm() {
    return form;
  }

  /** Starts a store key in the current key's part of {@code table}. */
  Encoder beginKey(int table) {
    Encoder key = state.beginKey(table);
    appendCurrentKey(key);
    return key;
  }

  void appendCurrentKey(Encoder storeKey) {
    entryCodec.encode(getCurrent(), storeKey);
  }

  /** Appends the current key in the form that {@link #decodeWakeupKey} reads. */
  void appendWakeupKey(Encoder wakeup) {
    wakeupCodec.encode(getCurrent(), wakeup);
  }

  Object decodeWakeupKey(Decoder wakeup) {
    return wakeupCodec.decode(wakeup);
  }

  ValueRows getRows() {
    return rows;
  }

  /** Returns the current key's row. The batch's first call looks up the rows of all its keys. */
  int getRowIndex() {
    return currentIndex < indexedCount && rowIndexes[currentIndex] != UNENCODABLE
        ? rowIndexes[currentIndex]
        : indexRows();
  }

  private int indexRows() {
    if (size > rowIndexes.length) {
      rowIndexes = Arrays.copyOf(rowIndexes, 2 * size);
    }
    try {
      while (indexedCount < size) {
        indexNextGroup();
      }
    } finally {
      rows.loadAddedRows(); // The choice of a later key's encoding may have missed a read.
    }
    if (rowIndexes[currentIndex] == UNENCODABLE) {
      beginKey(rowTable);
      throw new IllegalStateException("the key's codec has failed only at its first call");
    }
    return rowIndexes[currentIndex];
  }

  /** Encodes many keys before it reads any, since loading bytes that were just stored stalls. */
  private void indexNextGroup() {
    rowKeys.clear();
    int[] keyEnds = rowIndexes;
    int groupEnd = indexedCount;
    for (; groupEnd < size && rowKeys.getSize() < MAX_GROUP_BYTES; groupEnd++) {
      appendRowKey(keys[groupEnd]);
      keyEnds[groupEnd] = rowKeys.getSize();
    }
    for (int start = 0; indexedCount < groupEnd; indexedCount++) {
      int end = keyEnds[indexedCount];
      rowIndexes[indexedCount] =
          end == start ? UNENCODABLE : rows.addKey(rowKeys.getArray(), start, end - start);
      start = end;
    }
  }

  private void appendRowKey(Object key) {
    int start = rowKeys.getSize();
    try {
      rowKeys.writeVarLong(rowTable);
      entryCodec.encode(key, rowKeys);
    } catch (StateUnavailableException | OutOfMemoryError e) {
      throw e;
    } catch (Throwable _) {
      rowKeys.truncate(start); // It must fail its own record's call, and not this one.
    }
  }
}
