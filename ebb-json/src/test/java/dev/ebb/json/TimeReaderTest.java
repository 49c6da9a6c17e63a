package dev.ebb.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.ebb.api.Format;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import java.lang.reflect.RecordComponent;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.json.JsonMapper;

class TimeReaderTest {
  private static final List<String> INSTANT_FIELDS =
      List.of("instant", "offset", "zoned", "date", "timestamp", "calendar");
  private static final Format<Times> FORMAT = Json.createFormat(Times.class);

  record Times(
      Instant instant,
      OffsetDateTime offset,
      ZonedDateTime zoned,
      Date date,
      Timestamp timestamp,
      Calendar calendar,
      LocalDateTime local,
      LocalDate day,
      LocalTime clock,
      Duration duration,
      DayOfWeek weekday,
      List<Instant> list,
      Optional<Instant> optional,
      @NumericTime(ChronoUnit.MILLIS) Instant declared,
      @NumericTime(ChronoUnit.MICROS) List<LocalTime> declaredClocks,
      @NumericTime(ChronoUnit.MILLIS) Duration declaredDuration,
      @NumericTime(ChronoUnit.MILLIS) LocalDate declaredDay,
      @JsonFormat(pattern = "MINUTES") Duration minutes,
      @JsonFormat(pattern = "dd.MM.yyyy") LocalDate patternedDay,
      @JsonFormat(pattern = "yyyyMMddHH") LocalDateTime patternedDigits,
      @JsonFormat(pattern = "dd.MM.yyyy") Date patternedDate) {}

