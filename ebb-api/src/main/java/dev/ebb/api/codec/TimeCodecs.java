package dev.ebb.api.codec;

import static dev.ebb.api.codec.FunctionCodec.ofPart;
import static dev.ebb.api.codec.FunctionCodec.ofParts;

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

  private TimeCodecs() {}

  private static void writeCalendar(GregorianCalendar calendar, Encoder encoder) {
    Codecs.STRING.encode(calendar.getTimeZone().getID(), encoder);
    Primitives.writeBoolean(calendar.isLenient(), encoder);
    encoder.writeByte(calendar.getFirstDayOfWeek());
    encoder.writeByte(calendar.getMinimalDaysInFirstWeek());
    encoder.writeSignedVarLong(calendar.getTimeInMillis());
  }

  private static GregorianCalendar readCalendar(Decoder decoder) {
    var calendar = new GregorianCalendar(TimeZone.getTimeZone(Codecs.STRING.decode(decoder)));
    calendar.setLenient(Primitives.readBoolean(decoder));
    calendar.setFirstDayOfWeek(decoder.readByte());
    calendar.setMinimalDaysInFirstWeek(decoder.readByte());
    calendar.setTimeInMillis(decoder.readSignedVarLong());
    return calendar;
  }
}
