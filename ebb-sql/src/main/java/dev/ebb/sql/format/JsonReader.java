package dev.ebb.sql.format;

import dev.ebb.api.codec.Bytes;
import dev.ebb.json.DynamicReader;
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
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads JSON as values of a SQL type.
 *
 * @param general defines the result. It reads the value at the parser's token, which is not null.
 * @param direct gives the same result several times faster, or none
 */
record JsonReader(Function<JsonParser, Object> general, DynamicReader direct) {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final ZoneRules UTC = ZoneOffset.UTC.getRules();

  /** A field of an object, and the index of its value in the row. */
  record Member(String name, int index, JsonReader reader) {}

  /** Returns a reader of rows, in which all but the {@code selected} columns are NULL. */
  static JsonReader ofRow(List<Column> columns, Predicate<Column> selected) {
    return ofObject(
        columns.size(),
        IntStream.range(0, columns.size())
            .filter(index -> selected.test(columns.get(index)))
            .mapToObj(
                index ->
                    new Member(columns.get(index).name(), index, ofType(columns.get(index).type())))
            .toList());
  }

  /** Missing fields are NULL, and unknown ones are skipped. */
  static JsonReader ofObject(int size, List<Member> members) {
    Map<String, Member> membersByName =
        members.stream().collect(Collectors.toMap(Member::name, member -> member));
    return new JsonReader(
        parser -> readObject(parser, size, membersByName),
        DynamicReader.ofObject(
            size,
            members.stream()
                .map(each -> new DynamicReader.Member(each.name, each.index, each.reader.direct))
                .toList()));
  }

  static JsonReader ofType(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN -> new JsonReader(JsonReader::readBoolean, DynamicReader.BOOLEAN);
      case BIGINT -> new JsonReader(parser -> readInteger(parser, type), DynamicReader.LONG);
      case TINYINT, SMALLINT, INT ->
          new JsonReader(
              parser -> readInteger(parser, type),
              DynamicReader.LONG.convertWith(value -> Numbers.fitInteger((Long) value, type)));
      case DECIMAL ->
          new JsonReader(parser -> readNumber(parser, type), DynamicReader.DECIMAL)
              .convertWith(value -> Numbers.fitDecimal((BigDecimal) value, type));
      case DOUBLE ->
          new JsonReader(JsonReader::readDouble, DynamicReader.DOUBLE)
              .convertWith(value -> Numbers.fitDouble((Double) value));
      case STRING ->
          new JsonReader(
              JsonReader::readText,
              DynamicReader.STRING.convertWith(text -> checkText((String) text)));
      case DATE, TIMESTAMP, TIMESTAMP_LTZ ->
          new JsonReader(JsonReader::readText, DynamicReader.STRING)
              .convertWith(text -> parseTime((String) text, type));
      case ROW -> ofRow(type.fields(), _ -> true);
      case ARRAY -> {
        JsonReader elements = ofType(type.getElementType());
        yield new JsonReader(
            parser -> readArray(parser, elements), DynamicReader.ofArray(elements.direct));
      }
      case NULL, INTERVAL_MONTHS, INTERVAL_MILLIS, PROCTIME ->
          throw new IllegalArgumentException("no column has the type " + type);
    };
  }

  /** Returns the row of the object that must be all of {@code json}. */
  @Nullable Object[] readDocument(Bytes json) {
    Object row = direct.tryRead(json);
    return (@Nullable Object[]) (row != null ? row : readWithJackson(json));
  }

  Object readWithJackson(Bytes json) {
    try (JsonParser parser =
        FACTORY.createParser(
            ObjectReadContext.empty(), json.array(), json.offset(), json.length())) {
      parser.nextToken();
      Object row = general.apply(parser);
      if (parser.nextToken() != null) {
        throw new ValueException("the JSON object is followed by more text");
      }
      return row;
    }
  }

  private JsonReader convertWith(UnaryOperator<Object> converter) {
    return new JsonReader(general.andThen(converter), direct.convertWith(converter));
  }

  private @Nullable Object readNullable(JsonParser parser) {
    return parser.hasToken(JsonToken.VALUE_NULL) ? null : general.apply(parser);
  }

  private static @Nullable Object[] readObject(
      JsonParser parser, int size, Map<String, Member> members) {
    requireToken(parser, JsonToken.START_OBJECT, "an object");
    var row = new @Nullable Object[size];
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      Member member = members.get(name);
      if (member == null) {
        parser.skipChildren();
        continue;
      }
      try {
        row[member.index] = member.reader.readNullable(parser);
      } catch (ValueException e) {
        throw new ValueException("field '" + name + "': " + e.getMessage());
      }
    }
    return row;
  }

  private static boolean readBoolean(JsonParser parser) {
    String text = readText(parser);
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw ValueException.ofInvalidText(text, SqlType.BOOLEAN);
    }
    return Boolean.parseBoolean(text);
  }

  private static double readDouble(JsonParser parser) {
    return parser.currentToken().isNumeric()
        ? parser.getDoubleValue()
        : readNumber(parser, SqlType.DOUBLE).doubleValue();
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
    return checkText(parser.currentToken().isStructStart() ? copyJson(parser) : parser.getString());
  }

  private static String checkText(String text) {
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

  private static @Nullable Object[] readArray(JsonParser parser, JsonReader elementReader) {
    requireToken(parser, JsonToken.START_ARRAY, "an array");
    var elements = new ArrayList<@Nullable Object>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(elementReader.readNullable(parser));
    }
    return elements.toArray();
  }

  private static void requireToken(JsonParser parser, JsonToken expected, String description) {
    if (!parser.hasToken(expected)) {
      throw new ValueException("the JSON value is not " + description);
    }
  }
}
