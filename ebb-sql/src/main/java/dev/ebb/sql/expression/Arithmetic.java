package dev.ebb.sql.expression;

import dev.ebb.sql.plan.ScalarFunction;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.Numbers;
import dev.ebb.sql.value.ValueException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;

/** Operations on numbers, which fail instead of wrapping around. */
final class Arithmetic {
  /** Rounding to more digits than this, in either direction, has the same result for any number. */
  private static final int MAX_ROUNDED_DIGITS = 400;

  private Arithmetic() {}

  /** The operands are doubles if {@code type} is, and otherwise integers or decimals. */
  static BinaryOperator<Object> createOperator(ScalarFunction function, SqlType type) {
    if (type.kind() == SqlType.Kind.DOUBLE) {
      return (left, right) ->
          Numbers.fitDouble(applyToDoubles(function, (Double) left, (Double) right));
    }
    if (type.kind() == SqlType.Kind.DECIMAL) {
      return (left, right) ->
          Numbers.fitDecimal(applyToDecimals(function, left, right, type), type);
    }
    return (left, right) ->
        left instanceof Long leftInteger && right instanceof Long rightInteger
            ? applyToIntegers(function, leftInteger, rightInteger, type)
            : Numbers.fitInteger(applyToDecimals(function, left, right, type), type);
  }

  static Object negateNumber(Object number, SqlType type) {
    return switch (number) {
      case Long integer -> applyToIntegers(ScalarFunction.SUBTRACT, 0, integer, type);
      case Double real -> Numbers.fitDouble(-real);
      default -> ((BigDecimal) number).negate();
    };
  }

  static Object getAbsoluteValue(Object number, SqlType type) {
    return ((Number) number).doubleValue() < 0 ? negateNumber(number, type) : number;
  }

  static Object roundNumber(Object number, long digitCount, SqlType type) {
    BigDecimal decimal = Numbers.toDecimal(number);
    int scale = Math.clamp(digitCount, -MAX_ROUNDED_DIGITS, MAX_ROUNDED_DIGITS);
    BigDecimal rounded = decimal.setScale(Math.min(scale, decimal.scale()), RoundingMode.HALF_UP);
    return switch (number) {
      case Long _ -> Numbers.fitInteger(rounded, type);
      case Double _ -> Numbers.fitDouble(rounded.doubleValue());
      default -> Numbers.fitDecimal(rounded, type);
    };
  }

  static Object floorNumber(Object number) {
    return switch (number) {
      case Double real -> Math.floor(real);
      case BigDecimal decimal -> decimal.setScale(0, RoundingMode.FLOOR);
      default -> number;
    };
  }

  private static long applyToIntegers(
      ScalarFunction function, long left, long right, SqlType type) {
    try {
      return Numbers.fitInteger(
          switch (function) {
            case ADD -> Math.addExact(left, right);
            case SUBTRACT -> Math.subtractExact(left, right);
            case MULTIPLY -> Math.multiplyExact(left, right);
            case DIVIDE -> Math.divideExact(left, checkDivisor(right, right == 0));
            default -> left % checkDivisor(right, right == 0);
          },
          type);
    } catch (ArithmeticException _) {
      throw ValueException.ofOverflow(type);
    }
  }

  private static double applyToDoubles(ScalarFunction function, double left, double right) {
    return switch (function) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      default -> left / checkDivisor(right, right == 0);
    };
  }

  private static BigDecimal applyToDecimals(
      ScalarFunction function, Object leftNumber, Object rightNumber, SqlType type) {
    BigDecimal left = Numbers.toDecimal(leftNumber);
    BigDecimal right = Numbers.toDecimal(rightNumber);
    return switch (function) {
      case ADD -> left.add(right);
      case SUBTRACT -> left.subtract(right);
      case MULTIPLY -> left.multiply(right);
      case DIVIDE ->
          left.divide(checkDivisor(right, right.signum() == 0), type.scale(), RoundingMode.HALF_UP);
      default -> left.remainder(checkDivisor(right, right.signum() == 0));
    };
  }

  private static <T> T checkDivisor(T divisor, boolean isZero) {
    if (isZero) {
      throw new ValueException("division by zero");
    }
    return divisor;
  }
}
