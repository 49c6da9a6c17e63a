package dev.ebb.state;

import dev.ebb.api.codec.Encoder;

/**
 * Keys that are looked up together, and then read and written by index. An access to a cached entry
 * costs no hashing and no search. It belongs to its {@link TaskStore}'s transaction.
 */
public interface KeyBatch {
  /** Adds a copy of {@code key} at the next index. The same key may be added more than once. */
  void add(Encoder key);

  int size();

  /** Looks up the keys added since the last call, and overlaps their waits for memory. */
  void prefetch();

  /** See {@link TaskStore#get}. */
  boolean get(int index, Encoder value);

  /** See {@link TaskStore#put}. */
  void put(int index, Encoder value);

  /** See {@link TaskStore#remove}. */
  void remove(int index);

  void clear();
}
