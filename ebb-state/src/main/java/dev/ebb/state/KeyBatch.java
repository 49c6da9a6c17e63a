package dev.ebb.state;

import dev.ebb.api.codec.Encoder;

/**
 * Accesses parts of the values of a {@link KeyList}'s keys, within the transaction of a {@link
 * TaskStore}. One value is <em>open</em>, until the next access to the store. An absent value is
 * empty.
 *
 * <p>A store with a cache looks up many keys together, and each only once. It also keeps
 * <em>links</em> with a key: each predicts an entry that is read on behalf of that key, such as its
 * last blob. They affect only speed.
 */
public abstract class KeyBatch {
  public static final int MAX_LINK_COUNT = 7;
  public static final int NOT_CACHED = -1;
  public static final int NO_CELL = -2;

  protected final TaskStore store;
  protected final KeyList keys = new KeyList();

  protected KeyBatch(TaskStore store) {
    this.store = store;
  }

  /** Returns the list to add keys to. {@link #findAddedKeys} must precede an access to them. */
  public final KeyList getKeys() {
    return keys;
  }

  /** Looks up the keys added since the last call, and overlaps their waits for memory. */
  public void findAddedKeys() {}

  /** Like {@link #openValue}, but returns {@link #NOT_CACHED} in place of a read. */
  public int tryOpenCachedValue(int index) {
    return NOT_CACHED;
  }

  /**
   * Opens the value of the key at {@code index}, and returns its length.
   *
   * @throws StateUnavailableException if a block must be fetched first
   */
  public abstract int openValue(int index);

  /**
   * Copies the rest of the {@linkplain Cells cell} of {@code column} that starts with {@code
   * marker} to {@code target}, and returns its length or {@link #NO_CELL}. It returns {@link
   * #NOT_CACHED} for a cell with another marker, and unless the value is a short, cached row.
   */
  public int tryCopyCell(int index, int column, byte marker, byte[] target) {
    return NOT_CACHED;
  }

  /** Returns false unless the value is a short, cached row that has a cell with the same header. */
  public boolean tryOverwriteCell(int index, Encoder cell) {
    return false;
  }

  /** Returns a byte of the open value. */
  public abstract byte getByte(int offset);

  /** Copies a range of the open value to {@code target}. */
  public abstract void copyRange(int offset, int length, byte[] target, int targetOffset);

  /**
   * Replaces {@code length} bytes from {@code offset} of the open value with {@code content}, and
   * closes the value. If it becomes empty, the key is removed.
   */
  public abstract void replaceRange(int offset, int length, Encoder content);

  /** Loads what the link number {@code link} of each key refers to into the CPU's cache. */
  public void prefetchLinks(int link) {}

  /**
   * Announces a read of {@code target} at {@code valueOffset}, and makes it that link of the key at
   * {@code index}. Returns false if the link has predicted another entry.
   */
  public boolean updateLink(int index, int link, Encoder target, int valueOffset) {
    return false;
  }

  /** Removes all keys. */
  public void clear() {
    keys.clear();
  }

  /** Does {@link #replaceRange} by a write of the whole value, which has {@code valueLength}. */
  protected final void rewriteValue(
      int index, int valueLength, int offset, int length, Encoder content) {
    int newEnd = offset + content.getSize();
    int newLength = valueLength - length + content.getSize();
    if (newLength == 0) {
      store.remove(keys.getKey(index));
      return;
    }
    byte[] value = new byte[newLength];
    copyRange(0, offset, value, 0);
    System.arraycopy(content.getArray(), 0, value, offset, content.getSize());
    copyRange(offset + length, newLength - newEnd, value, newEnd);
    store.put(keys.getKey(index), value, 0, newLength);
  }
}
