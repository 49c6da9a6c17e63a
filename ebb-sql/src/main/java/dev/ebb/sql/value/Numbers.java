package dev.ebb.sql.value;

import dev.ebb.sql.plan.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.regex.Pattern;

/** Brings numbers into the range and the representation of their types. */
public final class Numbers {
  private static final int MAX_TEXT_LENGTH = 1000;
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?+(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?+\\d{1,9}+)?+");

  private Numbers() {}

  /** Returns {@code value}, or throws if it is outside the integer or interval {@code type}. */
  public static long fitInteger(long value, SqlType type) {
    boolean isInRange =
        switch (type.kind()) {
          case TINYINT -> value == (byte) value;
          case SMALLINT -> value == (short) value;
          case INT -> value == (int) value;
          default -> true;
        };
    if (!isInRange) {
      throw ValueException.ofOverflow(type);
    }
    return value;
  }

  /** Drops the fraction of {@code value}. */
  public static long fitInteger(BigDecimal value, SqlType type) {
    BigInteger integer =
        round(value, 0, RoundingMode.DOWN, /* maxIntegerDigits= */ 19, type).toBigInteger();
    if (integer.bitLength() >= Long.SIZE) {
      throw ValueException.ofOverflow(type);
    }
    return fitInteger(integer.longValue(), type);
  }

  /** Rounds {@code value} half up to the scale of {@code type}. */
  public static BigDecimal fitDecimal(BigDecimal value, SqlType type) {
    BigDecimal rounded =
        round(value, type.scale(), RoundingMode.HALF_UP, type.precision() - type.scale(), type);
    if (rounded.precision() > type.precision()) {
      throw ValueException.ofOverflow(type);
    }
    return rounded;
  }

  public static double fitDouble(double value) {
    if (!Double.isFinite(value)) {
      throw ValueException.ofOverflow(SqlType.DOUBLE);
    }
    return value + 0.0; // Turns -0.0 into 0.0.
  }

  /** Converts a number of any type. A double counts as its shortest decimal text. */
  public static BigDecimal toDecimal(Object number) {
    return switch (number) {
      case Long integer -> BigDecimal.valueOf(integer);
      case Double real -> BigDecimal.valueOf(real);
      default -> (BigDecimal) number;
    };
  }

  /** Parses a number between optional spaces, on the way to {@code type}. */
  public static BigDecimal parseNumber(String text, SqlType type) {
    String trimmed = text.trim();
    if (trimmed.length() > MAX_TEXT_LENGTH || !NUMBER.matcher(trimmed).matches()) {
      throw ValueException.ofInvalidText(text, type);
    }
    return new BigDecimal(trimmed);
  }

  /** Decides extreme exponents first, for which {@code setScale} would take minutes. */
  private static BigDecimal round(
      BigDecimal value, int scale, RoundingMode mode, int maxIntegerDigits, SqlType type) {
    if (value.scale() == scale) {
      return value;
    }
    long integerDigits = (long) value.precision() - value.scale();
    if (value.signum() == 0 || integerDigits < -scale) {
      return BigDecimal.valueOf(0, scale);
    }
    if (integerDigits > maxIntegerDigits) {
      throw ValueException.ofOverflow(type);
    }
    return value.setScale(scale, mode);
  }
}
