package dev.ebb.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.CodecRules;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

@SuppressWarnings("UnusedVariable") // Codecs read the fields.
final class FieldConversionTest {
  private interface Before {
    record Price(int cents, float weight, double rate, @Nullable Long stock) {}

    record Payment(int amount) {}

    final class Stop {
      int parcelCount;
    }

    record Trip(Stop first, List<Stop> stops, Map<String, Stop> stopsByName) {}

    record Click(String page) {}

    record Visit(Click event) {}

    record User(@Nullable String nickname) {}
  }

  private interface After {
    record Price(Long cents, double weight, BigDecimal rate, long stock) {}

    record Payment(long cents) {}

    final class Stop {
      boolean isLate;
      int limit = 10;
      final List<String> notes = new ArrayList<>();
      long parcelCount;
    }

    record Trip(Map<String, Stop> stopsByName, Deque<Stop> stops, Optional<String> driver) {}

    sealed interface Similar {
      record Scroll(String page) implements Similar {}

      record Click(String page) implements Similar {}
    }

    record Visit(Similar event) {}

    record User(@Nullable Optional<String> nickname) {}

    sealed interface Event {}

    record View() implements Event {}

    final class Click implements Event {
      @Nullable String page;
    }
  }

  @Test
  void keepsSharedValuesOfARecordsMapWithObjectsInItsKeys() {
    record Before(Map<Set<Integer>, StringBuilder> plans) {}
    record After(Map<Set<Integer>, StringBuilder> plans, int added) {}
    var basic = new StringBuilder("basic");
    var value =
        new Before(
            Map.of(Set.of(1), basic, Set.of(2), new StringBuilder("premium"), Set.of(3), basic));
    Codec<Before> before = Codecs.ofRecord(Before.class);

    for (CodecRules writer : CodecRules.values()) {
      var input = new Decoder(Bytes.wrap(writer.call(() -> before.toByteArray(value))));
      After converted =
          SchemaConversion.createReader(before.getSchema(), Codecs.ofRecord(After.class))
              .apply(input);

      assertThat(converted.plans).hasToString("{[1]=basic, [2]=premium, [3]=basic}");
    }
  }

  @Test
  void convertsNumbersAndNullabilityInBothDirections() {
    var before = new Before.Price(-7, 0.1f, 2.5, 3L);
    var after = new After.Price(-7L, 0.1, new BigDecimal("2.5"), 3);

    assertThat(convertValue(before, After.Price.class)).isEqualTo(after);
    assertThat(convertValue(after, Before.Price.class)).isEqualTo(before);
    assertThat(compareTypes(Before.Price.class, After.Price.class).getChanges())
        .filteredOn(change -> change.severity() != Change.Severity.COMPATIBLE)
        .containsExactly(
            new Change(Change.Severity.LOSSY, "field Price.stock is no longer nullable"));
  }

  @Test
  void failsForValueThatTheNewTypeLacks() {
    assertThatThrownBy(() -> convertValue(new Before.Price(1, 1, 1, null), After.Price.class))
        .hasMessageContaining("field Price.stock is no longer nullable");
    assertThatThrownBy(
            () -> convertValue(new After.Price(1L << 32, 1, BigDecimal.ONE, 1), Before.Price.class))
        .hasMessageContaining("field Price.cents changes from long to int");
    assertThatThrownBy(
            () -> convertValue(new After.Price(1L, Math.PI, BigDecimal.ONE, 1), Before.Price.class))
        .hasMessageContaining("field Price.weight changes from double to float");
  }

  @Test
  void readsRecordAsTheSubtypeWithItsName() {
    var click = new Before.Click("home");

    assertThat(convertValue(new Before.Visit(click), After.Visit.class).event())
        .isInstanceOf(After.Similar.Click.class);
  }

  @Test
  void readsNullAsEmptyOptional() {
    assertThat(convertValue(new Before.User(null), After.User.class).nickname()).isEmpty();
    assertThat(convertValue(new Before.User("a"), After.User.class).nickname()).contains("a");
  }

  @Test
  void reportsRenameThatAlsoChangesTheType() {
    assertThat(compareTypes(Before.Payment.class, After.Payment.class).getProbableRenames())
        .containsExactly("field Payment.amount is replaced by cents");
  }

  @Test
  void followsRenameAlthoughALaterFieldReusesTheName() {
    var first = new Schema.Member("a", Schema.Scalar.INT);
    var renamed = new Schema.Member("b", new Schema.Aliased(Schema.Scalar.INT, List.of("a")));
    var latest = List.of(new Schema.Member("b", Schema.Scalar.INT), first);

    assertThat(MemberMatcher.matchFields(List.of(first), latest, List.of(List.of(renamed), latest)))
        .containsExactly(0);
  }

  @Test
  void keepsObjectSharedAfterRemovalOfItsFirstUse() {
    var stop = new Before.Stop();
    stop.parcelCount = 4;

    After.Trip trip =
        convertValue(
            new Before.Trip(stop, List.of(new Before.Stop(), stop), Map.of("a", stop)),
            After.Trip.class);

    assertThat(trip.stops.getLast()).isSameAs(trip.stopsByName.get("a"));
    assertThat(trip.stops).extracting(each -> each.parcelCount).containsExactly(0L, 4L);
  }

  @Test
  void givesAddedFieldsTheirInitialValues() {
    After.Trip trip =
        convertValue(
            new Before.Trip(new Before.Stop(), List.of(new Before.Stop()), Map.of()),
            After.Trip.class);

    assertThat(trip.driver).isEmpty();
    assertThat(trip.stops.getFirst().limit).isEqualTo(10);
    assertThat(trip.stops.getFirst().notes).isEmpty();
  }

  @Test
  void convertsRecordToSubclassAndBack() {
    var click = (After.Click) convertValue(new Before.Click("home"), After.Event.class);
    Codec<After.Event> events = Codecs.ofFields(After.Event.class);
    Function<Decoder, Before.Click> reader =
        SchemaConversion.createReader(events.getSchema(), Codecs.ofFields(Before.Click.class));

    assertThat(click.page).isEqualTo("home");
    assertThat(reader.apply(createInput(events, click))).isEqualTo(new Before.Click("home"));
    assertThatThrownBy(() -> reader.apply(createInput(events, new After.View())))
        .isInstanceOf(DecodingException.class);
  }

  private static SchemaConversion compareTypes(Class<?> before, Class<?> after) {
    return new SchemaConversion(
        Codecs.ofFields(before).getSchema(), Codecs.ofFields(after).getSchema());
  }

  @SuppressWarnings("unchecked") // It is the value's class.
  private static <A> A convertValue(Object value, Class<A> type) {
    Codec<Object> before = Codecs.ofFields((Class<Object>) value.getClass());
    return SchemaConversion.createReader(before.getSchema(), Codecs.ofFields(type))
        .apply(createInput(before, value));
  }

  private static <T> Decoder createInput(Codec<T> codec, T value) {
    return new Decoder(Bytes.wrap(codec.toByteArray(value)));
  }
}
