package dev.ebb.sql.plan;

/**
 * The functions and operators of expressions. A retraction must evaluate as its insertion did, so a
 * constant's results never change: other behavior needs a new constant.
 *
 * <p>The compiler has cast the arguments, so that those that are compared or merged have one
 * representation. A time unit is a first argument, as a string literal.
 */
public enum ScalarFunction {
  /** Takes any number of arguments. One that is false decides, even if another fails. */
  AND(false),
  /** Takes any number of arguments. One that is true decides, even if another fails. */
  OR(false),
  NOT(false),
  IS_NULL(false),
  IS_NOT_DISTINCT_FROM(false),
  EQUAL(false),
  LESS(false),
  LESS_OR_EQUAL(false),
  GREATER(false),
  GREATER_OR_EQUAL(false),
  IN(false),
  /** Takes pairs of a condition and a result, and then the default result. */
  CASE(false),
  COALESCE(false),
  /** Only the second argument is cast, and the first must be compared in that type. */
  NULLIF(false),
  /** Fails for NULL. The second argument is the name of the output's column. */
  REQUIRE_NOT_NULL(true),
  CAST(true),
  TRY_CAST(false),
  ADD(true),
  SUBTRACT(true),
  MULTIPLY(true),
  DIVIDE(true),
  MOD(true),
  NEGATE(true),
  ABS(true),
  ROUND(true),
  FLOOR(false),
  LIKE(false),
  LIKE_ESCAPE(true),
  CHAR_LENGTH(false),
  SUBSTRING(false),
  /** Takes BOTH, LEADING or TRAILING, the characters to remove, and the string. */
  TRIM(false),
  UPPER(false),
  LOWER(false),
  REPLACE(true),
  CONCAT(true),
  CONCAT_WS(true),
  SPLIT_INDEX(false),
  REGEXP_EXTRACT(true),
  ADD_INTERVAL(true),
  FLOOR_TIME(true),
  EXTRACT(false),
  TIMESTAMPDIFF(true),
  DATE_FORMAT(true),
  /** Takes a number and its precision, or a text, a pattern and perhaps a {@link StoredZone}. */
  TO_TIMESTAMP_LTZ(true),
  ROW(false),
  ARRAY(false),
  /** Takes a row or an array, and an index from 1. */
  ELEMENT_AT(false),
  CARDINALITY(false);

  private final boolean canFail;

  ScalarFunction(boolean canFail) {
    this.canFail = canFail;
  }

  public boolean canFail() {
    return canFail;
  }
}
