package dev.ebb.sql.oracle;

import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.SqlType.Kind;

/** Flink's result types, written again, so that a wrong rule in the compiler gives wrong rows. */
final class ExpectedTypes {
  private ExpectedTypes() {}

  static SqlType getCommonType(SqlType left, SqlType right) {
    if (left.kind() == Kind.DOUBLE || right.kind() == Kind.DOUBLE) {
      return SqlType.DOUBLE;
    }
    if (left.isInteger() && right.isInteger()) {
      return Domain.countBits(left) > Domain.countBits(right) ? left : right;
    }
    if (!left.isNumeric()) {
      return left.precision() >= right.precision() ? left : right;
    }
    int digits = Math.max(getPrecision(left) - left.scale(), getPrecision(right) - right.scale());
    int precision = Math.min(38, digits + Math.max(left.scale(), right.scale()));
    return SqlType.ofDecimal(precision, precision - digits);
  }

  static SqlType getArithmeticType(String operator, SqlType left, SqlType right) {
    int p1 = getPrecision(left);
    int s1 = left.scale();
    int p2 = getPrecision(right);
    int s2 = right.scale();
    if (operator.equals("%") && s1 + s2 == 0) {
      return right;
    }
    if (getCommonType(left, right).kind() != Kind.DECIMAL) {
      return getCommonType(left, right);
    }
    int scale =
        switch (operator) {
          case "*" -> s1 + s2;
          case "/" -> Math.max(6, s1 + p2 + 1);
          default -> Math.max(s1, s2);
        };
    int precision =
        switch (operator) {
          case "*" -> p1 + p2 + 1;
          case "/" -> p1 - s1 + s2 + scale;
          case "%" -> Math.min(p1 - s1, p2 - s2) + scale;
          default -> Math.max(p1 - s1, p2 - s2) + scale + 1;
        };
    return precision <= 38
        ? SqlType.ofDecimal(precision, scale)
        : SqlType.ofDecimal(38, Math.max(scale - (precision - 38), Math.min(scale, 6)));
  }

  static SqlType getRoundedType(SqlType type, int digitCount) {
    int scale = Math.max(0, digitCount);
    return type.kind() == Kind.DECIMAL && digitCount < type.scale()
        ? SqlType.ofDecimal(Math.min(38, type.precision() - type.scale() + scale + 1), scale)
        : type;
  }

  private static int getPrecision(SqlType type) {
    return type.isInteger()
        ? Long.toString(~(-1L << (Domain.countBits(type) - 1))).length()
        : type.precision();
  }
}
