package dev.ebb.api.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads what an {@link Encoder} wrote. Reading past the end throws {@link DecodingException}. */
public final class Decoder {
  private final boolean isCopying;
  private byte[] array;
  private int position;
  private int limit;
  private long remainingElementCount;

  /** Present while a value with objects is being read. */
  @Nullable ObjectTable objects;

  /** Learns of the next large array. */
  @Nullable ScratchBuffers owner;

  public Decoder(Bytes bytes) {
    this(bytes, Long.MAX_VALUE);
  }

  /**
   * Creates a decoder for untrusted input, in which one byte can become an object.
   *
   * @param maxElementCount limits the total over all lists, maps and arrays of numbers
   */
  public Decoder(Bytes bytes, long maxElementCount) {
    this(bytes, maxElementCount, /* isCopying= */ false);
  }

  private Decoder(Bytes bytes, long maxElementCount, boolean isCopying) {
    this.isCopying = isCopying;
    remainingElementCount = maxElementCount;
    array = padToWord(bytes.array());
    position = bytes.offset();
    limit = position + bytes.length();
  }

  /** Returns a decoder for buffers that are reused. It returns copies of its input, not views. */
  public static Decoder createCopying() {
    return new Decoder(Bytes.EMPTY, Long.MAX_VALUE, /* isCopying= */ true);
  }

  /** Points this decoder at a range of {@code source}. */
  @SuppressWarnings("ReferenceEquality")
  public void reset(byte[] source, int offset, int length) {
    if (array != source) {
      replaceArray(source); // The store costs a write barrier.
    }
    position = offset;
    limit = offset + length;
  }

  public byte readByte() {
    return array[advance(1)];
  }

  /** Consumes the next byte if it is {@code expected}. */
  boolean trySkipByte(byte expected) {
    boolean isExpected = position < limit && array[position] == expected;
    position += isExpected ? 1 : 0;
    return isExpected;
  }

  public int readInt() {
    return (int) Encoder.INT.get(array, advance(Integer.BYTES));
  }

  public long readLong() {
    return (long) Encoder.LONG.get(array, advance(Long.BYTES));
  }

  public long readVarLong() {
    // Tags and lengths have one byte, and their callers take this branch every time.
    return position < limit && array[position] >= 0 ? array[position++] : readMultiByteVarLong();
  }

  private long readMultiByteVarLong() {
    long word = peekWord();
    long stopBits = ~word & Encoder.CONTINUATION_BITS;
    return stopBits == 0 ? readVarLongByBytes() : consumeWord(word, stopBits);
  }

  /** Has no branch on the length, which varies from value to value and so would be mispredicted. */
  private long consumeWord(long word, long stopBits) {
    advance((Long.numberOfTrailingZeros(stopBits) >>> 3) + 1);
    return Long.compress(word & (stopBits ^ (stopBits - 1)), ~Encoder.CONTINUATION_BITS);
  }

  /** Returns the next eight bytes. Those past the array are arbitrary. */
  private long peekWord() {
    int lastStart = array.length - Long.BYTES;
    return position <= lastStart
        ? (long) Encoder.LONG.get(array, position)
        : (long) Encoder.LONG.get(array, lastStart) >>> (Byte.SIZE * (position - lastStart));
  }

  private void replaceArray(byte[] source) {
    array = padToWord(source);
    if (owner != null && source.length > ScratchBuffers.MAX_RETAINED_BYTES) {
      owner.addLargeDecoder(this);
    }
  }

  private static byte[] padToWord(byte[] source) {
    return source.length < Long.BYTES ? Arrays.copyOf(source, Long.BYTES) : source;
  }

  private long readVarLongByBytes() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new DecodingException("variable-length integer is longer than 10 bytes");
  }

  public long readSignedVarLong() {
    long zigzag = readMultiByteVarLong();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Like {@link #readSignedVarLong}, for a number of at most eight bytes. */
  long readSignedVarInt() {
    long word = peekWord();
    long stopBits = ~word & Encoder.CONTINUATION_BITS;
    if (stopBits == 0) {
      throw new DecodingException("int is " + readSignedVarLong() + ", and has more than 8 bytes");
    }
    long zigzag = consumeWord(word, stopBits);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads a byte count or an element count, which cannot exceed the bytes that remain. */
  public int readLength() {
    long length = readVarLong();
    if (length < 0 || length > getRemaining()) {
      throw new DecodingException(
          "length " + length + " exceeds the " + getRemaining() + " remaining bytes");
    }
    return (int) length;
  }

  /** Reads what {@link Encoder#writeBytes} wrote, as a view of the input. */
  public Bytes readBytes() {
    return readRaw(readLength());
  }

  /** Returns a view of the next {@code length} bytes. */
  public Bytes readRaw(int length) {
    Bytes view = readView(length);
    return isCopying ? Bytes.wrap(view.toByteArray()) : view;
  }

  /** Like {@link #readRaw}, for a caller that does not keep the result. */
  Bytes readView(int length) {
    return new Bytes(array, advance(length), length);
  }

  public int getRemaining() {
    return limit - position;
  }

  /** Returns {@code elementCount}, after charging it to this decoder's limit. */
  int reserveElements(int elementCount) {
    if (elementCount > remainingElementCount) {
      throw new DecodingException(
          elementCount
              + " elements exceed the "
              + remainingElementCount
              + " that the limit leaves");
    }
    remainingElementCount -= elementCount;
    return elementCount;
  }

  /** Skips {@code byteCount} bytes, and returns the offset of the first in the array. */
  public int advance(int byteCount) {
    int start = position;
    if (byteCount > limit - start) {
      throw createUnderflowException(byteCount);
    }
    position = start + byteCount;
    return start;
  }

  private DecodingException createUnderflowException(int byteCount) {
    return new DecodingException(
        "expected " + byteCount + " bytes, but " + getRemaining() + " remain");
  }
}
