package dev.ebb.sql.expression;

import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.Numbers;
import dev.ebb.sql.value.Times;
import dev.ebb.sql.value.ValueException;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAdjusters;
import java.time.temporal.TemporalQueries;
import java.time.zone.ZoneRules;
import java.util.Locale;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The functions of dates and timestamps. */
public final class TimeFunctions {
  private static final ZoneRules UTC = ZoneOffset.UTC.getRules();
  private static final long MILLIS_PER_DAY = Times.SECONDS_PER_DAY * 1000;
  private static final long MAX_MONTHS = 10_000 * 12;

  private TimeFunctions() {}

  public static DateTimeFormatter parsePattern(String pattern) {
    try {
      return DateTimeFormatter.ofPattern(pattern, Locale.US);
    } catch (IllegalArgumentException _) {
      throw ValueException.ofInvalidText(pattern, "time pattern");
    }
  }

  /** As in Flink, a day has 24 hours, and the months of a TIMESTAMP_LTZ are those of UTC. */
  static BinaryOperator<Object> createAdder(SqlType type, SqlType intervalType) {
    if (intervalType.kind() == SqlType.Kind.INTERVAL_MONTHS) {
      return (time, months) ->
          Times.fromLocalTime(
              Times.toLocalTime(time, type, UTC)
                  .plusMonths(Math.clamp((Long) months, -MAX_MONTHS, MAX_MONTHS)),
              type,
              UTC);
    }
    if (type.kind() == SqlType.Kind.DATE) {
      return (day, millis) -> Times.fitDate((Long) day + (Long) millis / MILLIS_PER_DAY);
    }
    return (time, millis) -> Times.fitTimestamp(((Instant) time).plusMillis((Long) millis), type);
  }

  /** As in Flink, a week starts on Sunday. */
  static UnaryOperator<Object> createFloor(TimeField unit, SqlType type, ZoneRules zone) {
    return value -> {
      LocalDateTime time = Times.toLocalTime(value, type, zone);
      LocalDateTime day = time.truncatedTo(ChronoUnit.DAYS);
      LocalDateTime start =
          switch (unit) {
            case YEAR -> day.withDayOfYear(1);
            case QUARTER -> day.with(IsoFields.DAY_OF_QUARTER, 1);
            case MONTH -> day.withDayOfMonth(1);
            case WEEK -> day.with(TemporalAdjusters.previousOrSame(DayOfWeek.SUNDAY));
            default -> time.truncatedTo(toChronoUnit(unit));
          };
      // An hour that the zone repeats must keep its offset.
      return value instanceof Instant instant && unit.compareTo(TimeField.HOUR) >= 0
          ? Times.fitTimestamp(instant.minus(Duration.between(start, time)), type)
          : Times.fromLocalTime(start, type, zone);
    };
  }

  static UnaryOperator<Object> createExtractor(TimeField field, SqlType type, ZoneRules zone) {
    ZoneRules fieldZone = field == TimeField.EPOCH ? UTC : zone;
    return value -> extractField(field, Times.toLocalTime(value, type, fieldZone));
  }

  /** Returns how many whole units lie between the two times, in UTC. */
  static long countUnits(TimeField unit, Instant start, Instant end) {
    try {
      return Numbers.fitInteger(
          switch (unit) {
            case YEAR -> countMonths(start, end) / 12;
            case QUARTER -> countMonths(start, end) / 3;
            case MONTH -> countMonths(start, end);
            default -> Duration.between(start, end).dividedBy(toChronoUnit(unit).getDuration());
          },
          SqlType.INT);
    } catch (ArithmeticException _) {
      throw ValueException.ofOverflow(SqlType.INT);
    }
  }

  /** Takes a timestamp and a pattern. Only a TIMESTAMP_LTZ has an offset to print. */
  static Evaluator compileFormatter(Evaluator[] arguments, SqlType type, ZoneRules zone) {
    Function<String, DateTimeFormatter> parser =
        Constant.cacheIfConstant(arguments[1], TimeFunctions::parsePattern);
    return Strict.ofBinary(
        arguments,
        (value, pattern) -> {
          var time = (Instant) value;
          try {
            return parser
                .apply((String) pattern)
                .format(
                    type.kind() == SqlType.Kind.TIMESTAMP_LTZ
                        ? time.atZone(zone.getOffset(time))
                        : Times.toLocalTime(time, type, zone));
          } catch (DateTimeException _) {
            throw ValueException.ofInvalidText((String) pattern, "pattern for a " + type);
          }
        });
  }

