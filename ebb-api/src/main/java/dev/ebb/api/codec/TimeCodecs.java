package dev.ebb.api.codec;

import static dev.ebb.api.codec.FunctionCodec.ofPart;
import static dev.ebb.api.codec.FunctionCodec.ofParts;

import dev.ebb.api.compat.CodecRules;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.TimeZone;

/** The codecs of times that have several parts. Each keeps all digits, the offset and the zone. */
@SuppressWarnings("JavaUtilDate") // Pipelines choose these types.
final class TimeCodecs {
  static final Codec<Instant> INSTANT =
      ofParts(
          Codecs.LONG,
          Instant::getEpochSecond,
          Codecs.INT,
          Instant::getNano,
          (seconds, nanos) -> Instant.ofEpochSecond(seconds, nanos));
  static final Codec<Duration> DURATION =
      ofParts(
          Codecs.LONG,
          Duration::getSeconds,
          Codecs.INT,
          Duration::getNano,
          (seconds, nanos) -> Duration.ofSeconds(seconds, nanos));
  static final Codec<LocalDate> LOCAL_DATE =
      ofPart(Codecs.LONG, LocalDate::toEpochDay, LocalDate::ofEpochDay);
  static final Codec<LocalTime> LOCAL_TIME =
      ofPart(Codecs.LONG, LocalTime::toNanoOfDay, LocalTime::ofNanoOfDay);
  static final Codec<LocalDateTime> LOCAL_DATE_TIME =
      ofParts(
          LOCAL_DATE,
          LocalDateTime::toLocalDate,
          LOCAL_TIME,
          LocalDateTime::toLocalTime,
          LocalDateTime::of);
  static final Codec<ZoneOffset> ZONE_OFFSET =
      ofPart(Codecs.INT, ZoneOffset::getTotalSeconds, ZoneOffset::ofTotalSeconds);
  static final Codec<ZoneId> ZONE_ID = ofPart(Codecs.STRING, ZoneId::getId, ZoneId::of);
  static final Codec<OffsetTime> OFFSET_TIME =
      ofParts(
          LOCAL_TIME, OffsetTime::toLocalTime, ZONE_OFFSET, OffsetTime::getOffset, OffsetTime::of);
  static final Codec<OffsetDateTime> OFFSET_DATE_TIME =
      ofParts(
          LOCAL_DATE_TIME,
          OffsetDateTime::toLocalDateTime,
          ZONE_OFFSET,
          OffsetDateTime::getOffset,
          OffsetDateTime::of);
  static final Codec<ZonedDateTime> ZONED_DATE_TIME =
      ofParts(
          OFFSET_DATE_TIME,
          ZonedDateTime::toOffsetDateTime,
          ZONE_ID,
          ZonedDateTime::getZone,
          OffsetDateTime::atZoneSameInstant);
  static final Codec<YearMonth> YEAR_MONTH =
      ofParts(Codecs.INT, YearMonth::getYear, Codecs.INT, YearMonth::getMonthValue, YearMonth::of);
  static final Codec<GregorianCalendar> CALENDAR =
      new FunctionCodec<>(TimeCodecs::writeCalendar, TimeCodecs::readCalendar);

  private static final long DEFAULT_GREGORIAN_CHANGE_MS =
      Instant.parse("1582-10-15T00:00:00Z").toEpochMilli();

  /** It is no day of the week, which follows otherwise. */
  private static final byte GREGORIAN_CHANGE_MARKER = -1;

  private TimeCodecs() {}

  /** Returns the id of {@code zone}, or throws if that would be decoded with other rules. */
  static String formatZone(TimeZone zone) {
    TimeZone decoded = TimeZone.getTimeZone(zone.getID());
    if (!(decoded.getID().equals(zone.getID()) && decoded.hasSameRules(zone))
        && !CodecRules.isFourthRelease()) {
      throw new UnsupportedTypeException(
          "the time zone " + zone.getID(),
          "its id does not select its rules",
          "create it with TimeZone.getTimeZone, or use a ZoneId");
    }
    return zone.getID();
  }

  /**
   * Returns a calendar with the default Gregorian change, unlike {@link GregorianCalendar#from}.
   */
  static GregorianCalendar createCalendar(ZonedDateTime time) {
    GregorianCalendar calendar = GregorianCalendar.from(time);
    calendar.setGregorianChange(new Date(DEFAULT_GREGORIAN_CHANGE_MS));
    return calendar;
  }

  private static void writeCalendar(GregorianCalendar calendar, Encoder encoder) {
    long changeMs = calendar.getGregorianChange().getTime();
    // A key's bytes must never change.
    boolean storesChange =
        changeMs != DEFAULT_GREGORIAN_CHANGE_MS
            && !KeyEncoding.isActive()
            && !CodecRules.isFourthRelease();
    Codecs.STRING.encode(formatZone(calendar.getTimeZone()), encoder);
    Primitives.writeBoolean(calendar.isLenient(), encoder);
    if (storesChange) {
      encoder.writeByte(GREGORIAN_CHANGE_MARKER);
      encoder.writeLong(changeMs);
    }
    encoder.writeByte(calendar.getFirstDayOfWeek());
    encoder.writeByte(calendar.getMinimalDaysInFirstWeek());
    encoder.writeSignedVarLong(calendar.getTimeInMillis());
  }

  private static GregorianCalendar readCalendar(Decoder decoder) {
    var calendar = new GregorianCalendar(TimeZone.getTimeZone(Codecs.STRING.decode(decoder)));
    calendar.setLenient(Primitives.readBoolean(decoder));
    if (decoder.trySkipByte(GREGORIAN_CHANGE_MARKER)) {
      calendar.setGregorianChange(new Date(decoder.readLong()));
    }
    calendar.setFirstDayOfWeek(decoder.readByte());
    calendar.setMinimalDaysInFirstWeek(decoder.readByte());
    calendar.setTimeInMillis(decoder.readSignedVarLong());
    return calendar;
  }
}
