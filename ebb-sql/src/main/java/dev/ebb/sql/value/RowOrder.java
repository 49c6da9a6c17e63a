package dev.ebb.sql.value;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.sql.plan.SortKey;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An order of rows, as a comparison and as bytes that sort the same way. */
public final class RowOrder implements Comparator<@Nullable Object[]> {
  /** A sorted map's key is limited, so longer rows share a key, and must then be compared. */
  private static final int MAX_PREFIX_BYTES = 1024;

  private final SortKey[] keys;

  public RowOrder(List<SortKey> keys) {
    this.keys = keys.toArray(SortKey[]::new);
  }

  /** Returns an order by {@code keys} and then by all other columns, so only equal rows tie. */
  public static RowOrder createTotal(List<SortKey> keys, int columnCount) {
    var allKeys = new ArrayList<>(keys);
    IntStream.range(0, columnCount)
        .filter(index -> keys.stream().noneMatch(key -> key.index() == index))
        .forEach(index -> allKeys.add(new SortKey(index, false, true)));
    return new RowOrder(allKeys);
  }

  @Override
  public int compare(@Nullable Object[] left, @Nullable Object[] right) {
    for (SortKey key : keys) {
      Object leftValue = left[key.index()];
      Object rightValue = right[key.index()];
      int comparison = Values.compareValues(leftValue, rightValue);
      if (comparison != 0) {
        boolean hasNull = leftValue == null || rightValue == null;
        return (hasNull ? key.hasNullsFirst() : !key.isDescending()) ? comparison : -comparison;
      }
    }
    return 0;
  }

  /** Returns bytes whose unsigned order never contradicts {@link #compare}. */
  public Bytes encodePrefix(@Nullable Object[] row) {
    var output = new Encoder();
    for (SortKey key : keys) {
      Object value = row[key.index()];
      output.writeByte((value == null) == key.hasNullsFirst() ? 2 : 3);
      if (value != null) {
        int start = output.getSize();
        encodeValue(value, output);
        for (int index = start; key.isDescending() && index < output.getSize(); index++) {
          output.getArray()[index] ^= (byte) 0xFF;
        }
      }
    }
    output.truncate(Math.min(output.getSize(), MAX_PREFIX_BYTES));
    return output.asBytes();
  }

  /** No encoding is a prefix of another, so inverted bytes have the reverse order. */
  private static void encodeValue(Object value, Encoder output) {
    switch (value) {
      case Long integer -> encodeInteger(BigInteger.valueOf(integer), output);
      case BigDecimal decimal -> encodeInteger(decimal.unscaledValue(), output);
      case Boolean flag -> output.writeByte(flag ? 1 : 0);
      case Double real -> {
        long bits = Double.doubleToLongBits(real);
        encodeValue(bits < 0 ? bits ^ Long.MAX_VALUE : bits, output);
      }
      case Instant time -> {
        encodeValue(time.getEpochSecond(), output);
        encodeValue((long) time.getNano(), output);
      }
      case String text -> {
        for (byte unit : text.getBytes(StandardCharsets.UTF_8)) {
          output.writeByte(unit + 1); // UTF-8 has no 0xFF.
        }
        output.writeByte(0);
      }
      default -> {
        for (Object element : (@Nullable Object[]) value) {
          output.writeByte(element == null ? 1 : 2);
          if (element != null) {
            encodeValue(element, output);
          }
        }
        output.writeByte(0);
      }
    }
  }

  private static void encodeInteger(BigInteger integer, Encoder output) {
    byte[] bytes = integer.toByteArray();
    output.writeByte(0x80 + (integer.signum() < 0 ? -bytes.length : bytes.length));
    output.writeRaw(bytes, 0, bytes.length);
  }
}
