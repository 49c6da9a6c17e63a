package dev.ebb.json.jackson;

import java.math.BigDecimal;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.util.JsonParserDelegate;

/**
 * Makes a decimal without a declared type a {@link BigDecimal} if a {@link Double} would change its
 * value, and leaves all others as doubles.
 */
public final class ExactDecimalParser extends JsonParserDelegate {
  ExactDecimalParser(JsonParser parser) {
    super(parser);
  }

  /** Returns whether {@code decimal} has the value that its nearest double is printed with. */
  public static boolean fitsDouble(BigDecimal decimal) {
    double nearest = decimal.doubleValue();
    return Double.isFinite(nearest) && BigDecimal.valueOf(nearest).compareTo(decimal) == 0;
  }

  @Override
  public NumberTypeFP getNumberTypeFP() {
    return needsBigDecimal() ? NumberTypeFP.BIG_DECIMAL : super.getNumberTypeFP();
  }

  @Override
  public Number getNumberValue() {
    return needsBigDecimal() ? getDecimalValue() : super.getNumberValue();
  }

  @Override
  public Object getNumberValueDeferred() {
    try {
      return needsBigDecimal() ? getDecimalValue() : super.getNumberValueDeferred();
    } catch (NumberFormatException _) {
      return getString(); // The exponent overflows, which matters only if the field is read.
    }
  }

  /** Parses the text, since {@link #getDecimalValue} would change the token's number type. */
  private boolean needsBigDecimal() {
    return hasToken(JsonToken.VALUE_NUMBER_FLOAT)
        && !isNaN()
        && !fitsDouble(new BigDecimal(getString()));
  }
}