  /** {@code precision} is 0 for seconds since 1970, and 3 for milliseconds. */
  static Instant fromEpoch(Object number, long precision, SqlType type) {
    if (precision != 0 && precision != 3) {
      throw new ValueException("the precision must be 0 or 3, but is " + precision);
    }
    long millis =
        number instanceof Long integer && precision == 3
            ? integer
            : Numbers.fitInteger(
                Numbers.toDecimal(number).scaleByPowerOfTen(3 - (int) precision), type);
    return Times.fitTimestamp(Instant.ofEpochMilli(millis), type);
  }

  /** Takes a text and a pattern. The time is in {@code zone}, unless the text has an offset. */
  static Evaluator compileParser(Evaluator[] arguments, SqlType type, ZoneRules zone) {
    Function<String, DateTimeFormatter> parser =
        Constant.cacheIfConstant(arguments[1], TimeFunctions::parsePattern);
    return Strict.ofBinary(
        arguments,
        (text, pattern) -> {
          try {
            TemporalAccessor parsed = parser.apply((String) pattern).parse((String) text);
            LocalTime time = parsed.query(TemporalQueries.localTime());
            ZoneOffset offset = parsed.query(TemporalQueries.offset());
            return Times.fromLocalTime(
                LocalDate.from(parsed).atTime(time == null ? LocalTime.MIDNIGHT : time),
                type,
                offset == null ? zone : offset.getRules());
          } catch (DateTimeException _) {
            throw ValueException.ofInvalidText((String) text, "time for its pattern");
          }
        });
  }

  /** As in Flink, Sunday is day 1, and the fields below a second are only the fraction. */
  private static long extractField(TimeField field, LocalDateTime time) {
    return switch (field) {
      case MILLENNIUM -> (time.getYear() + 999) / 1000;
      case CENTURY -> (time.getYear() + 99) / 100;
      case DECADE -> time.getYear() / 10;
      case ISOYEAR -> time.get(IsoFields.WEEK_BASED_YEAR);
      case DOY -> time.getDayOfYear();
      case DOW -> time.getDayOfWeek().getValue() % 7 + 1;
      case ISODOW -> time.getDayOfWeek().getValue();
      case EPOCH -> time.toEpochSecond(ZoneOffset.UTC);
      case YEAR -> time.getYear();
      case QUARTER -> time.get(IsoFields.QUARTER_OF_YEAR);
      case MONTH -> time.getMonthValue();
      case WEEK -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case DAY -> time.getDayOfMonth();
      case HOUR -> time.getHour();
      case MINUTE -> time.getMinute();
      case SECOND -> time.getSecond();
      case MILLISECOND -> time.get(ChronoField.MILLI_OF_SECOND);
      case MICROSECOND -> time.get(ChronoField.MICRO_OF_SECOND);
      case NANOSECOND -> time.get(ChronoField.NANO_OF_SECOND);
    };
  }

  /** Counts the months that can be added to the earlier time without passing the later one. */
  private static long countMonths(Instant start, Instant end) {
    if (end.isBefore(start)) {
      return -countMonths(/* start= */ end, /* end= */ start);
    }
    OffsetDateTime from = start.atOffset(ZoneOffset.UTC);
    OffsetDateTime to = end.atOffset(ZoneOffset.UTC);
    long monthCount =
        to.getLong(ChronoField.PROLEPTIC_MONTH) - from.getLong(ChronoField.PROLEPTIC_MONTH);
    return from.plusMonths(monthCount).isAfter(to) ? monthCount - 1 : monthCount;
  }

  private static ChronoUnit toChronoUnit(TimeField unit) {
    return switch (unit) {
      case WEEK -> ChronoUnit.WEEKS;
      case DAY -> ChronoUnit.DAYS;
      case HOUR -> ChronoUnit.HOURS;
      case MINUTE -> ChronoUnit.MINUTES;
      case SECOND -> ChronoUnit.SECONDS;
      case MILLISECOND -> ChronoUnit.MILLIS;
      case MICROSECOND -> ChronoUnit.MICROS;
      case NANOSECOND -> ChronoUnit.NANOS;
      default -> throw new IllegalArgumentException(unit + " has no fixed duration");
    };
  }
}
