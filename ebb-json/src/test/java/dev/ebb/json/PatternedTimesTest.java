package dev.ebb.json;

import static dev.ebb.json.JsonTexts.storeAndRead;
import static dev.ebb.json.JsonTexts.writeKey;
import static dev.ebb.json.JsonTexts.writeMessage;
import static dev.ebb.json.JsonTexts.writeStored;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ebb.api.Format;
import dev.ebb.api.codec.Revision;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.ext.javatime.deser.LocalDateTimeDeserializer;
import tools.jackson.databind.ext.javatime.ser.LocalDateTimeSerializer;

/** Times whose pattern omits the seconds, in a subtype or with a parser of the pipeline's own. */
class PatternedTimesTest {
  private static final String PATTERN = "yyyy-MM-dd'T'HH:mm";
  private static final LocalDateTime MINUTE = LocalDateTime.parse("2026-03-01T10:20");
  private static final LocalDateTime TIME = MINUTE.plusNanos(30_000_000_001L);

  sealed interface Event {}

  record Click(@JsonFormat(pattern = PATTERN) Set<LocalDateTime> times) implements Event {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  sealed interface Payment {}

  record Card(@JsonFormat(pattern = PATTERN) LocalDateTime time) implements Payment {}

  record Payments(Set<Payment> all) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
  interface Open {}

  record Visit(@JsonFormat(pattern = PATTERN) LocalDateTime time) implements Open {}

  record Holder(Open open, Object untyped) {}

  record Booking(@JsonFormat(pattern = PATTERN) LocalDateTime time) {
    @JsonCreator
    static Booking parseTime(@JsonProperty("time") String time) {
      return new Booking(LocalDateTime.parse(time));
    }
  }

  record Bookings(
      List<Booking> list, Map<String, Booking> map, Optional<Booking> optional, Set<Booking> set) {
    Bookings {
      list = List.copyOf(list);
      map = Map.copyOf(map);
    }
  }

  record Annotated(
      @JsonFormat(pattern = PATTERN)
          @JsonSerialize(using = LocalDateTimeSerializer.class)
          @JsonDeserialize(using = LocalDateTimeDeserializer.class)
          LocalDateTime time) {}

  /** It has subtypes, but no type ID. */
  sealed interface Shift {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Shift parseFields(Map<String, String> fields) {
      return new Night(LocalDateTime.parse(fields.get("start")));
    }
  }

  record Night(@JsonFormat(pattern = PATTERN) LocalDateTime start) implements Shift {}

  record Roster(Shift shift) {}

  static final class Slot {
    @JsonFormat(pattern = PATTERN)
    public final LocalDateTime time;

    Slot(LocalDateTime time) {
      this.time = time;
    }
  }

  @JsonDeserialize(using = ScheduleParser.class)
  record Schedule(Slot[] slots) {}

  static final class ScheduleParser extends ValueDeserializer<Schedule> {
    @Override
    public Schedule deserialize(JsonParser parser, DeserializationContext context) {
      String time = context.readTree(parser).at("/slots/0/time").asString();
      return new Schedule(new Slot[] {new Slot(LocalDateTime.parse(time))});
    }
  }

  static Stream<Object> listValues() {
    var booking = new Booking(TIME);
    return Stream.of(
        new Payments(Set.of(new Card(TIME), new Card(MINUTE))),
        new Holder(new Visit(TIME), new Card(TIME)),
        booking,
        new Bookings(
            List.of(new Booking(MINUTE), booking),
            Map.of("a", booking),
            Optional.of(booking),
            Set.of(new Booking(MINUTE))),
        new Annotated(TIME),
        new Roster(new Night(TIME)),
        new Schedule(new Slot[] {new Slot(TIME)}));
  }

  @ParameterizedTest
  @MethodSource("listValues")
  @SuppressWarnings("unchecked")
  void storesWholeTime(Object value) {
    Format<Object> format = Json.createFormat((Class<Object>) value.getClass());

    assertThat(storeAndRead(format, value, Revision.LATEST))
        .usingRecursiveComparison()
        .isEqualTo(value);
    assertThat(writeMessage(format, value)).doesNotContain(":30");
    assertThat(writeKey(format, value)).doesNotContain(":30");
    assertThat(Revision.V2.call(() -> writeStored(format, value))).doesNotContain(":30");
  }

  @Test
  void storesWholeTimeInUnion() {
    Format<Event> format = Json.createUnionFormat(Event.class, "type", null);
    var click = new Click(Set.of(TIME, MINUTE));

    assertThat(storeAndRead(format, click, Revision.LATEST)).isEqualTo(click);
    assertThat(storeAndRead(format, click, Revision.V2)).isEqualTo(new Click(Set.of(MINUTE)));
  }

  @Test
  void storesPlainJsonIfPatternLosesNothing() {
    assertThat(writeStored(Json.createFormat(Booking.class), new Booking(MINUTE)))
        .isEqualTo("{\"time\":\"2026-03-01T10:20\"}");
  }

  @Test
  void ignoresPatchOfFieldThatDeployHasRemoved() {
    record Renamed(String time) {}
    byte[] stored = Json.createFormat(Booking.class).toByteArray(new Booking(TIME));

    assertThat(Json.createFormat(Renamed.class).fromByteArray(stored))
        .isEqualTo(new Renamed("2026-03-01T10:20"));
  }

  @Test
  void rejectsTimeThatNoPatchReaches() {
    var bookings = new Bookings(List.of(), Map.of(), Optional.empty(), Set.of(new Booking(TIME)));

    assertThatThrownBy(() -> Json.createFormat(Bookings.class).toByteArray(bookings))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("would be read back as 2026-03-01T10:20", "@JsonFormat");
  }
}
