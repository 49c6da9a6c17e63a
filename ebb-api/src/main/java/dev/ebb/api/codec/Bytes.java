package dev.ebb.api.codec;

import dev.ebb.api.compat.FirstRelease;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A slice of an array that nobody modifies. Slices with the same content are equal. */
public record Bytes(byte[] array, int offset, int length) {
  public static final Bytes EMPTY = wrap(new byte[0]);

  private static final int MAX_SHORT_LENGTH = 64;

  public Bytes {
    Objects.checkFromIndexSize(offset, length, array.length);
  }

  /** Returns a view of the whole {@code array}, without copying it. */
  public static Bytes wrap(byte[] array) {
    return new Bytes(array, 0, array.length);
  }

  /** Writes '?' for an unpaired surrogate, unlike {@link #encodeUtf8Exact}. */
  public static Bytes encodeUtf8(String text) {
    return wrap(text.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Returns {@code text} in UTF-8.
   *
   * @throws IllegalArgumentException if {@code text} has an unpaired surrogate
   */
  public static Bytes encodeUtf8Exact(String text) {
    int index = StringCodec.findUnpairedSurrogate(text, 0);
    if (index >= 0 && !FirstRelease.isEmulated()) {
      throw new IllegalArgumentException(
          "text has the unpaired surrogate U+%04X at index %s, which UTF-8 cannot encode"
              .formatted((int) text.charAt(index), index));
    }
    return encodeUtf8(text);
  }

  @SuppressWarnings("deprecation") // Unlike the general constructor, it is small enough to inline.
  public String decodeUtf8() {
    return isShortAscii()
        ? new String(array, /* hibyte= */ 0, offset, length)
        : new String(array, offset, length, StandardCharsets.UTF_8);
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  public ByteBuffer toByteBuffer() {
    return ByteBuffer.wrap(array, offset, length).slice();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes that
        && Arrays.equals(
            array, offset, offset + length, that.array, that.offset, that.offset + that.length);
  }

  @Override
  public int hashCode() {
    return toByteBuffer().hashCode();
  }

  @Override
  public String toString() {
    return "Bytes[length=" + length + "]";
  }

  /** Reads whole words, and so returns false for a slice near the end of its array. */
  private boolean isShortAscii() {
    if (length > MAX_SHORT_LENGTH || offset + length > array.length - Long.BYTES) {
      return false;
    }
    long allBits = 0;
    int index = 0;
    for (; length - index > Long.BYTES; index += Long.BYTES) {
      allBits |= (long) Encoder.LONG.get(array, offset + index);
    }
    allBits |= (long) Encoder.LONG.get(array, offset + index) << (Byte.SIZE * (index - length));
    return (allBits & Encoder.CONTINUATION_BITS) == 0;
  }
}
