package dev.ebb.state;

import dev.ebb.api.codec.Encoder;
import java.util.Arrays;

/** Encoded keys in one array, each at an index that the caller chooses. A key may repeat. */
public final class KeyList {
  private static final int MAX_RETAINED_BYTES = 16 << 10;

  private Encoder scratch = new Encoder();
  private Encoder content = new Encoder();
  private int contentEnd;
  private int[] offsets = {};

  /** 0 at an index without a key. */
  private int[] lengths = {};

  private int indexLimit;

  /** Makes the indexes below {@code limit} available. */
  public void reserveIndexes(int limit) {
    if (limit > lengths.length) {
      offsets = Arrays.copyOf(offsets, limit + limit / 2);
      lengths = Arrays.copyOf(lengths, offsets.length);
    }
    indexLimit = Math.max(indexLimit, limit);
  }

  /** Returns the encoder to write the next key to. Without {@link #finishKey}, that is dropped. */
  public Encoder beginKey() {
    content.truncate(contentEnd);
    return content;
  }

  /** Gives the new key the reserved {@code index}. An empty key counts as none. */
  public void finishKey(int index) {
    offsets[index] = contentEnd;
    lengths[index] = content.getSize() - contentEnd;
    contentEnd = content.getSize();
  }

  /** Returns the highest argument of {@link #reserveIndexes} since {@link #clear}. */
  public int getIndexLimit() {
    return indexLimit;
  }

  public boolean hasKey(int index) {
    return index < indexLimit && lengths[index] != 0;
  }

  /** Returns the array that {@link #getOffset} refers to. */
  public byte[] getArray() {
    return content.getArray();
  }

  public int getOffset(int index) {
    return offsets[index];
  }

  /** Returns 0 for a reserved index without a key. */
  public int getLength(int index) {
    return lengths[index];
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
    Arrays.fill(lengths, 0, indexLimit, 0);
    indexLimit = 0;
    contentEnd = 0;
  }
}
