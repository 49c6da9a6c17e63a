package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.KeyList;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the records that are passing through a chain, of which one is current. Records refer
 * to them by index, so all stages of the chain share one lookup of their {@link ValueRows}.
 */
public final class BatchKeys {
  /** The index of a record that has no key. */
  public static final int NO_KEY = -1;

  public static final String ROW_TABLE = "values";

  private static final int INITIAL_CAPACITY = 16;
  private static final Object[] EMPTY = {};

  private final TaskState state;
  private final KeyForm form;
  private final Codec<Object> entryCodec;
  private final Codec<Object> wakeupCodec;

  private final int rowTable;
  private final KeyBatch rowBatch;
  private final KeyList rowKeys;

  /** The encodings that {@link #appendCurrentKey} has needed, since a call needs several. */
  private final KeyList encodedKeys = new KeyList();

  private final ValueRows rows;
  private final UseRate rowUses = new UseRate();
  private final Map<Integer, AccessHistory> historiesByTable = new HashMap<>();

  /** The keys before this index are in {@link #rowKeys}, unless their codec has failed. */
  private int indexedCount;

  private int linkCount;
  private long batchNumber;
  private Object[] keys = EMPTY;
  private int size;
  private int previousSize;
  private int currentIndex;
  private long transactionNumber;
  private long mapOperationCount;
  private final List<Runnable> rollbackListeners = new ArrayList<>();

  /** By table: the elements that were read in the transaction of {@link #countedTransactions}. */
  private int[] elementReadCounts = {};

  private long[] countedTransactions = {};

  public BatchKeys(TaskState state, KeyForm form) {
    this.state = state;
    this.form = form;
    entryCodec = form.getEntryCodec();
    wakeupCodec = form.getWakeupCodec();
    rowTable = state.openTable(ROW_TABLE);
    rowBatch = state.getStore().createKeyBatch();
    rowKeys = rowBatch.getKeys();
    rows = new ValueRows(state, this, rowBatch);
  }

  /** Returns the index of the added key. */
  public int add(Object key) {
    if (size == keys.length) {
      grow();
    }
    keys[size] = key;
    return size++;
  }

  /**
   * Returns the index of the first of {@code added}, which the caller must not change afterwards.
   */
  public int addAll(Object[] added) {
    int firstIndex = size;
    size += added.length;
    if (firstIndex == 0) {
      keys = added;
    } else {
      keys = size > keys.length ? Arrays.copyOf(keys, 2 * size) : keys;
      System.arraycopy(added, 0, keys, firstIndex, added.length);
    }
    return firstIndex;
  }

  public Object get(int index) {
    return keys[index];
  }

  /** Like {@link #get} for another thread, which may get null or the key of another batch. */
  public @Nullable Object peekKey(int index) {
    Object[] current = keys;
    return index >= 0 && index < current.length ? current[index] : null;
  }

  /** Makes a key current. */
  public void select(int index) {
    currentIndex = index;
    mapOperationCount++;
  }

  public Object getCurrent() {
    return keys[currentIndex];
  }

  /** Drops the array too: a store into a new one skips most of the collector's write barrier. */
  public void clear() {
    rows.clearCursors();
    if (rowKeys.getIndexLimit() > 0) {
      rowUses.addKeys(size);
    }
    rowBatch.clear();
    encodedKeys.clear();
    batchNumber++;
    previousSize = size > 0 ? size : previousSize;
    keys = EMPTY;
    size = 0;
    indexedCount = 0;
    form.beginBatch();
  }

  /** Like {@link TaskStore#commit}, for a transaction that may have used a key's values. */
  public void commit() {
    transactionNumber++;
    state.clearCommitFlag();
    state.getStore().commit();
  }

  /**
   * Commits a transaction that {@link TaskState#needsCommit} is false for. {@link #commit} must
   * follow a series of these.
   */
  public void commitOverwrites() {
    rowBatch.commitOverwrites();
  }

  /** Like {@link TaskStore#rollback}, for a transaction that may have used a key's values. */
  public void rollback() {
    rollbackListeners.forEach(Runnable::run);
    rows.clearCursors();
    transactionNumber++;
    state.getStore().rollback();
  }

  /** Counts a read of one element of the list or map in {@code table}. */
  void countElementRead(int table) {
    if (table >= elementReadCounts.length) {
      elementReadCounts = Arrays.copyOf(elementReadCounts, table + 1);
      countedTransactions = Arrays.copyOf(countedTransactions, table + 1);
    }
    elementReadCounts[table] = getElementReadCount(table) + 1;
    countedTransactions[table] = getTransactionNumber();
  }

