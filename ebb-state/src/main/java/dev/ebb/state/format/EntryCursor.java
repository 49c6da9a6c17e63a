package dev.ebb.state.format;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over encoded entries. An entry is the key's length and the value's length plus one, both
 * as variable-length integers, then the key and the value.
 */
public final class EntryCursor {
  /** The value length of a key without a value. */
  public static final int TOMBSTONE = -1;

  private final Decoder decoder = new Decoder(Bytes.EMPTY);
  private byte[] array = Bytes.EMPTY.array();
  private int start;
  private int end;
  private int limit;
  private int keyOffset;
  private int keyLength;
  private int valueLength;

  /** Appends the start of an entry. The caller appends the key and the value. */
  public static void writeHeader(Encoder target, int keyLength, int valueLength) {
    target.writeVarLong(keyLength);
    target.writeVarLong(valueLength + 1L);
  }

  /** Positions this cursor before the first entry in a range of {@code source}. */
  public void reset(byte[] source, int offset, int length) {
    array = source;
    end = offset;
    limit = offset + length;
  }

  /** Positions this cursor before the first entry of a run's block. */
  public void resetToBlock(Bytes block) {
    reset(block.array(), block.offset(), block.length() - RunIndex.CHECKSUM_BYTES);
  }

  /** Moves to the next entry, and returns whether there is one. */
  public boolean advance() {
    if (end == limit) {
      return false;
    }
    start = end;
    long declaredLength;
    if (limit - start >= 2 && (array[start] | array[start + 1]) >= 0) { // Two lengths of one byte
      keyLength = array[start];
      declaredLength = array[start + 1] - 1L;
      keyOffset = start + 2;
    } else {
      decoder.reset(array, start, limit - start);
      keyLength = decoder.readLength();
      declaredLength = decoder.readVarLong() - 1;
      keyOffset = limit - decoder.getRemaining();
    }
    if (declaredLength < TOMBSTONE || Math.max(declaredLength, 0) > limit - getValueOffset()) {
      throw new DecodingException(
          "an entry's value length " + declaredLength + " exceeds its input");
    }
    valueLength = (int) declaredLength;
    end = getValueOffset() + Math.max(valueLength, 0);
    return true;
  }

  /** Advances to the entry of the given key, and returns whether there is one. */
  public boolean seekKey(byte[] key, int offset, int length) {
    long firstWord = KeyHash.readWord(key, offset, length);
    while (advance()) {
      if (keyLength == length
          && KeyHash.readWord(array, keyOffset, length) == firstWord
          && Arrays.equals(array, keyOffset, getValueOffset(), key, offset, offset + length)) {
        return true;
      }
    }
    return false;
  }

  /** Appends the current entry to {@code target}. */
  public void copyEntry(Encoder target) {
    target.writeRaw(array, start, getEntryBytes());
  }

  /** Replaces the content of {@code target} with the current key. */
  public void copyKey(Encoder target) {
    target.clear();
    target.writeRaw(array, keyOffset, keyLength);
  }

  public long computeHash() {
    return KeyOrder.computeHash(array, keyOffset, keyLength);
  }

  /** Returns a view of the current key. */
  public Bytes getKey() {
    return new Bytes(array, keyOffset, keyLength);
  }

  /** Returns a copy of the current value, or null for a tombstone. */
  public @Nullable Bytes copyValue() {
    return valueLength == TOMBSTONE
        ? null
        : Bytes.wrap(Arrays.copyOfRange(array, getValueOffset(), end));
  }

  public byte[] getArray() {
    return array;
  }

  public int getEntryBytes() {
    return end - start;
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public int getValueOffset() {
    return keyOffset + keyLength;
  }

  /** Returns the value's length, or {@link #TOMBSTONE}. */
  public int getValueLength() {
    return valueLength;
  }
}
