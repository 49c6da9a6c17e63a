package dev.ebb.state.format;

import dev.ebb.api.codec.Encoder;
import java.util.Arrays;

/** A set of keys, which are numbered in the order of their addition. */
public final class DistinctKeys {
  private static final int INITIAL_CAPACITY = 16;
  private static final int MAX_RETAINED_KEY_BYTES = 64 << 10;

  /** The table is sparse, since each further probe is a mispredicted branch. */
  private static final int SLOTS_PER_KEY = 4;

  private final long seed;
  private final Encoder scratch = new Encoder();
  private Encoder keys = new Encoder();
  private int[] offsets = new int[INITIAL_CAPACITY + 1];
  private long[] hashes = new long[INITIAL_CAPACITY];

  /** A slot holds a key's index plus {@link #slotBase}. It is empty if its value is less. */
  private int[] slots = new int[INITIAL_CAPACITY * SLOTS_PER_KEY];

  private int slotBase = 1;
  private int size;

  /** Creates a set whose {@link #getHashes hashes} have {@code seed}. */
  public DistinctKeys(long seed) {
    this.seed = seed;
  }

  /** Returns the index of the key, which is {@link #size} before the call if the key is new. */
  public int addKey(byte[] key, int offset, int length) {
    if (size == hashes.length) {
      grow();
    }
    long hash = KeyHash.compute(key, offset, length, seed);
    int slot = (int) hash & (slots.length - 1);
    for (; slots[slot] >= slotBase; slot = (slot + 1) & (slots.length - 1)) {
      int index = slots[slot] - slotBase;
      if (hashes[index] == hash
          && Arrays.equals(
              keys.getArray(), offsets[index], offsets[index + 1], key, offset, offset + length)) {
        return index;
      }
    }
    slots[slot] = slotBase + size;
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
    slotBase += size;
    size = 0;
    if (slotBase > Integer.MAX_VALUE / 2) {
      Arrays.fill(slots, 0);
      slotBase = 1;
    }
  }

  private void grow() {
    offsets = Arrays.copyOf(offsets, 2 * size + 1);
    hashes = Arrays.copyOf(hashes, 2 * size);
    slots = new int[2 * slots.length];
    for (int index = 0; index < size; index++) {
      int slot = (int) hashes[index] & (slots.length - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = slotBase + index;
    }
  }
}
