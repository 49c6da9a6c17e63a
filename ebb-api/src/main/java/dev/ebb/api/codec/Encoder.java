package dev.ebb.api.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A growable buffer that codecs append to. Fixed-width numbers are little-endian. */
public final class Encoder {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final long CONTINUATION_BITS = 0x8080808080808080L;

  /** The bits that eight bytes of a variable-length integer hold. */
  private static final int MAX_WORD_BITS = 56;

  private static final int MAX_SHORT_TEXT_LENGTH = 48;

  private static final int INITIAL_CAPACITY = 64;

  private byte[] array;
  private int size;

  /** Present while a value with objects is being written. */
  @Nullable ObjectTable objects;

  /** What a {@link DryRun} has counted in place of writing it. */
  long skippedByteCount;

  /** Learns of the next large array. */
  @Nullable ScratchBuffers owner;

  public Encoder() {
    this(INITIAL_CAPACITY);
  }

  public Encoder(int initialCapacity) {
    array = new byte[initialCapacity];
  }

  public void writeByte(int value) {
    reserve(1);
    array[size++] = (byte) value;
  }

  public void writeInt(int value) {
    reserve(Integer.BYTES);
    writeReservedInt(value);
  }

  public void writeLong(long value) {
    reserve(Long.BYTES);
    writeReservedLong(value);
  }

  /** Writes {@code value} as an unsigned number, seven bits per byte. */
  public void writeVarLong(long value) {
    if (value >>> 7 == 0) {
      writeByte((int) value); // Tags and lengths, whose callers take this branch every time.
    } else {
      writeLongVarLong(value);
    }
  }

  /** Writes {@code value} in zigzag form, so that small negative numbers are short too. */
  public void writeSignedVarLong(long value) {
    writeLongVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes the same bytes as {@link #writeSignedVarLong}, with fewer instructions. */
  void writeSignedVarInt(int value) {
    writeWordVarLong(Integer.toUnsignedLong((value << 1) ^ (value >> 31)));
  }

  /** Writes the length of {@code bytes}, then its content. */
  public void writeBytes(Bytes bytes) {
    writeVarLong(bytes.length());
    writeRaw(bytes.array(), bytes.offset(), bytes.length());
  }

  /** Copies a range of {@code source}, without a length. */
  public void writeRaw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, array, size, length);
    size += length;
  }

  /**
   * Writes a short ASCII {@code text} without a length, and without the array that {@link
   * String#getBytes} allocates. Returns false, and writes nothing, for any other text.
   */
  @SuppressWarnings("deprecation") // It copies the low byte of each character, as ASCII needs.
  public boolean tryWriteAscii(String text) {
    int length = text.length();
    if (length > MAX_SHORT_TEXT_LENGTH) {
      return false;
    }
    reserve(length);
    text.getBytes(0, length, array, size);
    int allBits = 0;
    for (int index = 0; index < length; index++) {
      allBits |= text.charAt(index);
    }
    boolean isAscii = allBits <= Byte.MAX_VALUE;
    size += isAscii ? length : 0;
    return isAscii;
  }

  /** Appends {@code length} bytes for the caller to fill, and returns their offset in the array. */
  public int extend(int length) {
    reserve(length);
    size += length;
    return size - length;
  }

  public int getSize() {
    return size;
  }

  /** Returns the backing array, which is valid until the next write. */
  public byte[] getArray() {
    return array;
  }

  /** Discards the bytes from {@code newSize} on. */
  public void truncate(int newSize) {
    size = Objects.checkIndex(newSize, size + 1);
  }

  public void clear() {
    size = 0;
  }

  /** Returns a view of the content, which is valid until the encoder is cleared or truncated. */
  public Bytes asBytes() {
    return new Bytes(array, 0, size);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, size);
  }

  private void writeLongVarLong(long value) {
    if (value >>> MAX_WORD_BITS == 0) {
      writeWordVarLong(value);
    } else {
      writeWideVarLong(value);
    }
  }

  private void writeWideVarLong(long value) {
    writeLong(Long.expand(value, ~CONTINUATION_BITS) | CONTINUATION_BITS);
    writeWordVarLong(value >>> MAX_WORD_BITS);
  }

  /** Has no branch on the length, which varies from value to value and so would be mispredicted. */
  private void writeWordVarLong(long value) {
    long word = Long.expand(value, ~CONTINUATION_BITS);
    int zeroCount = Long.numberOfLeadingZeros(word | 1);
    reserve(Long.BYTES);
    int start = size;
    size = start + Long.BYTES - (zeroCount >>> 3);
    LONG.set(array, start, word | (CONTINUATION_BITS & (-1L >>> zeroCount)));
  }

  /**
   * Like {@link #writeInt} after {@link #reserve}, which lets a series of writes share registers.
   */
  void writeReservedInt(int value) {
    INT.set(array, size, value);
    size += Integer.BYTES;
  }

  void writeReservedLong(long value) {
    LONG.set(array, size, value);
    size += Long.BYTES;
  }

  void reserve(int byteCount) {
    if (byteCount > array.length - size) {
      grow(byteCount);
    }
  }

  void releaseArray() {
    array = new byte[INITIAL_CAPACITY];
    size = 0;
  }

  private void grow(int byteCount) {
    array = Arrays.copyOf(array, Math.max(Math.addExact(size, byteCount), array.length * 2));
    if (owner != null && array.length > ScratchBuffers.MAX_RETAINED_BYTES) {
      owner.addLargeEncoder(this);
    }
  }
}
