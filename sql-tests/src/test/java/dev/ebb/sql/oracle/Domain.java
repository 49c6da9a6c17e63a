package dev.ebb.sql.oracle;

import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.SqlType.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/** A family of types, with few values, so that rows collide, and with the extreme ones. */
enum Domain {
  BOOLEAN("boolean", SqlType.BOOLEAN),
  INTEGER(
      "bigint", SqlType.INT, SqlType.BIGINT, SqlType.of(Kind.TINYINT), SqlType.of(Kind.SMALLINT)),
  DECIMAL("numeric", SqlType.ofDecimal(5, 2), SqlType.ofDecimal(38, 10), SqlType.ofDecimal(20, 0)),
  DOUBLE("float8", SqlType.DOUBLE),
  STRING("text", SqlType.STRING),
  /** Like all times, it is a {@code timestamp} in PostgreSQL, and an instant is that of UTC. */
  DATE("timestamp", SqlType.DATE),
  TIMESTAMP(
      "timestamp", SqlType.ofTimestamp(Kind.TIMESTAMP, 3), SqlType.ofTimestamp(Kind.TIMESTAMP, 6)),
  INSTANT("timestamp", SqlType.ofTimestamp(Kind.TIMESTAMP_LTZ, 3)),
  PAIR("pair", createPairType()),
  INTEGERS("bigint[]", SqlType.ofArray(SqlType.INT)),
  PAIRS("pair[]", SqlType.ofArray(createPairType()));

  static final List<Domain> NUMBERS = List.of(INTEGER, INTEGER, DECIMAL, DOUBLE);
  static final List<Domain> TIMES = List.of(DATE, TIMESTAMP, INSTANT);
  static final List<Domain> SCALARS = List.of(values()).subList(0, PAIR.ordinal());

  /** Longer than the sort keys of the state. */
  private static final String LONG_PREFIX = "x".repeat(1100);

  private static final List<List<String>> EXTREME_STRINGS =
      List.of(
          List.of("😀", "a😀b", "～", "a～"),
          List.of(" 12 ", "-1.5", "true", "2024-02-29", "2023-02-29", "1969-12-31 23:59:59.9999"),
          List.of(LONG_PREFIX + "a", LONG_PREFIX + "b", "\"\\\n'", "%_"));

  final String postgresType;
  final List<SqlType> types;

  Domain(String postgresType, SqlType... types) {
    this.postgresType = postgresType;
    this.types = List.of(types);
  }

  static Domain of(SqlType type) {
    return Arrays.stream(values())
        .filter(domain -> domain.types.stream().anyMatch(own -> haveEqualKinds(own, type)))
        .findFirst()
        .orElseThrow();
  }

  static int countBits(SqlType integerType) {
    return Byte.SIZE << (integerType.kind().ordinal() - Kind.TINYINT.ordinal());
  }

  /** Returns a value as an input topic has it. */
  static String chooseJson(SqlType type, Choices choices) {
    if (choices.chooseWithPercent(15)) {
      return "null";
    }
    if (type.isNested()) {
      return type.kind() == Kind.ROW
          ? type.fields().stream()
              .map(field -> "\"" + field.name() + "\":" + chooseJson(field.type(), choices))
              .collect(Collectors.joining(",", "{", "}"))
          : choices.createList(0, 3, () -> chooseJson(type.getElementType(), choices)).toString();
    }
    String text = chooseText(type, choices);
    return type.isNumeric() || type.equals(SqlType.BOOLEAN)
        ? text
        : JsonMapper.shared().writeValueAsString(text + (of(type) == INSTANT ? "Z" : ""));
  }

  static String chooseText(SqlType type, Choices choices) {
    boolean isExtreme = choices.chooseExtreme();
    return switch (of(type)) {
      case BOOLEAN -> choices.chooseText("true", "false");
      case INTEGER -> {
        long min = -1L << (countBits(type) - 1);
        yield isExtreme
            ? choices.chooseFrom(List.of(min, ~min, min, ~min, -1L, 45L)).toString()
            : choices.chooseText("0", "1", "2");
      }
      case DECIMAL ->
          isExtreme
              ? choices.chooseText("", "-")
                  + "9".repeat(type.precision() - type.scale())
                  + (type.scale() == 0 ? "" : "." + "9".repeat(type.scale()))
              : choices.chooseText("0", "1", "2.00", "-1.5", "0.125");
      case DOUBLE ->
          isExtreme
              ? choices.chooseText(
                  "1.7976931348623157E308",
                  "-1.0E308",
                  "4.9E-324",
                  "9.223372036854776E18",
                  "1.0E16")
              : choices.chooseText("0.0", "-0.0", "1.0", "0.1", "-2.5");
      case STRING ->
          isExtreme
              ? choices.chooseFrom(choices.chooseThemed(EXTREME_STRINGS))
              : choices.chooseText("", "a", "A", "a,b", "1");
      case DATE ->
          isExtreme
              ? choices.chooseText("0001-01-01", "9999-12-31", "1969-12-31")
              : choices.chooseText("2024-01-31", "2024-02-29", "2024-03-31", "2021-01-03");
      case TIMESTAMP, INSTANT ->
          isExtreme
              ? choices.chooseText(
                  "0001-01-01 00:00:00",
                  "9999-12-31 23:59:59.999",
                  "1969-12-31 23:59:59." + "9".repeat(type.precision()))
              // Berlin skips and repeats the hour from 2:00, at 1:00 in UTC.
              : choices.chooseText(
                  "2024-01-31 00:00:00",
                  "2024-03-31 02:30:00.5",
                  "2024-10-27 00:30:00",
                  "2024-10-27 01:30:00",
                  "2024-10-27 02:30:00");
      case PAIR, INTEGERS, PAIRS -> throw new IllegalArgumentException(type + " has no text");
    };
  }

  private static boolean haveEqualKinds(SqlType left, SqlType right) {
    return left.kind() == right.kind()
        && (left.kind() != Kind.ARRAY
            || left.getElementType().isNested() == right.getElementType().isNested());
  }

  private static SqlType createPairType() {
    return SqlType.ofRow(List.of(new Column("x", SqlType.INT), new Column("y", SqlType.STRING)));
  }
}
