package dev.ebb.examples.fleet.telemetry;

import dev.ebb.api.codec.Bytes;
import java.math.BigDecimal;
import java.util.Arrays;
import tools.jackson.core.io.NumberInput;

/**
 * The fields of one JSON object, reused from record to record. A repeated field's last value wins.
 */
final class FieldValues {
  /** Marks a number that has a fraction, or that is too large for a {@code long}. */
  static final long NOT_AN_INTEGER = -1;

  private static final int FIELD_COUNT = Field.values().length;

  // Bytes, since storing an enum constant in a long-lived array costs a garbage collector barrier.
  private static final byte MISSING = 0;
  private static final byte NUMBER = 1;
  private static final byte STRING = 2;
  private static final byte OTHER = 3;

  private final byte[] kinds = new byte[FIELD_COUNT];
  private final double[] doubles = new double[FIELD_COUNT];
  private final long[] integers = new long[FIELD_COUNT];
  private final Bytes[] strings = new Bytes[FIELD_COUNT];

  void clear() {
    Arrays.fill(kinds, MISSING);
  }

  /**
   * Sets the nearest {@code double} of a number, and its exact value or {@link #NOT_AN_INTEGER}.
   */
  void setNumber(Field field, double value, long integer) {
    kinds[field.index] = NUMBER;
    doubles[field.index] = value;
    integers[field.index] = integer;
  }

  /** Sets a number from its text, which is valid JSON. */
  void setNumber(Field field, String text) {
    double value = NumberInput.parseDouble(text, /* useFastParser= */ true);
    setNumber(field, value, value == Math.rint(value) ? parseInteger(text) : NOT_AN_INTEGER);
  }

  void setString(Field field, Bytes utf8) {
    kinds[field.index] = STRING;
    strings[field.index] = utf8;
  }

  /** Records that the value is null, a boolean, an array or an object. */
  void setOther(Field field) {
    kinds[field.index] = OTHER;
  }

  boolean isMissing(Field field) {
    return kinds[field.index] == MISSING;
  }

  int getInt(Field field) throws InvalidTelemetryException {
    return (int) getLong(field, Integer.MAX_VALUE);
  }

  long getLong(Field field, long maximum) throws InvalidTelemetryException {
    long value = integers[field.index];
    if (kinds[field.index] != NUMBER || value < 0 || value > maximum) {
      throw createException(field, "an integer from 0 to " + maximum);
    }
    return value;
  }

  double getDouble(Field field, int minimum, int maximum) throws InvalidTelemetryException {
    double value = doubles[field.index];
    if (kinds[field.index] != NUMBER || value < minimum || value > maximum) {
      throw createException(field, "a number from " + minimum + " to " + maximum);
    }
    return value;
  }

  Bytes getString(Field field) throws InvalidTelemetryException {
    if (kinds[field.index] != STRING) {
      throw createException(field, "a string");
    }
    return strings[field.index];
  }

  private static long parseInteger(String text) {
    try {
      return new BigDecimal(text).longValueExact();
    } catch (ArithmeticException | NumberFormatException _) {
      return NOT_AN_INTEGER;
    }
  }

  private InvalidTelemetryException createException(Field field, String expectation) {
    return new InvalidTelemetryException(
        "field '"
            + field.jsonName
            + (isMissing(field) ? "' is missing" : "' must be " + expectation));
  }
}