  /** Returns the count of the current transaction. */
  int getElementReadCount(int table) {
    return countedTransactions[table] == transactionNumber ? elementReadCounts[table] : 0;
  }

  /** Changes with each commit and rollback. */
  long getTransactionNumber() {
    state.requireCommit(); // The lighter commit keeps the number.
    return transactionNumber;
  }

  /** Returns a new number, by which a map sees whether another map or key has been used. */
  long countMapOperation() {
    return ++mapOperationCount;
  }

  /** Runs {@code listener} at the start of each rollback. */
  void addRollbackListener(Runnable listener) {
    rollbackListeners.add(listener);
  }

  public KeyForm getForm() {
    return form;
  }

  /** Starts a store key in the current key's part of {@code table}. */
  public Encoder beginKey(int table) {
    Encoder key = state.beginKey(table);
    appendCurrentKey(key);
    return key;
  }

  void appendCurrentKey(Encoder storeKey) {
    if (encodedKeys.hasKey(currentIndex)) {
      storeKey.writeRaw(
          encodedKeys.getArray(),
          encodedKeys.getOffset(currentIndex),
          encodedKeys.getLength(currentIndex));
      return;
    }
    int start = storeKey.getSize();
    entryCodec.encode(getCurrent(), storeKey);
    if (!form.readsStore()) {
      encodedKeys.reserveIndexes(size);
      encodedKeys.beginKey().writeRaw(storeKey.getArray(), start, storeKey.getSize() - start);
      encodedKeys.finishKey(currentIndex);
    }
  }

  /** Appends the current key in the form that {@link #decodeWakeupKey} reads. */
  public void appendWakeupKey(Encoder wakeup) {
    wakeupCodec.encode(getCurrent(), wakeup);
  }

  public Object decodeWakeupKey(Decoder wakeup) {
    return wakeupCodec.decode(wakeup);
  }

  ValueRows getRows() {
    return rows;
  }

  public int size() {
    return size;
  }

  long getBatchNumber() {
    return batchNumber;
  }

  public AccessHistory openHistory(int table) {
    return historiesByTable.computeIfAbsent(
        table, _ -> new AccessHistory(state, this, rowBatch, table));
  }

  int takeLinkNumber() {
    return linkCount++;
  }

  int getCurrentIndex() {
    return currentIndex;
  }

  /** Counts a use of the current key's row, and returns its index. It may not be looked up yet. */
  int useRow() {
    rowUses.addUse();
    return currentIndex;
  }

  /** Like {@link #useRow}, and makes sure that the row has been looked up. */
  int openRow() {
    if (!rowKeys.hasKey(currentIndex)) {
      indexRows();
    }
    return useRow();
  }

  /** Looks up all rows for a hint, unless doing so earlier than a call could change a result. */
  boolean tryIndexAllRows() {
    if (indexedCount < size && !form.readsStore()) {
      indexAllRows();
    }
    return indexedCount == size;
  }

  /** Looks up the rows of all keys together if many will be used, and else the current one. */
  private void indexRows() {
    if (rowUses.isFrequent() || form.readsStore()) {
      indexAllRows();
    }
    if (!rowKeys.hasKey(currentIndex)) {
      rowKeys.reserveIndexes(size);
      addRowKey(currentIndex);
      rowBatch.findKeys(currentIndex, currentIndex + 1);
    }
  }

  private void indexAllRows() {
    rowKeys.reserveIndexes(size);
    int start = indexedCount;
    try {
      for (; indexedCount < size; indexedCount++) {
        if (!rowKeys.hasKey(indexedCount)) {
          tryAddRowKey(indexedCount);
        }
      }
    } finally {
      // The choice of a later key's encoding may have missed a read.
      rowBatch.findKeys(start, indexedCount);
    }
  }

  private void tryAddRowKey(int index) {
    try {
      addRowKey(index);
    } catch (StateUnavailableException | OutOfMemoryError e) {
      throw e;
    } catch (Throwable _) {
      // It must fail its own record's call, and not this one.
    }
  }

  private void addRowKey(int index) {
    Encoder key = rowKeys.beginKey();
    key.writeVarLong(rowTable);
    entryCodec.encode(keys[index], key);
    rowKeys.finishKey(index);
  }

  private void grow() {
    keys = Arrays.copyOf(keys, Math.max(2 * size, Math.max(previousSize, INITIAL_CAPACITY)));
  }
}
