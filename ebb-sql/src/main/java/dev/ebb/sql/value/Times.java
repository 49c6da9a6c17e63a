package dev.ebb.sql.value;

import dev.ebb.sql.plan.SqlType;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.zone.ZoneRules;
import java.util.stream.IntStream;

/** The range and the conversions of dates and timestamps, in the years 1 to 9999. */
public final class Times {
  public static final long SECONDS_PER_DAY = 86_400;

  static final int NANO_DIGITS = 9;

  private static final long MIN_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long MAX_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final int[] NANOS_PER_UNIT =
      IntStream.iterate(1_000_000_000, nanos -> nanos / 10).limit(NANO_DIGITS + 1).toArray();

  private Times() {}

  public static long fitDate(long epochDay) {
    if (epochDay < MIN_DAY || epochDay > MAX_DAY) {
      throw ValueException.ofOverflow(SqlType.DATE);
    }
    return epochDay;
  }

  /** Truncates {@code time} to the precision of {@code type}. */
  public static Instant fitTimestamp(Instant time, SqlType type) {
    long epochDay = getEpochDay(time);
    if (epochDay < MIN_DAY || epochDay > MAX_DAY) {
      throw ValueException.ofOverflow(type);
    }
    return time.minusNanos(
        time.get(ChronoField.NANO_OF_SECOND) % getNanosPerUnit(type.precision()));
  }

  public static long getEpochDay(Instant time) {
    return Math.floorDiv(time.getEpochSecond(), SECONDS_PER_DAY);
  }

  /** Returns the local time of a date or a timestamp. Only a TIMESTAMP_LTZ needs {@code zone}. */
  public static LocalDateTime toLocalTime(Object value, SqlType type, ZoneRules zone) {
    if (value instanceof Instant time) {
      boolean isInstant = type.kind() == SqlType.Kind.TIMESTAMP_LTZ;
      return LocalDateTime.ofEpochSecond(
          time.getEpochSecond(), time.getNano(), isInstant ? zone.getOffset(time) : ZoneOffset.UTC);
    }
    return LocalDate.ofEpochDay((Long) value).atStartOfDay();
  }

  /** A local time that {@code zone} skips or repeats takes the offset before that transition. */
  public static Object fromLocalTime(LocalDateTime time, SqlType type, ZoneRules zone) {
    return switch (type.kind()) {
      case DATE -> fitDate(time.toLocalDate().toEpochDay());
      case TIMESTAMP -> fitTimestamp(time.toInstant(ZoneOffset.UTC), type);
      default -> fitTimestamp(time.toInstant(zone.getOffset(time)), type);
    };
  }

  /** Returns the nanoseconds of the last digit of a fraction with {@code digitCount} digits. */
  static int getNanosPerUnit(int digitCount) {
    return NANOS_PER_UNIT[digitCount];
  }
}
