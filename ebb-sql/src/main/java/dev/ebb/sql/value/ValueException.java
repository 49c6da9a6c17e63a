package dev.ebb.sql.value;

import dev.ebb.sql.plan.SqlType;

/**
 * A value is malformed or out of range. The message is published with the row, and again with its
 * retraction, so it must depend on nothing but the row.
 */
public final class ValueException extends RuntimeException {
  private static final int MAX_QUOTED_LENGTH = 100;

  public ValueException(String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }

  public static ValueException ofOverflow(SqlType type) {
    return new ValueException("the value is out of range for " + type);
  }

  public static ValueException ofInvalidText(String text, Object target) {
    String start =
        text.codePoints()
            .limit(MAX_QUOTED_LENGTH)
            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
            .toString();
    return new ValueException(
        "'" + start + (start.length() < text.length() ? "..." : "") + "' is not a valid " + target);
  }
}
