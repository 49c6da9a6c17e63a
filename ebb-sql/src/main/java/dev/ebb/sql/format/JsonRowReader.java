package dev.ebb.sql.format;

import dev.ebb.api.codec.Bytes;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.Numbers;
import dev.ebb.sql.value.TimeParser;
import dev.ebb.sql.value.Times;
import dev.ebb.sql.value.ValueException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.Named;

/** Reads JSON objects as rows. Missing fields are NULL, and unknown ones are skipped. */
final class JsonRowReader {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final ZoneRules UTC = ZoneOffset.UTC.getRules();

  /** Reads the value that starts at the parser's token, which is not {@code null}. */
  @FunctionalInterface
  private interface ValueReader {
    Object readValue(JsonParser parser);
  }

  private final List<Column> columns;
  private final PropertyNameMatcher nameMatcher;
  private final ValueReader[] readers;

  JsonRowReader(List<Column> columns) {
    this.columns = columns;
    nameMatcher =
        FACTORY.constructNameMatcher(
            columns.stream().map(column -> Named.fromString(column.name())).toList(),
            /* alreadyInterned= */ false);
    readers =
        columns.stream().map(column -> createReader(column.type())).toArray(ValueReader[]::new);
  }

  /** Calls {@code reader} at the start of the object that must be all of {@code json}. */
  static <T> T readDocument(Bytes json, Function<JsonParser, T> reader) {
    try (JsonParser parser =
        FACTORY.createParser(
            ObjectReadContext.empty(), json.array(), json.offset(), json.length())) {
      parser.nextToken();
      requireToken(parser, JsonToken.START_OBJECT, "an object");
      T result = reader.apply(parser);
      if (parser.nextToken() != null) {
        throw new ValueException("the JSON object is followed by more text");
      }
      return result;
    }
  }

  @Nullable Object[] readRow(JsonParser parser) {
    requireToken(parser, JsonToken.START_OBJECT, "an object");
    var row = new @Nullable Object[readers.length];
    while (true) {
      int index = parser.nextNameMatch(nameMatcher);
      if (index == PropertyNameMatcher.MATCH_END_OBJECT) {
        return row;
      }
      JsonToken token = parser.nextToken();
      if (index < 0) {
        parser.skipChildren();
        continue;
      }
      try {
        row[index] = token == JsonToken.VALUE_NULL ? null : readers[index].readValue(parser);
      } catch (ValueException e) {
        throw new ValueException("field '" + columns.get(index).name() + "': " + e.getMessage());
      }
    }
  }

  private static ValueReader createReader(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN -> JsonRowReader::readBoolean;
      case TINYINT, SMALLINT, INT, BIGINT -> parser -> readInteger(parser, type);
      case DECIMAL -> parser -> Numbers.fitDecimal(readNumber(parser, type), type);
      case DOUBLE ->
          parser ->
              Numbers.fitDouble(
                  parser.currentToken().isNumeric()
                      ? parser.getDoubleValue()
                      : readNumber(parser, type).doubleValue());
      case STRING -> JsonRowReader::readText;
      case DATE, TIMESTAMP, TIMESTAMP_LTZ -> parser -> parseTime(readText(parser), type);
      case ROW -> new JsonRowReader(type.fields())::readRow;
      case ARRAY -> {
        ValueReader elementReader = createReader(type.getElementType());
        yield parser -> readArray(parser, elementReader);
      }
      case NULL, INTERVAL_MONTHS, INTERVAL_MILLIS, PROCTIME ->
          throw new IllegalArgumentException("no column has the type " + type);
    };
  }

  private static boolean readBoolean(JsonParser parser) {
    String text = readText(parser);
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw ValueException.ofInvalidText(text, SqlType.BOOLEAN);
    }
    return Boolean.parseBoolean(text);
  }

  private static long readInteger(JsonParser parser, SqlType type) {
    if (parser.isExpectedNumberIntToken()
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      return Numbers.fitInteger(parser.getLongValue(), type);
    }
    BigDecimal number = readNumber(parser, type);
    long integer = Numbers.fitInteger(number, type);
    if (number.compareTo(BigDecimal.valueOf(integer)) != 0) {
      throw ValueException.ofInvalidText(parser.getString(), type);
    }
    return integer;
  }

  /** Also accepts a string, as which Debezium and JavaScript send large numbers. */
  private static BigDecimal readNumber(JsonParser parser, SqlType type) {
    return parser.currentToken().isNumeric()
        ? parser.getDecimalValue()
        : Numbers.parseNumber(readText(parser), type);
  }

  /** Returns a string's content, or the JSON of any other value. */
  private static String readText(JsonParser parser) {
    String text = parser.currentToken().isStructStart() ? copyJson(parser) : parser.getString();
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && !Character.isSupplementaryCodePoint(text.codePointAt(index++))) {
        throw new ValueException("the string has an unpaired surrogate");
      }
    }
    return text;
  }

  private static String copyJson(JsonParser parser) {
    var json = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), json)) {
      generator.copyCurrentStructureExact(parser);
    }
    return json.toString();
  }

  private static Object parseTime(String text, SqlType type) {
    TimeParser.Result parsed = TimeParser.parseTime(text, type);
    ZoneOffset offset = parsed.offset();
    if (parsed.hasTime() != type.isTimestamp()
        || (offset != null) != (type.kind() == SqlType.Kind.TIMESTAMP_LTZ)) {
      String example =
          switch (type.kind()) {
            case DATE -> "2024-05-01";
            case TIMESTAMP -> "2024-05-01 10:00:00.5";
            default -> "2024-05-01 10:00:00.5Z";
          };
      throw ValueException.ofInvalidText(text, type + ", such as '" + example + "'");
    }
    return offset != null
        ? Times.fitTimestamp(parsed.localTime().toInstant(offset), type)
        : Times.fromLocalTime(parsed.localTime(), type, UTC);
  }

  private static @Nullable Object[] readArray(JsonParser parser, ValueReader elementReader) {
    requireToken(parser, JsonToken.START_ARRAY, "an array");
    var elements = new ArrayList<@Nullable Object>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(parser.hasToken(JsonToken.VALUE_NULL) ? null : elementReader.readValue(parser));
    }
    return elements.toArray();
  }

  private static void requireToken(JsonParser parser, JsonToken expected, String description) {
    if (!parser.hasToken(expected)) {
      throw new ValueException("the JSON value is not " + description);
    }
  }
}
