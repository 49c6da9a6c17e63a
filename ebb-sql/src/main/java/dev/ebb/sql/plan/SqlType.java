package dev.ebb.sql.plan;

import java.util.List;
import java.util.stream.Collectors;

/**
 * The type of a column or an expression. Every value may be NULL.
 *
 * @param precision the digits of a decimal, or of a timestamp's fraction
 * @param fields those of a row, or the one element of an array
 */
public record SqlType(Kind kind, int precision, int scale, List<Column> fields) {
  public static final int MAX_DECIMAL_PRECISION = 38;

  public static final SqlType NULL = of(Kind.NULL);
  public static final SqlType BOOLEAN = of(Kind.BOOLEAN);
  public static final SqlType INT = of(Kind.INT);
  public static final SqlType BIGINT = of(Kind.BIGINT);
  public static final SqlType DOUBLE = of(Kind.DOUBLE);
  public static final SqlType STRING = of(Kind.STRING);
  public static final SqlType DATE = of(Kind.DATE);

  /** A family of types. Equal values of one type are equal Java objects. */
  public enum Kind {
    /** The type of a NULL literal without a cast. */
    NULL,
    BOOLEAN,
    /** A {@code Long}, like all integers. */
    TINYINT,
    SMALLINT,
    INT,
    BIGINT,
    /** A {@code BigDecimal} with exactly the type's scale. */
    DECIMAL,
    /** A finite {@code Double} other than -0.0. */
    DOUBLE,
    /** A {@code String} without unpaired surrogates. */
    STRING,
    /** A {@code Long} that counts days from 1970. */
    DATE,
    /** The {@code Instant} at which UTC has this local time. */
    TIMESTAMP,
    /** An {@code Instant}. */
    TIMESTAMP_LTZ,
    /** A {@code Long}. */
    INTERVAL_MONTHS,
    /** A {@code Long}. */
    INTERVAL_MILLIS,
    /** The order of arrival, which has no values and occurs in no finished plan. */
    PROCTIME,
    /** An {@code Object[]}. */
    ROW,
    /** An {@code Object[]}. */
    ARRAY
  }

  public static SqlType of(Kind kind) {
    return new SqlType(kind, 0, 0, List.of());
  }

  public static SqlType ofDecimal(int precision, int scale) {
    return new SqlType(Kind.DECIMAL, precision, scale, List.of());
  }

  public static SqlType ofTimestamp(Kind kind, int precision) {
    return new SqlType(kind, precision, 0, List.of());
  }

  public static SqlType ofRow(List<Column> fields) {
    return new SqlType(Kind.ROW, 0, 0, fields);
  }

  public static SqlType ofArray(SqlType element) {
    return new SqlType(Kind.ARRAY, 0, 0, List.of(new Column("element", element)));
  }

  public SqlType getElementType() {
    return fields.getFirst().type();
  }

  public boolean isInteger() {
    return kind.compareTo(Kind.TINYINT) >= 0 && kind.compareTo(Kind.BIGINT) <= 0;
  }

  public boolean isNumeric() {
    return isInteger() || kind == Kind.DECIMAL || kind == Kind.DOUBLE;
  }

  public boolean isTimestamp() {
    return kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMP_LTZ;
  }

  public boolean isDateOrTimestamp() {
    return kind == Kind.DATE || isTimestamp();
  }

  public boolean isInterval() {
    return kind == Kind.INTERVAL_MONTHS || kind == Kind.INTERVAL_MILLIS;
  }

  public boolean isNested() {
    return kind == Kind.ROW || kind == Kind.ARRAY;
  }

  /** Returns whether this type or one within it is of {@code expectedKind}. */
  public boolean containsKind(Kind expectedKind) {
    return kind == expectedKind
        || fields.stream().anyMatch(field -> field.type().containsKind(expectedKind));
  }

  @Override
  public String toString() {
    return switch (kind) {
      case DECIMAL -> "DECIMAL(" + precision + ", " + scale + ")";
      case TIMESTAMP, TIMESTAMP_LTZ -> kind + "(" + precision + ")";
      case INTERVAL_MONTHS -> "INTERVAL MONTH";
      case INTERVAL_MILLIS -> "INTERVAL SECOND";
      case ROW ->
          fields.stream().map(Column::toString).collect(Collectors.joining(", ", "ROW<", ">"));
      case ARRAY -> "ARRAY<" + getElementType() + ">";
      default -> kind.name();
    };
  }
}
