package dev.ebb.json;

import static dev.ebb.json.JsonTexts.storeAndRead;
import static dev.ebb.json.JsonTexts.writeKey;
import static dev.ebb.json.JsonTexts.writeMessage;
import static dev.ebb.json.JsonTexts.writeStored;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ebb.api.Format;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.ext.javatime.deser.LocalDateTimeDeserializer;
import tools.jackson.databind.ext.javatime.ser.LocalDateTimeSerializer;

/** Times whose pattern omits the seconds, in a subtype or with a parser of the pipeline's own. */
@ExtendWith(InLegacyForm.class)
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

  record Stop(String name, Annotated arrival) {}

  record StopSet(Set<Stop> stops) {}

  record StopDeque(ArrayDeque<Stop> stops) {}

  record StopCollection(Collection<Stop> stops) {}

  record SortedTimes(
      @JsonFormat(pattern = PATTERN) @JsonDeserialize(as = TreeSet.class)
          Set<LocalDateTime> times) {}

  record Exit(@JsonFormat(pattern = PATTERN) LocalDateTime time) implements Open {}

  record OpenSet(Set<Open> events) {}

  record Routes(Set<StopSet> routes) {
    Routes {
      routes = Set.copyOf(routes);
    }
  }

  record Trips(Set<List<Stop>> trips) {}

  record Latest(AtomicReference<Annotated> arrival) {}

  static final class CountedSlot {
    public Annotated arrival = new Annotated(MINUTE);
    @JsonIgnore public int readCount;
  }

  record CountedSlots(Set<CountedSlot> slots) {}

  static final class LinkedSlot {
    public Annotated arrival = new Annotated(TIME);
    @JsonIgnore public List<LinkedSlot> neighbors = List.of();
  }

  record LinkedSlots(Set<LinkedSlot> slots) {}

  static final class LabeledSlot {
    public Annotated arrival = new Annotated(TIME);
    @JsonIgnore public Supplier<String> label = () -> "slot";
  }

  record LabeledSlots(Set<LabeledSlot> slots) {}

  record TimeGroups(Set<Set<Annotated>> groups) {}

  static final class TaggedSlot {
    public Annotated arrival = new Annotated(TIME);
    @JsonIgnore public Set<String> tags = Set.of("a", "b");
  }

  enum Kind {
    CLICK
  }

  /** Each instance has other values in the fields that JSON ignores. */
  @JsonIgnoreProperties("listedId")
  static final class NumberedSlot {
    private static final AtomicInteger INSTANCE_COUNT = new AtomicInteger();

    @JsonIgnore public final int annotatedId = Integer.reverse(INSTANCE_COUNT.incrementAndGet());
    public final int listedId = annotatedId;
    final int invisibleId = annotatedId;
    public Kind kind = Kind.CLICK;
    public Annotated visit = new Annotated(TIME);
  }

  record NumberedSlots(Set<NumberedSlot> slots) {}

  static final class PrefixedSlot {
    private String storedName = "";
    private Annotated storedArrival = new Annotated(MINUTE);

    public String getName() {
      return storedName;
    }

    public void setName(String name) {
      storedName = name;
    }

    public Annotated getArrival() {
      return storedArrival;
    }

    public void setArrival(Annotated arrival) {
      storedArrival = arrival;
    }
  }

  record PrefixedSlots(Set<PrefixedSlot> slots) {}

  record CodedStop(@JsonIgnore int number, Annotated arrival) {
    @JsonCreator
    static CodedStop parseCode(
        @JsonProperty("code") String code, @JsonProperty("arrival") Annotated arrival) {
      return new CodedStop(Integer.parseInt(code), arrival);
    }

    @JsonProperty("code")
    String getCode() {
      return Integer.toString(number);
    }
  }

  record CodedStops(Set<CodedStop> stops) {}

  static final class LazyHashSlot {
    public final Annotated arrival;
    private transient int hash;

    @JsonCreator
    LazyHashSlot(@JsonProperty("arrival") Annotated arrival) {
      this.arrival = arrival;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof LazyHashSlot slot && arrival.equals(slot.arrival);
    }

    @Override
    public int hashCode() {
      if (hash == 0) {
        hash = arrival.hashCode();
      }
      return hash;
    }
  }

  record LazyHashSlots(Set<LazyHashSlot> slots) {}

  static final class EagerHashSlot {
    public final Annotated arrival;
    private final int hash;

    @JsonCreator
    EagerHashSlot(@JsonProperty("arrival") Annotated arrival) {
      this.arrival = arrival;
      hash = arrival.hashCode();
    }

    public int getHour() {
      return arrival.time().getHour();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof EagerHashSlot slot && arrival.equals(slot.arrival);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  static final class Rental {
    @JsonFormat(pattern = PATTERN)
    public final LocalDateTime start;

    private final LocalDateTime end;

    Rental(LocalDateTime start) {
      this.start = start;
      end = start.plusHours(1);
    }

    @JsonCreator
    static Rental parseStart(@JsonProperty("start") String start) {
      return new Rental(LocalDateTime.parse(start));
    }
  }

  static final class TextRental {
    @JsonFormat(pattern = PATTERN)
    public final LocalDateTime start;

    private final LocalDateTime end;

    @JsonCreator
    TextRental(@JsonProperty("start") String start) {
      this.start = LocalDateTime.parse(start);
      end = this.start.plusHours(1);
    }
  }

  static class TimeRange {
    public final Annotated start;
    public final Annotated end;

    TimeRange(Annotated start, Annotated end) {
      this.start = start;
      this.end = end;
    }
  }

  static final class Reservation extends TimeRange {
    private final transient int second;

    @JsonCreator
    Reservation(@JsonProperty("start") Annotated start, @JsonProperty("end") Annotated end) {
      super(start, end);
      second = start.time().getSecond();
    }
  }

  static final class WorkShift {
    public final Annotated start;
    public final List<String> notes;
    private final transient int second;

    @JsonCreator
    WorkShift(
        @JsonProperty("start") Annotated start, @JsonProperty("notes") Collection<String> notes) {
      this.start = start;
      this.notes = List.copyOf(notes);
      second = start.time().getSecond();
    }
  }

  static final class Checkpoint {
    private Annotated arrival;
    private transient int second;

    public Annotated getArrival() {
      return arrival;
    }

    public void setArrival(Annotated arrival) {
      this.arrival = arrival;
      second = arrival.time().getSecond();
    }
  }

  record Derived(@JsonIgnore long seconds) {
    @JsonCreator
    static Derived parseTime(@JsonProperty("time") String time) {
      return new Derived(Duration.between(MINUTE, LocalDateTime.parse(time)).toSeconds());
    }

    @JsonProperty("time")
    @JsonFormat(pattern = PATTERN)
    LocalDateTime getTime() {
      return MINUTE.plusSeconds(seconds);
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
  @MethodSource({"listValues", "listCollections"})
  @SuppressWarnings("unchecked")
  void storesWholeTime(Object value) {
    Format<Object> format = Json.createFormat((Class<Object>) value.getClass());

    assertThat(storeAndRead(format, value)).usingRecursiveComparison().isEqualTo(value);
    assertThat(writeMessage(format, value)).doesNotContain(":30");
    assertThat(writeKey(format, value)).doesNotContain(":30");
  }

  @Test
  void storesWholeTimeInUnion() {
    Format<Event> format = Json.createUnionFormat(Event.class, "type", null);
    var click = new Click(Set.of(TIME, MINUTE));

    assertThat(storeAndRead(format, click)).isEqualTo(click);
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

  static Stream<Object> listCollections() {
    List<LocalDateTime> times = List.of(TIME.plusHours(1), TIME, MINUTE, TIME.plusSeconds(1));
    List<Stop> stops =
        Stream.of("b", "a")
            .flatMap(name -> times.stream().map(time -> new Stop(name, new Annotated(time))))
            .toList();
    return Stream.of(
        new StopSet(Set.copyOf(stops)),
        new StopSet(Set.of(stops.get(1), stops.get(2))),
        new StopDeque(new ArrayDeque<>(stops)),
        new StopCollection(new TreeMap<>(Map.of(1, stops.get(0), 2, stops.get(5))).values()),
        new StopCollection(new LinkedHashSet<>(stops)),
        new SortedTimes(new TreeSet<>(times)),
        new OpenSet(Set.of(new Visit(TIME), new Exit(TIME.plusSeconds(1)))),
        new Routes(
            Set.of(new StopSet(Set.copyOf(stops)), new StopSet(Set.copyOf(stops.subList(0, 2))))),
        new Trips(Set.copyOf(stops.stream().map(List::of).toList())),
        new Latest(new AtomicReference<>(new Annotated(TIME))),
        new Bookings(List.of(), Map.of(), Optional.empty(), Set.of(new Booking(TIME))));
  }

  @Test
  void keepsOrderOfPatchedSet() {
    var stops = new StopSet(new HashSet<>(createStops()));
    Format<StopSet> format = Json.createFormat(StopSet.class);
    StopSet restored = storeAndRead(format, stops);

    assertThat(restored.stops()).containsExactlyElementsOf(stops.stops());
    assertThat(writeStored(format, restored)).isEqualTo(writeStored(format, stops));
  }

  @Test
  void patchesSetWhoseElementsDeployHasChanged() {
    record NewStop(Annotated arrival, int count) {}
    record NewStopSet(Set<NewStop> stops) {}
    List<Stop> stops = createStops();
    byte[] stored = Json.createFormat(StopSet.class).toByteArray(new StopSet(Set.copyOf(stops)));

    assertThat(Json.createFormat(NewStopSet.class).fromByteArray(stored).stops())
        .containsExactlyInAnyOrderElementsOf(
            stops.stream().map(stop -> new NewStop(stop.arrival(), 0)).toList());
  }

  @Test
  void patchesMutableElementsWithIgnoredField() {
    var slots = new LinkedHashSet<CountedSlot>();
    for (int index = 1; index <= 3; index++) {
      var slot = new CountedSlot();
      slot.arrival = new Annotated(TIME.plusSeconds(index));
      slot.readCount = index;
      slots.add(slot);
    }
    Format<CountedSlots> format = Json.createFormat(CountedSlots.class);

    assertThat(storeAndRead(format, new CountedSlots(slots)).slots())
        .extracting(slot -> slot.arrival.time())
        .containsExactly(TIME.plusSeconds(1), TIME.plusSeconds(2), TIME.plusSeconds(3));
  }

  @Test
  void patchesNestedSetsThatDifferOnlyInTimesAndSize() {
    Format<TimeGroups> format = Json.createFormat(TimeGroups.class);
    var groups = new HashSet<Set<Annotated>>();
    var times = new HashSet<Annotated>();
    for (int index = 0; index < 8; index++) {
      times.add(new Annotated(TIME.plusSeconds(40L * index)));
      groups.add(new HashSet<>(times));

      assertThat(storeAndRead(format, new TimeGroups(groups)).groups()).isEqualTo(groups);
    }
  }

  @Test
  void keepsDefaultOfIgnoredSet() {
    var slot = new TaggedSlot();
    slot.tags = Set.of("a");
    TaggedSlot restored = storeAndRead(Json.createFormat(TaggedSlot.class), slot);

    assertThat(restored.arrival.time()).isEqualTo(TIME);
    assertThat(restored.tags).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void readsIgnoredReferencesInPolynomialTime() {
    List<LinkedSlot> slots = Stream.generate(LinkedSlot::new).limit(6).toList();
    var readCount = new AtomicInteger();
    for (LinkedSlot slot : slots) {
      slot.neighbors =
          new AbstractList<>() {
            @Override
            public LinkedSlot get(int index) {
              readCount.incrementAndGet();
              return slots.get(index);
            }

            @Override
            public int size() {
              return slots.size();
            }
          };
    }
    Format<LinkedSlots> format = Json.createFormat(LinkedSlots.class);

    assertThat(storeAndRead(format, new LinkedSlots(new LinkedHashSet<>(slots))).slots())
        .extracting(slot -> slot.arrival.time())
        .hasSameSizeAs(slots)
        .containsOnly(TIME);
    assertThat(readCount).hasValueLessThan(10 * slots.size() * slots.size());
  }

  /** That name has an address, which differs in the process of a replay. */
  @Test
  void omitsClassNameOfLambda() {
    Format<LabeledSlots> format = Json.createFormat(LabeledSlots.class);
    var slot = new LabeledSlot();

    assertThat(writeStored(format, new LabeledSlots(Set.of(slot))))
        .contains(TIME.toString())
        .doesNotContain(slot.label.getClass().getSimpleName());
  }

  @Test
  void storesSameBytesForAnyValuesOfIgnoredFields() {
    Format<NumberedSlots> format = Json.createFormat(NumberedSlots.class);
    List<LocalDateTime> times = List.of(TIME, TIME.plusHours(1), TIME.plusSeconds(1));
    var storedTexts = new HashSet<String>();
    for (int runIndex = 0; runIndex < 8; runIndex++) {
      var slots = new HashSet<NumberedSlot>();
      for (LocalDateTime time : times) {
        var slot = new NumberedSlot();
        slot.visit = new Annotated(time);
        slots.add(slot);
      }
      storedTexts.add(writeStored(format, new NumberedSlots(slots)));

      assertThat(storedTexts).hasSize(1);
      assertThat(storeAndRead(format, new NumberedSlots(slots)).slots())
          .extracting(slot -> slot.visit.time())
          .containsExactlyInAnyOrderElementsOf(times);
    }
  }

  @Test
  void patchesFieldsWhoseGettersHaveOtherNames() {
    var slots = new HashSet<PrefixedSlot>();
    for (Stop stop : createStops()) {
      var slot = new PrefixedSlot();
      slot.setName(stop.name());
      slot.setArrival(stop.arrival());
      slots.add(slot);
    }
    Format<PrefixedSlots> format = Json.createFormat(PrefixedSlots.class);

    assertThat(storeAndRead(format, new PrefixedSlots(slots)).slots())
        .extracting(slot -> new Stop(slot.getName(), slot.getArrival()))
        .containsExactlyInAnyOrderElementsOf(createStops());
  }

  @Test
  void patchesElementsThatDifferOnlyInComputedProperty() {
    var stops = new HashSet<CodedStop>();
    for (int index = 0; index < 20; index++) {
      stops.add(new CodedStop(index % 7, new Annotated(TIME.plusSeconds(index))));
    }
    Format<CodedStops> format = Json.createFormat(CodedStops.class);

    assertThat(storeAndRead(format, new CodedStops(stops)).stops()).isEqualTo(stops);
  }

  @Test
  void resetsCachedHashCodeOfPatchedElement() {
    var slot = new LazyHashSlot(new Annotated(TIME));
    Format<LazyHashSlots> format = Json.createFormat(LazyHashSlots.class);
    LazyHashSlots restored = storeAndRead(format, new LazyHashSlots(Set.of(slot)));

    assertThat(restored.slots().contains(slot)).isTrue();
  }

  @Test
  void keepsPrecomputedHashCodeConsistent() {
    EagerHashSlot restored = restoreEagerHashSlot();

    assertThat(restored).hasSameHashCodeAs(new EagerHashSlot(restored.arrival));
  }

  @Test
  void storesWholeTimeWithPrecomputedHashCode() {
    assertThat(restoreEagerHashSlot().arrival.time()).isEqualTo(TIME);
  }

  @Test
  void recomputesValueThatConstructorDerivesFromTime() {
    Rental stored = storeAndRead(Json.createFormat(Rental.class), new Rental(TIME));

    assertThat(stored.start).isEqualTo(TIME);
    assertThat(stored.end).isEqualTo(TIME.plusHours(1));
  }

  @Test
  @ExpectedToFail(
      value = "No constructor or setter takes the whole time",
      withExceptions = AssertionError.class)
  void recomputesDerivedValueWithoutMatchingConstructor() {
    var rental = new TextRental(TIME.toString());

    assertThat(storeAndRead(Json.createFormat(TextRental.class), rental).end)
        .isEqualTo(TIME.plusHours(1));
  }

  static final class Shipment {
    public Annotated start;
    public List<String> items;
    private transient int second;

    Shipment() {}

    Shipment(Annotated start, List<String> items) {
      setStart(start);
      this.items = items;
      items.add("shipping");
    }

    public void setStart(Annotated newStart) {
      start = newStart;
      second = newStart.time().getSecond();
    }
  }

  @Test
  void givesNoPartOfTheValueToAConstructorThatModifiesIt() {
    var shipment = new Shipment(new Annotated(TIME), new ArrayList<>(List.of("book")));

    Shipment stored = storeAndRead(Json.createFormat(Shipment.class), shipment);

    assertThat(stored.items).containsExactly("book", "shipping");
    assertThat(stored.second).isEqualTo(TIME.getSecond());
  }

  @Test
  void recomputesValueThatIsDerivedFromInheritedProperty() {
    var reservation = new Reservation(new Annotated(TIME), new Annotated(TIME.plusHours(1)));
    var format = Json.createFormat(Reservation.class);

    assertThat(storeAndRead(format, reservation).second).isEqualTo(TIME.getSecond());
  }

  @Test
  void recomputesValueWithConstructorThatTakesSupertype() {
    var shift = new WorkShift(new Annotated(TIME), List.of("note"));

    assertThat(storeAndRead(Json.createFormat(WorkShift.class), shift).second)
        .isEqualTo(TIME.getSecond());
  }

  @Test
  void recomputesValueThatSetterDerivesFromTime() {
    var checkpoint = new Checkpoint();
    checkpoint.setArrival(new Annotated(TIME));

    assertThat(storeAndRead(Json.createFormat(Checkpoint.class), checkpoint).second)
        .isEqualTo(TIME.getSecond());
  }

  @Test
  void storesPatternIfNoFieldHoldsTime() {
    assertThat(storeAndRead(Json.createFormat(Derived.class), new Derived(90)))
        .extracting(derived -> derived.seconds() / 60)
        .isEqualTo(1L);
  }

  @Test
  @ExpectedToFail(value = "No field holds the time", withExceptions = AssertionError.class)
  void storesWholeTimeThatGetterComputes() {
    assertThat(storeAndRead(Json.createFormat(Derived.class), new Derived(90)))
        .isEqualTo(new Derived(90));
  }

  private static EagerHashSlot restoreEagerHashSlot() {
    var slot = new EagerHashSlot(new Annotated(TIME));
    return storeAndRead(Json.createFormat(EagerHashSlot.class), slot);
  }

  private static List<Stop> createStops() {
    return IntStream.range(0, 40)
        .mapToObj(index -> new Stop("s" + index % 7, new Annotated(TIME.plusSeconds(5L * index))))
        .toList();
  }
}
