package dev.ebb.state;

import dev.ebb.api.codec.Encoder;
import java.util.Arrays;

/** Encoded keys in one array, numbered in the order of their addition. A key may repeat. */
public final class KeyList {
  private static final int MAX_RETAINED_BYTES = 16 << 10;

  private Encoder scratch = new Encoder();
  private Encoder content = new Encoder();
  private int[] offsets = new int[2];
  private int size;

  /** Returns the encoder to write the next key to. Without {@link #finishKey}, that is dropped. */
  public Encoder beginKey() {
    content.truncate(offsets[size]);
    return content;
  }

  /** Returns the index of the new key. */
  public int finishKey() {
    if (size + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[size + 1] = content.getSize();
    return size++;
  }

  public int size() {
    return size;
  }

  /** Returns the array that {@link #getOffset} refers to. */
  public byte[] getArray() {
    return content.getArray();
  }

  public int getOffset(int index) {
    return offsets[index];
  }

  public int getLength(int index) {
    return offsets[index + 1] - offsets[index];
  }

  /** Returns the key at {@code index}, in an encoder that the next call reuses. */
  public Encoder getKey(int index) {
    scratch.clear();
    scratch.writeRaw(getArray(), getOffset(index), getLength(index));
    return scratch;
  }

  public void clear() {
    if (content.getArray().length > MAX_RETAINED_BYTES) {
      content = new Encoder();
      scratch = new Encoder();
    }
    size = 0;
  }
}
