package dev.ebb.runtime.schema;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/** Shows the values of Avro's logical types to an operator. */
public final class LogicalTypes {
  private static final Pattern DECIMAL = Pattern.compile("decimal-\\d{1,9}");
  private static final Pattern TIME =
      Pattern.compile("(time|timestamp|local-timestamp)-(millis|micros|nanos)");

  private LogicalTypes() {}

  /**
   * Returns a decimal or a text, or nothing if {@code raw} is no value of a known type.
   *
   * @param name such as {@code date}, or {@code decimal-2} for that scale
   * @param raw a number, a string or a {@code byte[]}
   */
  public static Optional<Object> renderValue(String name, Object raw) {
    try {
      return Optional.ofNullable(
          switch (raw) {
            case byte[] bytes when bytes.length > 0 && DECIMAL.matcher(name).matches() ->
                new BigDecimal(new BigInteger(bytes), Integer.parseInt(getSuffix(name)));
            case byte[] bytes when name.equals("uuid") && bytes.length == 2 * Long.BYTES -> {
              ByteBuffer buffer = ByteBuffer.wrap(bytes);
              yield new UUID(buffer.getLong(), buffer.getLong()).toString();
            }
            case String text when name.equals("uuid") -> text;
            case Number days when name.equals("date") ->
                LocalDate.ofEpochDay(days.longValue()).toString();
            case Number amount when TIME.matcher(name).matches() ->
                renderTime(name, amount.longValue()).toString();
            default -> null;
          });
    } catch (ArithmeticException | DateTimeException _) {
      return Optional.empty();
    }
  }

  private static Object renderTime(String name, long amount) {
    ChronoUnit unit = ChronoUnit.valueOf(getSuffix(name).toUpperCase(Locale.ROOT));
    if (name.startsWith("time-")) {
      return LocalTime.ofNanoOfDay(unit.getDuration().multipliedBy(amount).toNanos());
    }
    Instant time = Instant.EPOCH.plus(amount, unit);
    return name.startsWith("local-") ? LocalDateTime.ofInstant(time, ZoneOffset.UTC) : time;
  }

  private static String getSuffix(String name) {
    return name.substring(name.lastIndexOf('-') + 1);
  }
}
