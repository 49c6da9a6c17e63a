package dev.ebb.sql.compiler.typing;

import static dev.ebb.sql.plan.SqlType.MAX_DECIMAL_PRECISION;

import dev.ebb.sql.plan.AggregateFunction;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.ScalarFunction;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.SqlType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Flink's result types. They are Ebb's own code, so no upgrade of Calcite can change a plan's. */
public final class TypeRules {
  /** A result that exceeds the precision keeps at least this much of its scale. */
  private static final int MIN_ADJUSTED_SCALE = 6;

  private TypeRules() {}

  /** Returns the type to which CASE, COALESCE and UNION convert {@code types}. */
  public static SqlType findCommonType(List<SqlType> types) {
    return types.stream()
        .reduce(SqlType.NULL, (left, right) -> mergeTypes(left, right, MAX_DECIMAL_PRECISION));
  }

  /** Returns a type that holds the values of all {@code types}, even beyond the usual precision. */
  static SqlType findComparedType(List<SqlType> types) {
    return types.stream()
        .reduce(SqlType.NULL, (left, right) -> mergeTypes(left, right, 2 * MAX_DECIMAL_PRECISION));
  }

  /** Returns whether an INSERT converts {@code from} to {@code to} without a CAST. */
  public static boolean isAssignable(SqlType from, SqlType to) {
    if (from.kind() == Kind.NULL) {
      return true;
    }
    return switch (to.kind()) {
      case TINYINT, SMALLINT, INT, BIGINT ->
          from.isInteger() && from.kind().compareTo(to.kind()) <= 0;
      case DECIMAL, DOUBLE -> from.isNumeric();
      case DATE -> from.kind() == Kind.DATE || from.kind() == Kind.TIMESTAMP;
      case TIMESTAMP, TIMESTAMP_LTZ -> from.isTimestamp();
      default ->
          haveEqualShape(from, to)
              && IntStream.range(0, to.fields().size())
                  .allMatch(
                      index ->
                          isAssignable(
                              from.fields().get(index).type(), to.fields().get(index).type()));
    };
  }

  public static SqlType getAggregateType(AggregateFunction function, SqlType argument) {
    boolean isSum = function == AggregateFunction.SUM || function == AggregateFunction.AVG;
    if (function == AggregateFunction.COUNT_ROWS || function == AggregateFunction.COUNT) {
      return SqlType.BIGINT;
    }
    if (isSum ? !argument.isNumeric() : argument.isNested()) {
      throw new TypingException(function + " does not take " + argument);
    }
    if (!isSum || argument.kind() != Kind.DECIMAL) {
      return argument;
    }
    int minScale = function == AggregateFunction.AVG ? MIN_ADJUSTED_SCALE : 0;
    return SqlType.ofDecimal(MAX_DECIMAL_PRECISION, Math.max(minScale, argument.scale()));
  }

  static SqlType getArithmeticType(ScalarFunction function, SqlType left, SqlType right) {
    if (function == ScalarFunction.MOD && left.scale() == 0 && right.scale() == 0) {
      return right;
    }
    SqlType common = findCommonType(List.of(left, right));
    if (common.kind() != Kind.DECIMAL) {
      return common;
    }
    int leftDigits = countIntegerDigits(left);
    int rightDigits = countIntegerDigits(right);
    int maxScale = Math.max(left.scale(), right.scale());
    return switch (function) {
      case MULTIPLY -> adjustDecimal(leftDigits + rightDigits + 1, left.scale() + right.scale());
      case DIVIDE ->
          adjustDecimal(
              leftDigits + right.scale(),
              Math.max(MIN_ADJUSTED_SCALE, left.scale() + rightDigits + right.scale() + 1));
      case MOD -> adjustDecimal(Math.min(leftDigits, rightDigits), maxScale);
      default -> adjustDecimal(Math.max(leftDigits, rightDigits) + 1, maxScale);
    };
  }

  static SqlType getRoundedType(SqlType type, long digitCount) {
    if (type.kind() != Kind.DECIMAL || digitCount >= type.scale()) {
      return type;
    }
    int scale = (int) Math.max(0, digitCount);
    return SqlType.ofDecimal(
        Math.min(MAX_DECIMAL_PRECISION, countIntegerDigits(type) + 1 + scale), scale);
  }

  private static SqlType mergeTypes(SqlType left, SqlType right, int maxPrecision) {
    if (left.kind() == Kind.NULL || left.equals(right)) {
      return right;
    }
    if (right.kind() == Kind.NULL) {
      return left;
    }
    SqlType wider = left.kind().compareTo(right.kind()) >= 0 ? left : right;
    if (left.isNumeric() && right.isNumeric()) {
      if (wider.kind() != Kind.DECIMAL) {
        return wider;
      }
      int digits = Math.max(countIntegerDigits(left), countIntegerDigits(right));
      int scale = Math.min(Math.max(left.scale(), right.scale()), maxPrecision - digits);
      return SqlType.ofDecimal(digits + scale, scale);
    }
    if (left.isDateOrTimestamp() && right.isDateOrTimestamp()) {
      return SqlType.ofTimestamp(wider.kind(), Math.max(left.precision(), right.precision()));
    }
    if (!haveEqualShape(left, right)) {
      throw new TypingException(left + " and " + right + " have no common type; add a CAST");
    }
    var fields = new ArrayList<Column>();
    for (Column field : left.fields()) {
      SqlType other = right.fields().get(fields.size()).type();
      fields.add(new Column(field.name(), mergeTypes(field.type(), other, maxPrecision)));
    }
    return new SqlType(left.kind(), 0, 0, fields);
  }

  private static boolean haveEqualShape(SqlType left, SqlType right) {
    return left.kind() == right.kind() && left.fields().size() == right.fields().size();
  }

  private static SqlType adjustDecimal(int integerDigits, int scale) {
    if (integerDigits + scale <= MAX_DECIMAL_PRECISION) {
      return SqlType.ofDecimal(integerDigits + scale, scale);
    }
    return SqlType.ofDecimal(
        MAX_DECIMAL_PRECISION,
        Math.max(MAX_DECIMAL_PRECISION - integerDigits, Math.min(scale, MIN_ADJUSTED_SCALE)));
  }

  private static int countIntegerDigits(SqlType type) {
    return switch (type.kind()) {
      case TINYINT -> 3;
      case SMALLINT -> 5;
      case INT -> 10;
      case BIGINT -> 19;
      default -> type.precision() - type.scale();
    };
  }
}
