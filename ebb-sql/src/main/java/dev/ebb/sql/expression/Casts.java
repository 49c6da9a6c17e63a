package dev.ebb.sql.expression;

import dev.ebb.api.codec.Encoder;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.Numbers;
import dev.ebb.sql.value.TimeParser;
import dev.ebb.sql.value.TimeWriter;
import dev.ebb.sql.value.Times;
import dev.ebb.sql.value.ValueException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The conversions between types, for values that are not NULL. */
public final class Casts {
  private Casts() {}

  public static boolean isSupported(SqlType from, SqlType to) {
    if (from.kind() == SqlType.Kind.NULL || from.equals(to)) {
      return true;
    }
    boolean isString = from.kind() == SqlType.Kind.STRING;
    return switch (to.kind()) {
      case BOOLEAN -> isString || from.isInteger();
      case TINYINT, SMALLINT, INT, BIGINT, DECIMAL, DOUBLE ->
          isString || from.isNumeric() || from.kind() == SqlType.Kind.BOOLEAN;
      case DATE, TIMESTAMP, TIMESTAMP_LTZ -> isString || from.isDateOrTimestamp();
      case STRING ->
          !from.isInterval()
              && from.fields().stream().allMatch(field -> isSupported(field.type(), to));
      case ROW, ARRAY ->
          from.kind() == to.kind()
              && from.fields().size() == to.fields().size()
              && IntStream.range(0, to.fields().size())
                  .allMatch(index -> isSupported(getType(from, index), getType(to, index)));
      case NULL, INTERVAL_MONTHS, INTERVAL_MILLIS, PROCTIME -> false;
    };
  }

  static UnaryOperator<Object> create(SqlType from, SqlType to, ZoneRules zone) {
    if (from.kind() == SqlType.Kind.NULL || from.equals(to)) {
      return value -> value;
    }
    return switch (to.kind()) {
      case BOOLEAN ->
          value -> value instanceof String text ? parseBoolean(text) : (Long) value != 0;
      case TINYINT, SMALLINT, INT, BIGINT, INTERVAL_MONTHS, INTERVAL_MILLIS ->
          value -> toInteger(value, to);
      case DECIMAL -> value -> Numbers.fitDecimal(toDecimal(value, to), to);
      case DOUBLE ->
          value ->
              Numbers.fitDouble(
                  (value instanceof Number number ? number : toDecimal(value, to)).doubleValue());
      case STRING -> value -> formatValue(value, from, zone);
      case DATE, TIMESTAMP, TIMESTAMP_LTZ -> value -> toTime(value, from, to, zone);
      case ROW, ARRAY -> createNested(from, to, zone);
      case NULL, PROCTIME -> throw new IllegalArgumentException("no value has the type " + to);
    };
  }

  static @Nullable Object tryCast(UnaryOperator<Object> cast, Object value) {
    try {
      return cast.apply(value);
    } catch (ValueException _) {
      return null;
    }
  }

  private static boolean parseBoolean(String text) {
    return switch (text.trim().toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0" -> false;
      default -> throw ValueException.ofInvalidText(text, SqlType.BOOLEAN);
    };
  }

  private static long toInteger(Object value, SqlType type) {
    return switch (value) {
      case Long integer -> Numbers.fitInteger(integer, type);
      case Double real -> Numbers.fitInteger(new BigDecimal(real), type);
      case String text when text.indexOf('e') >= 0 || text.indexOf('E') >= 0 ->
          throw ValueException.ofInvalidText(text, type);
      default -> Numbers.fitInteger(toDecimal(value, type), type);
    };
  }

  private static BigDecimal toDecimal(Object value, SqlType type) {
    return switch (value) {
      case String text -> Numbers.parseNumber(text, type);
      case Boolean flag -> flag ? BigDecimal.ONE : BigDecimal.ZERO;
      default -> Numbers.toDecimal(value);
    };
  }

  private static Object toTime(Object value, SqlType from, SqlType to, ZoneRules zone) {
    if (value instanceof String text) {
      TimeParser.Result parsed = TimeParser.parseTime(text.trim(), to);
      return parsed.offset() != null && to.kind() == SqlType.Kind.TIMESTAMP_LTZ
          ? Times.fitTimestamp(parsed.localTime().toInstant(parsed.offset()), to)
          : Times.fromLocalTime(parsed.localTime(), to, zone);
    }
    return from.kind() == to.kind()
        ? Times.fitTimestamp((Instant) value, to)
        : Times.fromLocalTime(Times.toLocalTime(value, from, zone), to, zone);
  }

  private static String formatValue(@Nullable Object value, SqlType type, ZoneRules zone) {
    if (value == null) {
      return "NULL";
    }
    return switch (type.kind()) {
      case BOOLEAN -> (Boolean) value ? "TRUE" : "FALSE";
      case DECIMAL -> ((BigDecimal) value).toPlainString();
      case DATE -> LocalDate.ofEpochDay((Long) value).toString();
      case TIMESTAMP, TIMESTAMP_LTZ -> {
        var text = new Encoder();
        TimeWriter.writeTimestamp(Times.toLocalTime(value, type, zone), type.precision(), text);
        yield text.asBytes().decodeUtf8();
      }
      case ROW, ARRAY -> {
        boolean isRow = type.kind() == SqlType.Kind.ROW;
        var text = new StringJoiner(", ", isRow ? "(" : "[", isRow ? ")" : "]");
        var elements = (@Nullable Object[]) value;
        for (int index = 0; index < elements.length; index++) {
          text.add(formatValue(elements[index], getType(type, isRow ? index : 0), zone));
        }
        yield text.toString();
      }
      default -> value.toString();
    };
  }

  private static UnaryOperator<Object> createNested(SqlType from, SqlType to, ZoneRules zone) {
    List<UnaryOperator<Object>> casts =
        IntStream.range(0, to.fields().size())
            .mapToObj(index -> create(getType(from, index), getType(to, index), zone))
            .toList();
    return value -> {
      @Nullable Object[] elements = ((@Nullable Object[]) value).clone();
      for (int index = 0; index < elements.length; index++) {
        Object element = elements[index];
        if (element != null) {
          elements[index] = casts.get(to.kind() == SqlType.Kind.ROW ? index : 0).apply(element);
        }
      }
      return elements;
    };
  }

  private static SqlType getType(SqlType nested, int fieldIndex) {
    return nested.fields().get(fieldIndex).type();
  }
}
