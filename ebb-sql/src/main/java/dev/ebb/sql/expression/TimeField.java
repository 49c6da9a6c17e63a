package dev.ebb.sql.expression;

/** A field of {@code EXTRACT}. Some are also units of {@code FLOOR} and {@code TIMESTAMPDIFF}. */
public enum TimeField {
  MILLENNIUM,
  CENTURY,
  DECADE,
  ISOYEAR,
  DOY,
  DOW,
  ISODOW,
  EPOCH,
  YEAR,
  QUARTER,
  MONTH,
  WEEK,
  DAY,
  HOUR,
  MINUTE,
  SECOND,
  MILLISECOND,
  MICROSECOND,
  NANOSECOND;

  public boolean isUnit() {
    return compareTo(YEAR) >= 0;
  }
}
