package dev.ebb.json;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * Reads the numbers that stand for times in JSON. Each method throws {@link DateTimeException}
 * unless its number has exactly one plausible meaning. Pipelines have no use for this class.
 */
public final class EpochNumbers {
  private static final List<ChronoUnit> UNITS =
      List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

  /** From 1980 on. An earlier time is also one before the year 12000 in the next larger unit. */
  private static final BigDecimal MIN_SECONDS =
      BigDecimal.valueOf(Instant.parse("1980-01-01T00:00:00Z").getEpochSecond());

  private static final BigDecimal MAX_SECONDS =
      BigDecimal.valueOf(Instant.parse("2200-01-01T00:00:00Z").getEpochSecond());
  private static final BigDecimal MAX_DAYS = BigDecimal.valueOf(100_000);
  private static final BigInteger NANOS_PER_SECOND = BigInteger.valueOf(1_000_000_000);
  private static final int NANOS_SCALE = 9;

  /** Keeps an exponent such as that of 1e999999999 from being expanded. */
  private static final int MAX_DIGIT_COUNT = 40;

  private EpochNumbers() {}

  /** Takes the unit in which {@code number} is 10 to 230 years before or after 1970. */
  public static Instant inferInstant(BigDecimal number) {
    checkSize(number);
    for (ChronoUnit unit : UNITS) {
      BigDecimal seconds = toSeconds(number, unit).abs();
      if (seconds.signum() == 0
          || (seconds.compareTo(MIN_SECONDS) >= 0 && seconds.compareTo(MAX_SECONDS) < 0)) {
        return Instant.EPOCH.plus(toDuration(number, unit));
      }
    }
    throw new DateTimeException("its unit is ambiguous");
  }

  /** Takes {@code number} for days since 1970, or for digits such as 20260701. */
  public static LocalDate inferDate(BigDecimal number) {
    checkSize(number);
    BigDecimal integer = number.setScale(0, RoundingMode.DOWN);
    if (integer.compareTo(number) != 0) {
      throw new DateTimeException("it has a fraction");
    }
    if (integer.abs().compareTo(MAX_DAYS) < 0) {
      return LocalDate.ofEpochDay(integer.longValue());
    }
    if (integer.precision() != "yyyyMMdd".length() || integer.signum() < 0) {
      throw new DateTimeException("it is neither days since 1970 nor a date such as 20260701");
    }
    return LocalDate.parse(integer.toPlainString(), DateTimeFormatter.BASIC_ISO_DATE);
  }

  static Duration toDuration(BigDecimal number, ChronoUnit unit) {
    checkSize(number);
    BigInteger[] parts =
        toSeconds(number, unit)
            .setScale(NANOS_SCALE, RoundingMode.HALF_EVEN)
            .unscaledValue()
            .divideAndRemainder(NANOS_PER_SECOND);
    if (parts[0].bitLength() >= Long.SIZE - 2) {
      throw new DateTimeException("it is out of range");
    }
    return Duration.ofSeconds(parts[0].longValue(), parts[1].longValue());
  }

  private static BigDecimal toSeconds(BigDecimal number, ChronoUnit unit) {
    Duration length = unit.getDuration();
    return number.multiply(
        BigDecimal.valueOf(length.getSeconds())
            .add(BigDecimal.valueOf(length.getNano(), NANOS_SCALE)));
  }

  private static void checkSize(BigDecimal number) {
    if (number.precision() > MAX_DIGIT_COUNT || Math.abs((long) number.scale()) > MAX_DIGIT_COUNT) {
      throw new DateTimeException("it is out of range");
    }
  }
}