  record Numbers(
      Instant instant,
      Date date,
      Duration duration,
      LocalDate day,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER_INT) Instant integer,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant decimal) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1782907200",
        "1782907200.0",
        "1.7829072e9",
        "1782907200000",
        "1782907200000000",
        "1782907200000000000",
        "\"1782907200\"",
        "\"1782907200000\"",
        "\"2026-07-01T12:00:00Z\"",
        "\"2026-07-01t12:00:00z\"",
        "\"2026-07-01T12:00Z\"",
        "\"20260701T120000Z\"",
        "\"2026-07-01 14:00:00+02\"",
        "\"2026-07-01T17:30:00,000+0530\"",
        "\"2026-07-01 12:00:00 UTC\"",
        "\"2026-07-01 08:00:00 -0400 EDT\"",
        "\"Wed, 1 Jul 2026 12:00:00 GMT\""
      })
  void readsEachSpellingOfOneInstant(String json) {
    assertThat(INSTANT_FIELDS)
        .map(field -> readField(field, json))
        .containsOnly("2026-07-01T12:00:00Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1",
        "86400",
        "20260701",
        "202607011200",
        "20260701120000",
        "253402300799",
        "253402300799000",
        "1e999999999",
        "\"2026-02-30T12:00:00Z\"",
        "\"2026-13-01T12:00:00Z\"",
        "\"2026-07-01T25:00:00Z\"",
        "\"31 Jun 2026 12:00:00 GMT\"",
        "\"04/03/2026\""
      })
  void rejectsAnAmbiguousOrImpossibleInstantAndNamesItsField(String json) {
    INSTANT_FIELDS.forEach(field -> verifyRejection(field, json));
  }

  @Test
  void infersTheUnitOfAnyTimeInItsRange() {
    var random = new Random(1);
    for (int index = 0; index < 2000; index++) {
      long seconds = random.nextLong(315_532_800, 7_258_118_400L) * (random.nextBoolean() ? 1 : -1);
      long unitsPerSecond = (long) Math.pow(1000, random.nextInt(4));
      long fraction = seconds < 0 ? 0 : random.nextLong(unitsPerSecond);

      assertThat(readField("instant", Long.toString(seconds * unitsPerSecond + fraction)))
          .isEqualTo(
              Instant.ofEpochSecond(seconds, fraction * (1_000_000_000 / unitsPerSecond))
                  .toString());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          instant          | 0                           | 1970-01-01T00:00:00Z
          instant          | 1782907200.123456789        | 2026-07-01T12:00:00.123456789Z
          instant          | "2026-07-01T12:00:00"       |
          offset           | "2026-07-01 12:00:00"       |
          date             | "2026-07-01"                | 2026-07-01T00:00:00Z
          date             | "2026-02-30"                |
          local            | "2026-07-01 12:00:00.5"     | 2026-07-01T12:00:00.500
          local            | 1782907200000000            | 2026-07-01T12:00
          local            | "2026-07-01T12:00:00+02:00" |
          day              | 20635                       | 2026-07-01
          day              | 20260701                    | 2026-07-01
          day              | "20260701"                  | 2026-07-01
          day              | [2026, 7, 1]                | 2026-07-01
          day              | "2026-07-01T00:00:00.000Z"  | 2026-07-01
          day              | "2026-06-30T22:00:00Z"      |
          day              | 20260231                    |
          day              | 260701                      |
          day              | 1782907200                  |
          clock            | "12:30"                     | 12:30
          clock            | 1230                        |
          duration         | "PT1.5S"                    | PT1.5S
          duration         | 1500                        |
          weekday          | "MONDAY"                    | MONDAY
          weekday          | 1                           |
          list             | [1782907200000]             | [2026-07-01T12:00:00Z]
          optional         | 1782907200000               | Optional[2026-07-01T12:00:00Z]
          declared         | 1782907200                  | 1970-01-21T15:15:07.200Z
          declared         | -1                          | 1969-12-31T23:59:59.999Z
          declared         | "2026-07-01T12:00:00Z"      | 2026-07-01T12:00:00Z
          declaredClocks   | [45000000000]               | [12:30]
          declaredClocks   | [86400000000]               |
          declaredDuration | 1500                        | PT1.5S
          declaredDay      | 1782864000000               | 2026-07-01
          minutes          | 90                          | PT1H30M
          patternedDay     | "04.03.2026"                | 2026-03-04
          patternedDay     | "31.02.2026"                |
          patternedDigits  | "2026070112"                | 2026-07-01T12:00
          patternedDigits  | 2026070112                  | 2026-07-01T12:00
          patternedDate    | "04.03.2026"                | 2026-03-04T00:00:00Z
          patternedDate    | "04.13.2026"                |
          patternedDate    | "04.03.2026 12:00"          |
          """)
  void readsTheValueOrRejectsIt(String field, String json, String expected) {
    if (expected == null) {
      verifyRejection(field, json);
    } else {
      assertThat(readField(field, json)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void readsBackTheNumbersThatItWrites(boolean writesTimestamps, boolean usesNanoseconds) {
    Format<Numbers> format =
        Json.createFormat(
            Numbers.class,
            JsonMapper.builder()
                .configure(DateTimeFeature.WRITE_DATES_AS_TIMESTAMPS, writesTimestamps)
                .configure(DateTimeFeature.WRITE_DURATIONS_AS_TIMESTAMPS, writesTimestamps)
                .configure(DateTimeFeature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS, usesNanoseconds)
                .build());
    for (long timeMs : new long[] {0, 1500, 1_782_907_200L, 1_782_907_200_123L}) {
      Instant time = Instant.ofEpochMilli(timeMs);
      var value =
          new Numbers(
              time,
              Date.from(time),
              Duration.ofMillis(timeMs),
              LocalDate.EPOCH.plusDays(7),
              time,
              time);

      assertThat(format.readValue(format.toMessage(value))).isEqualTo(value);
    }
  }

  private static void verifyRejection(String field, String json) {
    assertThatThrownBy(() -> readField(field, json), "%s of %s", field, json)
        .isInstanceOf(DecodingException.class)
        .hasMessageContaining("[\"" + field + "\"]");
  }

  private static String readField(String field, String json) {
    Times times =
        FORMAT.readValue(
            new Message(null, Bytes.encodeUtf8("{\"%s\": %s}".formatted(field, json))));
    for (RecordComponent component : Times.class.getRecordComponents()) {
      if (component.getName().equals(field)) {
        try {
          return formatTime(component.getAccessor().invoke(times));
        } catch (ReflectiveOperationException e) {
          throw new LinkageError(field, e);
        }
      }
    }
    throw new IllegalArgumentException(field);
  }

  private static String formatTime(Object value) {
    return String.valueOf(
        switch (value) {
          case Date date -> date.toInstant();
          case Calendar calendar -> calendar.toInstant();
          case OffsetDateTime time -> time.toInstant();
          case ZonedDateTime time -> time.toInstant();
          default -> value;
        });
  }
}
