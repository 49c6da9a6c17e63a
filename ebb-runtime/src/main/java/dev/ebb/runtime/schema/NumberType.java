package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.BuiltIn;
import dev.ebb.api.codec.Schema.Scalar;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The numeric types, between which a field's values are converted exactly or not at all. */
@SuppressWarnings("ImmutableEnumChecker") // Schemas and these functions are immutable.
enum NumberType {
  BYTE(Scalar.BYTE, Byte.SIZE, number -> (long) number.byteValueExact()),
  SHORT(Scalar.SHORT, Short.SIZE, number -> (long) number.shortValueExact()),
  INT(Scalar.INT, Integer.SIZE, number -> (long) number.intValueExact()),
  LONG(Scalar.LONG, Long.SIZE, BigDecimal::longValueExact),
  BIG_INTEGER(
      new BuiltIn("java.math.BigInteger"), Integer.MAX_VALUE, BigDecimal::toBigIntegerExact),
  FLOAT(Scalar.FLOAT, Float.PRECISION, BigDecimal::floatValue),
  DOUBLE(Scalar.DOUBLE, Double.PRECISION, BigDecimal::doubleValue),
  BIG_DECIMAL(new BuiltIn("java.math.BigDecimal"), Integer.MAX_VALUE, number -> number);

  private final Schema schema;
  private final int precisionBits;
  private final Function<BigDecimal, Object> factory;

  NumberType(Schema schema, int precisionBits, Function<BigDecimal, Object> factory) {
    this.schema = schema;
    this.precisionBits = precisionBits;
    this.factory = factory;
  }

  static @Nullable NumberType findType(Schema schema) {
    return Arrays.stream(values())
        .filter(type -> type.schema.equals(schema))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether this type has every finite value of {@code other}. */
  boolean includesType(NumberType other) {
    return precisionBits >= other.precisionBits && (hasFractions() || !other.hasFractions());
  }

  /** Returns a converter to this type, which passes a number that it lacks to {@code failure}. */
  Converter createConverter(Converter failure) {
    return (datum, results) ->
        convertNumber((Number) ((Datum.Leaf) datum).value())
            .<Datum>map(Datum.Leaf::new)
            .orElseGet(() -> failure.convert(datum, results));
  }

  private boolean hasFractions() {
    return compareTo(FLOAT) >= 0;
  }

  /** A floating-point number counts as the decimal that it prints as. */
  private Optional<Object> convertNumber(Number number) {
    if ((number instanceof Double || number instanceof Float)
        && !Double.isFinite(number.doubleValue())) {
      return switch (this) {
        case FLOAT -> Optional.of(number.floatValue());
        case DOUBLE -> Optional.of(number.doubleValue());
        default -> Optional.empty();
      };
    }
    try {
      var decimal = new BigDecimal(number.toString());
      return Optional.of(factory.apply(decimal))
          .filter(converted -> new BigDecimal(converted.toString()).compareTo(decimal) == 0);
    } catch (ArithmeticException | NumberFormatException _) {
      return Optional.empty();
    }
  }
}
