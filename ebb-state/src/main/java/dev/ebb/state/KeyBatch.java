package dev.ebb.state;

import dev.ebb.api.codec.Encoder;

/**
 * Keys that are looked up together, and then read and written by index. An access to a cached entry
 * costs no hashing and no search. It belongs to its {@link TaskStore}'s transaction.
 */
public interface KeyBatch {
  /** Adds a copy of the key unless it is present, and returns its index. */
  int add(byte[] key, int offset, int length);

  int size();

  /** Looks up the keys added since the last call, and overlaps their waits for memory. */
  void prefetch();

  /** Overlaps the waits for memory of the writes that follow. A hint only. */
  default void prepareWrites() {}

  /** Like {@link #appendValue}, but returns false if the key is not cached. */
  boolean tryAppendValue(int index, Encoder target);

  /** Appends the stored value, if any. See {@link TaskStore#get}. */
  void appendValue(int index, Encoder target);

  /** See {@link TaskStore#put}. */
  void put(int index, byte[] value, int offset, int length);

  /** See {@link TaskStore#remove}. */
  void remove(int index);

  void clear();
}
