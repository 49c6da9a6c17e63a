package dev.ebb.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The accessors of a row must have exactly the bytes of its codec. */
class FixedRowTest {
  private static final int ADDRESS = 3;
  private static final byte UNUSED_BYTE = 0x55;

  /** An address is an offset in one buffer. */
  public static final class Memory {
    static final ByteBuffer BUFFER = ByteBuffer.allocate(200).order(ByteOrder.LITTLE_ENDIAN);

    private Memory() {}

    public static byte getByte(long address) {
      return BUFFER.get((int) address);
    }

    public static short getShort(long address) {
      return BUFFER.getShort((int) address);
    }

    public static int getInt(long address) {
      return BUFFER.getInt((int) address);
    }

    public static long getLong(long address) {
      return BUFFER.getLong((int) address);
    }

    public static void setByte(long address, byte value) {
      BUFFER.put((int) address, value);
    }

    public static void setShort(long address, short value) {
      BUFFER.putShort((int) address, value);
    }

    public static void setInt(long address, int value) {
      BUFFER.putInt((int) address, value);
    }

    public static void setLong(long address, long value) {
      BUFFER.putLong((int) address, value);
    }
  }

  enum Size {
    SMALL,
    LARGE
  }

  record Empty() {}

  record Numbers(boolean flag, byte tiny, short small, char letter, float ratio, double share) {}

  record Nested(
      @Nullable Numbers numbers, Empty empty, @Nullable Size size, Boolean flag, long id) {}

  record Named(int id, String name) {}

  record Case<T>(Codec<T> codec, T value) {}

  private final FixedRow.Buffers buffers = new FixedRow.Buffers();

  static List<Case<?>> listCases() {
    var numbers = new Numbers(true, (byte) -2, (short) -3, '\uFFFE', Float.NaN, -0.0);
    var present = new Nested(numbers, new Empty(), Size.LARGE, true, Long.MIN_VALUE);
    var absent = new Nested(null, new Empty(), null, false, 1);
    return List.of(
        new Case<>(Codecs.BOOLEAN, true),
        new Case<>(Codecs.INT, -1),
        new Case<>(Codecs.DOUBLE, 0.1),
        new Case<>(Codecs.ofRecord(Nested.class), present),
        new Case<>(Codecs.ofRecord(Nested.class), absent),
        new Case<>(Codecs.ofFields(Nested.class), present),
        new Case<>(Codecs.ofFields(Nested.class), absent));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  <T> void storesAndLoadsTheBytesOfTheRowCodec(Case<T> testCase) throws Throwable {
    Codec<T> rowCodec = RowLayout.findRowCodec(testCase.codec).orElseThrow();
    FixedRow row = findRow(testCase.codec).orElseThrow();
    FixedRow.Accessors accessors = row.createAccessors(Memory.class);
    Arrays.fill(Memory.BUFFER.array(), UNUSED_BYTE);
    byte[] expected = Memory.BUFFER.array().clone();
    byte[] encoded = rowCodec.toByteArray(testCase.value);
    System.arraycopy(encoded, row.isNullable() ? 1 : 0, expected, ADDRESS, row.getWidth());

    accessors.writer().invokeExact((Object) testCase.value, (long) ADDRESS, buffers);

    assertThat(row.getWidth()).isEqualTo(encoded.length - (row.isNullable() ? 1 : 0));
    assertThat(Memory.BUFFER.array()).isEqualTo(expected);
    assertThat((Object) accessors.reader().invokeExact((long) ADDRESS, buffers))
        .isEqualTo(testCase.value);
  }

  @Test
  @SuppressWarnings("NullAway")
  void refusesTheNullsThatTheCodecRefuses() {
    FixedRow.Accessors accessors =
        findRow(Codecs.ofRecord(Nested.class)).orElseThrow().createAccessors(Memory.class);

    for (Nested value :
        List.of(
            new Nested(null, null, null, true, 0), new Nested(null, new Empty(), null, null, 0))) {
      assertThatThrownBy(() -> accessors.writer().invoke(value, 0L, buffers))
          .isInstanceOf(NullPointerException.class);
    }
  }

  @Test
  void findsNoRowOfAVariableWidth() {
    assertThat(findRow(Codecs.ofRecord(Named.class))).isEmpty();
  }

  private static Optional<FixedRow> findRow(Codec<?> codec) {
    return FixedRow.find(RowLayout.findRowCodec(codec).orElseThrow(), codec.getSchema());
  }
}
