package dev.ebb.cli.options;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Parses numbers with units. */
public final class Quantities {
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,15}(?:\\.\\d+)?) ?([a-z]*)");

  private static final Map<String, Long> NANOS_PER_UNIT =
      Map.of(
          "ms",
          1_000_000L,
          "s",
          1_000_000_000L,
          "m",
          60_000_000_000L,
          "h",
          3_600_000_000_000L,
          "d",
          86_400_000_000_000L);

  private static final Map<String, Long> BYTES_PER_UNIT =
      Map.of("", 1L, "k", 1L << 10, "m", 1L << 20, "g", 1L << 30, "t", 1L << 40);

  private Quantities() {}

  /** Parses {@code 300ms}, {@code 1.5s}, {@code 2m}, {@code 1h} or {@code 0}. */
  public static Duration parseDuration(String text) {
    if (text.matches("[\\d.]+ ?M")) {
      throw new TypeConversionException(
          "'" + text + "' is ambiguous: write minutes as in 6m, and months in days, as in 180d");
    }
    return text.equals("0")
        ? Duration.ZERO
        : Duration.ofNanos(
            parseQuantity(text, "", NANOS_PER_UNIT, "a duration such as 300ms, 10s or 2m"));
  }

  /** Parses {@code 4096}, {@code 512m} or {@code 1.5GiB}. All units are powers of 1024. */
  public static long parseByteCount(String text) {
    return parseQuantity(text, "i?b$", BYTES_PER_UNIT, "a size such as 512m or 2g");
  }

  private static long parseQuantity(
      String text, String ignoredSuffix, Map<String, Long> units, String expected) {
    Matcher matcher =
        QUANTITY.matcher(text.toLowerCase(Locale.ROOT).replaceFirst(ignoredSuffix, ""));
    Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (unit == null) {
      throw new TypeConversionException("'" + text + "' is not " + expected);
    }
    var value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit));
    if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
      throw new TypeConversionException("'" + text + "' is too large");
    }
    return value.longValue();
  }
}
