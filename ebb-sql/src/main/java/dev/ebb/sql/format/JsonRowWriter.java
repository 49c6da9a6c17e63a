package dev.ebb.sql.format;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Encoder;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.TimeWriter;
import dev.ebb.sql.value.Times;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/** Writes rows as JSON objects with every column. Equal rows give equal bytes. */
public final class JsonRowWriter {
  private static final ZoneRules UTC = ZoneOffset.UTC.getRules();

  /** For each column, the comma, its quoted name and the colon. */
  private final byte[][] prefixes;

  private final ValueWriter[] writers;

  /** Writes a value that is not NULL. */
  @FunctionalInterface
  public interface ValueWriter {
    void writeValue(Object value, Encoder output);

    default void writeNullable(@Nullable Object value, Encoder output) {
      if (value == null) {
        output.tryWriteAscii("null");
      } else {
        writeValue(value, output);
      }
    }
  }

  public JsonRowWriter(List<Column> columns) {
    prefixes = new byte[columns.size()][];
    for (int index = 0; index < prefixes.length; index++) {
      var prefix = new Encoder();
      prefix.tryWriteAscii(index == 0 ? "" : ",");
      writeString(columns.get(index).name(), prefix);
      prefix.writeByte(':');
      prefixes[index] = prefix.toByteArray();
    }
    writers =
        columns.stream().map(column -> createWriter(column.type())).toArray(ValueWriter[]::new);
  }

  public void writeRow(@Nullable Object[] row, Encoder output) {
    output.writeByte('{');
    for (int index = 0; index < writers.length; index++) {
      output.writeRaw(prefixes[index], 0, prefixes[index].length);
      writers[index].writeNullable(row[index], output);
    }
    output.writeByte('}');
  }

  public static ValueWriter createWriter(SqlType type) {
    return switch (type.kind()) {
      case TINYINT, SMALLINT, INT, BIGINT, INTERVAL_MONTHS, INTERVAL_MILLIS ->
          (value, output) -> KeyType.LONG.textWriter().accept((Long) value, output);
      case NULL, BOOLEAN, DOUBLE, PROCTIME ->
          (value, output) -> output.tryWriteAscii(value.toString());
      case DECIMAL -> (value, output) -> output.tryWriteAscii(((BigDecimal) value).toPlainString());
      case STRING -> (value, output) -> writeString((String) value, output);
      case DATE, TIMESTAMP, TIMESTAMP_LTZ -> (value, output) -> writeTime(value, type, output);
      case ROW -> {
        var rowWriter = new JsonRowWriter(type.fields());
        yield (value, output) -> rowWriter.writeRow((@Nullable Object[]) value, output);
      }
      case ARRAY -> {
        ValueWriter elementWriter = createWriter(type.getElementType());
        yield (value, output) -> writeArray((@Nullable Object[]) value, elementWriter, output);
      }
    };
  }

  static void writeString(String text, Encoder output) {
    output.writeByte('"');
    if (needsEscapes(text) || !output.tryWriteAscii(text)) {
      var escaped = new StringBuilder();
      JsonStringEncoder.getInstance().quoteAsString(text, escaped);
      KeyType.STRING.textWriter().accept(escaped.toString(), output);
    }
    output.writeByte('"');
  }

  private static boolean needsEscapes(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character == '"' || character == '\\') {
        return true;
      }
    }
    return false;
  }

  private static void writeTime(Object value, SqlType type, Encoder output) {
    output.writeByte('"');
    if (value instanceof Long epochDay) {
      TimeWriter.writeDate(LocalDate.ofEpochDay(epochDay), output);
    } else {
      TimeWriter.writeTimestamp(Times.toLocalTime(value, type, UTC), /* minDigits= */ 0, output);
    }
    output.tryWriteAscii(type.kind() == SqlType.Kind.TIMESTAMP_LTZ ? "Z\"" : "\"");
  }

  private static void writeArray(@Nullable Object[] elements, ValueWriter writer, Encoder output) {
    output.writeByte('[');
    for (int index = 0; index < elements.length; index++) {
      if (index > 0) {
        output.writeByte(',');
      }
      writer.writeNullable(elements[index], output);
    }
    output.writeByte(']');
  }
}
