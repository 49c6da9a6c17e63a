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
  public static final int LONG_ROW = -3;
  public static final int NOT_LINKED = -4;

  protected final TaskStore store;
  protected final KeyList keys = new KeyList();

  protected KeyBatch(TaskStore store) {
    this.store = store;
  }

  /** Returns the list to add keys to. */
  public final KeyList getKeys() {
    return keys;
  }

  /** Returns false if {@link #findCell} and {@link #tryReadLinked} never succeed. */
  public boolean hasAddresses() {
    return false;
  }

  /** Looks up the keys in a range of reserved indexes, and overlaps their waits for memory. */
  public void findKeys(int start, int end) {}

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
   * Returns the address of a {@linkplain Cells cell} for {@link dev.ebb.state.cache.NativeCells},
   * which is valid until the next access to the store. It searches no index, so the result is
   * {@link #NOT_CACHED} until the key at {@code index} has been found or opened. It may also be
   * {@link #NO_CELL} or {@link #LONG_ROW}.
   *
   * @param columnBits the header of an empty cell of the column
   */
  public long findCell(int index, int columnBits) {
    return NOT_CACHED;
  }

  /**
   * Lets the transaction overwrite a range within the cell that {@link #findCell} has just
   * returned. If this returns false, the write needs {@link #replaceRange}.
   */
  public boolean tryPrepareOverwrite(int index, long address, int length) {
    return false;
  }

  /** Undoes what has been written since the last {@link #tryPrepareOverwrite}. */
  public void cancelOverwrite() {}

  /**
   * Commits a transaction whose only accesses were by address. {@link TaskStore#commit} must follow
   * a series of these, to account for its memory.
   */
  public void commitOverwrites() {}

  /** Returns a byte of the open value. */
  public abstract byte getByte(int offset);

  /** Copies a range of the open value to {@code target}. */
  public abstract void copyRange(int offset, int length, byte[] target, int targetOffset);

  /**
   * Replaces {@code length} bytes from {@code offset} of the open value with {@code content}, and
   * closes the value. If it becomes empty, the key is removed.
   */
  public abstract void replaceRange(int offset, int length, Encoder content);

  /**
   * Loads what the link number {@code link} of each key refers to into the CPU's cache. It also
   * gives each key an entry with room for that link.
   */
  public void prefetchLinks(int link) {}

  /**
   * Announces a read of {@code target} at {@code valueOffset}, and makes it that link of the key at
   * {@code index}. Returns false if the link has predicted another entry.
   *
   * @param tag see {@link #tryReadLinked}
   */
  public boolean updateLink(int index, int link, int tag, Encoder target, int valueOffset) {
    return false;
  }

  /**
   * Does {@link TaskStore#read} on the target of a link, or returns {@link #NOT_LINKED}. The link
   * must have {@code tag}, and the target's key must end with {@code keySuffix}. Together with the
   * key at {@code index}, the tag must determine the suffix's length and all bytes before it.
   */
  public int tryReadLinked(
      int index, int link, int tag, Encoder keySuffix, int offset, byte[] target, int length) {
    return NOT_LINKED;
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
