package dev.ebb.json;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Codecs;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@ExtendWith(InLegacyForm.class)
class RoundTripTest {
  record Untyped(Object value) {}

  record Typed(
      Number number, JsonNode node, Map<Object, String> names, Map<BigDecimal, String> levels) {}

  record Event(
      OffsetDateTime time,
      ZonedDateTime zoned,
      Map<String, Object> details,
      JsonNode node,
      Number number) {}

  private static final OffsetDateTime TIME =
      OffsetDateTime.parse("2026-03-31T21:30:15.000000123-05:00");
  private static final BigDecimal LONG_DECIMAL = new BigDecimal("1234567890.123456789");

  static Stream<Untyped> listValues() {
    return Stream.of(
            TIME,
            TIME.atZoneSameInstant(ZoneId.of("America/Chicago")),
            TIME.toInstant(),
            TIME.toOffsetTime(),
            Duration.ofNanos(-1),
            Timestamp.from(TIME.toInstant()),
            new Time(1234),
            Calendar.getInstance(TimeZone.getTimeZone("Asia/Tokyo")),
            List.of("a\uD800", "\uD800a", "\uDC00\uD800", '\uD800'),
            Map.of("a\uD800", 1, "\uDC00", 2, "\\uD800", 3),
            List.of(
                (byte) -3, (short) 1, 5, 5L, 1L << 40, BigInteger.ONE, BigInteger.TEN.pow(2000)),
            List.of(0.1f, 0.1, -0.0, Double.NaN, Double.MIN_VALUE, Float.NEGATIVE_INFINITY),
            List.of(LONG_DECIMAL, BigDecimal.TEN, new BigDecimal("1.10"), new BigDecimal("1e999")),
            new byte[] {1},
            new double[] {1, Double.NaN},
            new UUID(1, 2),
            Set.of(1L),
            Map.of(1, 2L),
            new EnumMap<>(Map.of(DayOfWeek.MONDAY, DayOfWeek.SUNDAY)),
            Map.of("\0class:java.lang.Long", 5),
            new Typed(
                5L,
                null,
                Map.of(1L, "a"),
                Map.of(new BigDecimal("1.0"), "a", new BigDecimal("1.00"), "b")))
        .map(Untyped::new);
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void codecKeepsValueAndClass(Untyped original) {
    Format<Untyped> format = Json.createFormat(Untyped.class);

    assertThat(format.fromByteArray(format.toByteArray(original)).value())
        .isEqualTo(original.value());
  }

  @Test
  void messageKeepsOffsetsZonesAndDigits() {
    String json =
        """
        {"time":"2026-03-31T21:30:15-05:00","zoned":"2026-03-31T21:30:15-05:00[America/Chicago]",\
        "details":{"a":%1$s,"b":0.5},"node":[%1$s],"number":%1$s}\
        """
            .formatted(LONG_DECIMAL);
    for (Format<Event> format :
        List.of(Json.createFormat(Event.class), Json.createFormat(Event.class, new JsonMapper()))) {
      Event event = format.readValue(Format.TEXT.toMessage(json));

      assertThat(event.details()).isEqualTo(Map.of("a", LONG_DECIMAL, "b", 0.5));
      assertThat(Format.TEXT.readValue(format.toMessage(event))).isEqualTo(json);
      assertThat(Codecs.STRING.fromByteArray(format.toByteArray(event))).isEqualTo(json);
    }
  }

  @Test
  void codecReadsTimestampInJacksonForm() {
    byte[] stored = Codecs.STRING.toByteArray("\"1970-01-01T00:00:00.005Z\"");

    assertThat(Json.createFormat(Timestamp.class).fromByteArray(stored))
        .isEqualTo(new Timestamp(5));
  }
}
