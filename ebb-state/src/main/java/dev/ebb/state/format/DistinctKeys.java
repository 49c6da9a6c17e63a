package dev.ebb.state.format;

import dev.ebb.api.codec.Encoder;
import java.util.Arrays;

/** A set of keys, which are numbered in the order of their addition. */
public final class DistinctKeys {
  private static final int INITIAL_CAPACITY = 16;
  private static final int[] NO_SLOTS = {};
  private static final int MAX_RETAINED_KEY_BYTES = 64 << 10;

  /** The table is sparse, since each further probe is a mispredicted branch. */
  private static final int SLOTS_PER_KEY = 4;

  private final long seed;
  private final Encoder scratch = new Encoder();
  private Encoder keys = new Encoder();
  private int[] offsets = new int[INITIAL_CAPACITY + 1];
  private long[] hashes = new long[INITIAL_CAPACITY];

  /** A slot holds a key's index plus 1, or 0 if it is empty. */
  private int[] slots = NO_SLOTS;

  private int size;
  private int previousSize;

  /** Creates a set whose {@link #getHashes hashes} have {@code seed}. */
  public DistinctKeys(long seed) {
    this.seed = seed;
  }

  /** Returns the index of the key, which is {@link #size} before the call if the key is new. */
  public int addKey(byte[] key, int offset, int length) {
    if (size * SLOTS_PER_KEY == slots.length) {
      grow();
    }
    long hash = KeyHash.compute(key, offset, length, seed);
    int slot = (int) hash & (slots.length - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int index = slots[slot] - 1;
      if (hashes[index] == hash
          && Arrays.equals(
              keys.getArray(), offsets[index], offsets[index + 1], key, offset, offset + length)) {
        return index;
      }
    }
    slots[slot] = size + 1;
    hashes[size] = hash;
    keys.writeRaw(key, offset, length);
    offsets[size + 1] = keys.getSize();
    return size++;
  }

  public int size() {
    return size;
  }

  /** Returns the array that {@link #getOffset} refers to. */
  public byte[] getArray() {
    return keys.getArray();
  }

  public int getOffset(int index) {
    return offsets[index];
  }

  public int getLength(int index) {
    return offsets[index + 1] - offsets[index];
  }

  /** Returns an array that starts with the {@link KeyHash} of each key. */
  public long[] getHashes() {
    return hashes;
  }

  /** Returns the key at {@code index}, in an encoder that the next call reuses. */
  public Encoder getKey(int index) {
    scratch.clear();
    scratch.writeRaw(keys.getArray(), offsets[index], getLength(index));
    return scratch;
  }

  public void clear() {
    if (keys.getSize() > MAX_RETAINED_KEY_BYTES) {
      keys = new Encoder();
    }
    keys.clear();
    previousSize = size > 0 ? size : previousSize;
    size = 0;
    slots = NO_SLOTS; // Unlike a retained table, a new one is in the CPU's cache.
  }

  private void grow() {
    int capacity =
        2 * Integer.highestOneBit(Math.max(size, Math.max(previousSize, INITIAL_CAPACITY)));
    if (capacity > hashes.length) {
      offsets = Arrays.copyOf(offsets, capacity + 1);
      hashes = Arrays.copyOf(hashes, capacity);
    }
    slots = new int[capacity * SLOTS_PER_KEY];
    for (int index = 0; index < size; index++) {
      int slot = (int) hashes[index] & (slots.length - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = index + 1;
    }
  }
}
