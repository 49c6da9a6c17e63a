package dev.ebb.json;

import static dev.ebb.json.JsonTexts.readMessage;
import static dev.ebb.json.JsonTexts.storeAndRead;
import static dev.ebb.json.JsonTexts.writeKey;
import static dev.ebb.json.JsonTexts.writeMessage;
import static dev.ebb.json.JsonTexts.writeStored;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.ebb.api.Format;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.KeyEncoding;
import dev.ebb.api.codec.SinkEncoding;
import dev.ebb.api.codec.UnorderedContainer;
import dev.ebb.api.compat.FirstRelease;
import dev.ebb.json.jackson.ElementOrder;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Currency;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.DefaultTyping;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.BasicPolymorphicTypeValidator;

@ExtendWith(InLegacyForm.class)
class ContainerOrderTest {
  enum Month {
    JAN,
    FEB,
    MAR,
    APR,
    MAY,
    JUN,
    JUL,
    AUG,
    SEP,
    OCT,
    NOV,
    DEC
  }

  record Item(String sku, Month month) {}

  record Order(Set<Item> items) {}

  record Months(HashSet<Month> set, HashMap<Month, Integer> counts) {}

  sealed interface Payment {}

  record Cash(int cents) implements Payment {}

  record Payments(
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME) Set<Payment> set,
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME) Map<String, Payment> map) {}

  record Tags(Set<String> names) {}

  record Untyped(Set<Object> values) {}

  record Label(Month month) {
    @Override
    public int hashCode() {
      return month.hashCode();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Label label && label.month == month;
    }
  }

  record Counts(HashMap<Object, Integer> byName) {}

  record Prices(Map<String, Integer> byName) {}

  record Recent(
      LinkedHashMap<String, Long> times,
      Map<String, SequencedMap<String, Long>> nested,
      LinkedHashMap<BigDecimal, Long> levels) {}

  private static final Format<Order> ORDER = Json.createFormat(Order.class);
  private static final Format<Tags> TAGS = Json.createFormat(Tags.class);
  private static final List<Item> ITEMS =
      Arrays.stream(Month.values()).map(month -> new Item("a", month)).toList();
  private static final List<String> NAMES =
      IntStream.range(10, 40).mapToObj(number -> "name" + number).toList();

  @Test
  void keepsAKeysBytesThroughAHandoff() {
    // These names have equal hash codes, so a HashSet keeps them in the order of their insertion.
    var key = new Tags(new HashSet<>(List.of("BB", "Aa")));
    var before = new Encoder();
    var after = new Encoder();

    KeyEncoding.encodeKey(TAGS, key, before);
    KeyEncoding.encodeKey(TAGS, TAGS.fromByteArray(TAGS.toByteArray(key)), after);

    assertThat(after.asBytes()).isEqualTo(before.asBytes());
  }

  @Test
  void readsElementsWithIdentityHashesInInputOrder() {
    assertThat(readMessage(ORDER, formatOrder(ITEMS.reversed())).items())
        .containsExactlyElementsOf(ITEMS.reversed());

    List<Month> months = List.of(Month.values()).reversed();
    String json =
        "{\"set\":[%s],\"counts\":{%s}}"
            .formatted(joinFormatted(months, "\"%s\""), joinFormatted(months, "\"%s\":1"));
    Months parsed = readMessage(Json.createFormat(Months.class), json);
    assertThat(parsed.set()).containsExactlyElementsOf(months);
    assertThat(parsed.counts().keySet()).containsExactlyElementsOf(months);
  }

  @Test
  void writesEqualSetsAsEqualBytes() {
    String expected = writeMessage(ORDER, new Order(new LinkedHashSet<>(ITEMS)));
    for (Order order :
        List.of(
            readMessage(ORDER, formatOrder(ITEMS.reversed())),
            new Order(new HashSet<>(ITEMS)),
            new Order(Set.copyOf(ITEMS)))) {
      assertThat(writeMessage(ORDER, order)).isEqualTo(expected);
      assertThat(writeStored(ORDER, order)).isEqualTo(expected);
      assertThat(writeKey(ORDER, order)).isEqualTo(expected);
      assertThat(storeAndRead(ORDER, order)).isEqualTo(order);
    }
  }

  @Test
  void sortsImmutableCollections() {
    String expected = "{\"names\":[" + joinFormatted(NAMES, "\"%s\"") + "]}";
    assertThat(writeMessage(TAGS, new Tags(Set.copyOf(NAMES)))).isEqualTo(expected);
    assertThat(writeKey(TAGS, new Tags(Set.copyOf(NAMES)))).isEqualTo(expected);

    var prices =
        new Prices(NAMES.stream().collect(Collectors.toUnmodifiableMap(name -> name, _ -> 1)));
    assertThat(writeMessage(Json.createFormat(Prices.class, new JsonMapper()), prices))
        .isEqualTo("{\"byName\":{" + joinFormatted(NAMES, "\"%s\":1") + "}}");
  }

  @Test
  void keepsTypeIdsThatPropertyDeclares() {
    Format<Payments> format = Json.createFormat(Payments.class);
    var payments = new Payments(Set.of(new Cash(1), new Cash(2)), Map.of("a", new Cash(3)));

    assertThat(readMessage(format, writeMessage(format, payments))).isEqualTo(payments);
    assertThat(storeAndRead(format, payments)).isEqualTo(payments);
  }

  @Test
  void keepsOrderOfSetThatHasOne() {
    assertThat(writeMessage(TAGS, new Tags(new LinkedHashSet<>(List.of("b", "a")))))
        .isEqualTo("{\"names\":[\"b\",\"a\"]}");
  }

  /** A key's text may be its message or its {@code toString}, and the text selects the shard. */
  @Test
  void keepsReproducibleOrderOfEarlierReleases() {
    var hashed = new HashSet<>(NAMES);
    for (Set<String> names :
        List.of(
            hashed,
            Collections.unmodifiableSet(hashed),
            NAMES.stream().collect(Collectors.toConcurrentMap(name -> name, _ -> 1)).keySet(),
            new CopyOnWriteArraySet<>(NAMES.reversed()))) {
      assertSameTextAsEarlierReleases(TAGS, new Tags(names));
    }
    assertSameTextAsEarlierReleases(
        Json.createFormat(Untyped.class), new Untyped(new HashSet<>(NAMES)));
    assertSameTextAsEarlierReleases(
        Json.createFormat(Payments.class),
        new Payments(new HashSet<>(List.of(new Cash(17), new Cash(2))), Map.of()));
    assertSameTextAsEarlierReleases(
        Json.createFormat(Counts.class),
        new Counts(new HashMap<>(Map.of("name10", 1, "name20", 2, "name30", 3, "z", 4))));
  }

  @Test
  void sortsSetWhoseRandomOrderIsHidden() {
    var view = new Tags(Collections.unmodifiableSet(Set.copyOf(NAMES)));
    String expected = "{\"names\":[" + joinFormatted(NAMES, "\"%s\"") + "]}";
    assertThat(writeMessage(TAGS, view)).isEqualTo(expected);
    assertThat(writeStored(TAGS, view)).isEqualTo(expected);

    Format<Untyped> format = Json.createFormat(Untyped.class);
    List<Object> labels = Arrays.stream(Month.values()).<Object>map(Label::new).toList();
    assertThat(writeMessage(format, new Untyped(new HashSet<>(labels))))
        .isEqualTo(writeMessage(format, new Untyped(new LinkedHashSet<>(labels))));
  }

  @Test
  void sortsCollidingElementsInSink() {
    List<String> names = List.of("z", "BB", "q", "a", "Aa");
    Format<Prices> prices = Json.createFormat(Prices.class, new JsonMapper());
    for (List<String> order : List.of(names, names.reversed())) {
      for (int capacity : List.of(1, 16, 256)) {
        var map = new HashMap<String, Integer>(capacity);
        order.forEach(name -> map.put(name, 1));

        assertThat(writeInSink(TAGS, new Tags(map.keySet())))
            .isEqualTo("{\"names\":[\"Aa\",\"BB\",\"a\",\"q\",\"z\"]}");
        assertThat(writeInSink(prices, new Prices(Collections.unmodifiableMap(map))))
            .isEqualTo("{\"byName\":{\"Aa\":1,\"BB\":1,\"a\":1,\"q\":1,\"z\":1}}");
      }
    }
  }

  @Test
  void keepsOrderOfBucketsAndOfOrderedSetsInSink() {
    for (int size = 0; size <= NAMES.size(); size++) {
      List<String> names = NAMES.subList(0, size);
      for (Set<String> set : List.of(new HashSet<>(names), new LinkedHashSet<>(names.reversed()))) {
        assertThat(writeInSink(TAGS, new Tags(set)))
            .isEqualTo(FirstRelease.emulate(() -> writeMessage(TAGS, new Tags(set))));
      }
    }
  }

  @Test
  void keepsTypeIdOfHashTableInSink() {
    record Typed(@JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) Object value) {}
    Format<Typed> format = Json.createFormat(Typed.class, new JsonMapper());
    for (Object table :
        List.of(new HashSet<>(Set.of("a", "b")), new HashMap<>(Map.of("a", 1, "b", 2)))) {
      assertThat(writeInSink(format, new Typed(table)))
          .contains(table.getClass().getName())
          .isEqualTo(FirstRelease.emulate(() -> writeMessage(format, new Typed(table))));
    }
  }

  @Test
  void keepsOrderOfCollidingElementsInKeyTexts() {
    var tags = new Tags(new HashSet<>(List.of("BB", "Aa")));

    assertSameTextAsEarlierReleases(TAGS, tags);
  }

  @Test
  void writesEqualKeysAsEqualBytes() {
    List<Object> values =
        List.of(
            "Aa",
            "BB",
            "1.5",
            1.5,
            7,
            7L,
            "",
            Month.MAY,
            Set.of("x", "y"),
            List.of(List.of("a"), List.of("b", "c")),
            List.of(List.of("a", "b"), List.of("c")));
    for (Format<Untyped> format :
        List.of(
            Json.createFormat(Untyped.class), Json.createFormat(Untyped.class, new JsonMapper()))) {
      var setKeys = new HashSet<String>();
      var mapKeys = new HashSet<String>();
      for (List<Object> order : List.of(values, values.reversed())) {
        for (Set<Object> set :
            List.of(new HashSet<>(order), new LinkedHashSet<>(order), Set.copyOf(order))) {
          setKeys.add(writeKey(format, new Untyped(set)));
          setKeys.add(writeKey(format, storeAndRead(format, new Untyped(set))));
        }
        for (Map<String, Integer> map :
            List.<Map<String, Integer>>of(
                new HashMap<>(), new LinkedHashMap<>(), new TreeMap<>(Comparator.reverseOrder()))) {
          order.stream()
              .filter(String.class::isInstance)
              .forEach(name -> map.put((String) name, 1));
          mapKeys.add(writeKey(format, new Untyped(Set.of(map))));
        }
      }
      assertThat(setKeys).hasSize(1);
      assertThat(mapKeys).hasSize(1);
    }
  }

  @Test
  void storesSequencedMapInItsOrderExceptInKeys() {
    Format<Recent> format = Json.createFormat(Recent.class);
    Recent recent =
        readMessage(
            format,
            """
            {"times":{"z":1,"a":2},"nested":{"y":{"z":1,"a":2},"x":{}},"levels":{"2":1,"1":2}}\
            """);

    assertThat(storeAndRead(format, recent))
        .hasToString("Recent[times={z=1, a=2}, nested={x={}, y={z=1, a=2}}, levels={2=1, 1=2}]");
    assertThat(writeKey(format, recent)).startsWith("{\"times\":{\"a\":2,\"z\":1}");
  }

  private static <T> void assertSameTextAsEarlierReleases(Format<T> format, T value) {
    Supplier<List<String>> texts =
        () -> {
          String message = writeMessage(format, value);
          T parsed = readMessage(format, message);
          T stored = format.fromByteArray(format.toByteArray(value));
          return List.of(
              message,
              writeMessage(format, parsed),
              parsed.toString(),
              writeMessage(format, stored),
              stored.toString());
        };
    assertThat(texts.get()).isEqualTo(FirstRelease.emulate(texts::get));
  }

  @Test
  void keepsTheSortingThatAPropertyRequestsInASink() {
    record Report(
        @JsonPropertyOrder(alphabetic = true) Map<String, Integer> first,
        @JsonFormat(with = JsonFormat.Feature.WRITE_SORTED_MAP_ENTRIES)
            Map<String, Integer> second) {}
    // "p" has an earlier bucket than "a".
    var totals = new HashMap<>(Map.of("a", 1, "p", 2));
    Format<Report> format = Json.createFormat(Report.class, JsonMapper.builder().build());

    assertThat(writeInSink(format, new Report(totals, totals)))
        .isEqualTo("{\"first\":{\"a\":1,\"p\":2},\"second\":{\"a\":1,\"p\":2}}");
  }

  @Test
  void ordersEntriesOfAnyGetterLikeThoseOfMap() {
    record Extras(@JsonAnyGetter Map<String, Integer> byName) {}
    Format<Extras> format = Json.createFormat(Extras.class, new JsonMapper());
    var colliding = new Extras(new HashMap<>());
    List.of("BB", "Aa").forEach(name -> colliding.byName.put(name, 1));
    var immutable =
        new Extras(NAMES.stream().collect(Collectors.toUnmodifiableMap(name -> name, _ -> 1)));

    assertThat(writeInSink(format, colliding)).isEqualTo("{\"Aa\":1,\"BB\":1}");
    assertThat(writeKey(format, colliding)).isEqualTo("{\"Aa\":1,\"BB\":1}");
    assertThat(writeMessage(format, colliding)).isEqualTo("{\"BB\":1,\"Aa\":1}");
    assertThat(writeMessage(format, immutable))
        .isEqualTo("{" + joinFormatted(NAMES, "\"%s\":1") + "}");
  }

  @Test
  void sortsJdkValuesThatHaveIdentityHashCodes() {
    record Holder(Object value) {}
    Format<Untyped> format = Json.createFormat(Untyped.class);
    for (List<?> values :
        List.of(
            List.of(Currency.getInstance("EUR"), Currency.getInstance("USD")),
            List.of(Integer.class, Long.class),
            List.of(Pattern.compile("a"), Pattern.compile("b")),
            List.of(new AtomicLong(1), new AtomicLong(2)),
            List.of(new AtomicReference<>("a"), new AtomicReference<>("b")))) {
      List<Holder> sorted = values.stream().map(Holder::new).toList();

      assertThat(ElementOrder.sortElements(sorted.reversed())).isEqualTo(sorted);
      assertThat(writeMessage(format, new Untyped(Set.copyOf(sorted))))
          .isEqualTo(writeMessage(format, new Untyped(new LinkedHashSet<>(sorted))));
    }
  }

  @Test
  void keepsClassNameOfSortedTableInEveryMessage() {
    var validator = BasicPolymorphicTypeValidator.builder().allowIfSubType("java.util.").build();
    Format<Months> format =
        Json.createFormat(
            Months.class,
            JsonMapper.builder().activateDefaultTyping(validator, DefaultTyping.NON_FINAL).build());
    var months =
        new Months(
            new HashSet<>(Set.of(Month.JAN, Month.FEB)),
            new HashMap<>(Map.of(Month.JAN, 1, Month.FEB, 2)));
    String expected =
        """
        {"set":["java.util.HashSet",["JAN","FEB"]],\
        "counts":["java.util.HashMap",{"JAN":1,"FEB":2}]}\
        """;

    for (Months value : List.of(months, readMessage(format, expected))) {
      assertThat(writeMessage(format, value)).isEqualTo(expected);
      assertThat(writeInSink(format, value)).isEqualTo(expected);
      assertThat(storeAndRead(format, value)).isEqualTo(months);
    }
  }

  @Test
  void storesParsedTablesAsUntypedValues() {
    record Holder(Object value) {}
    Format<Holder> format = Json.createFormat(Holder.class);
    Counts counts = readMessage(Json.createFormat(Counts.class), "{\"byName\":{}}");
    for (String name : List.of("b", "a")) {
      counts.byName().put(name, 1);

      assertThat(writeStored(format, new Holder(counts.byName())))
          .isEqualTo(writeStored(format, new Holder(new LinkedHashMap<>(counts.byName()))));
    }
  }

  /** The checksum of a handoff covers this form. */
  @Test
  void normalizesStoredFormOfUntypedAndNestedHashTables() {
    record Holder(Object value, @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) Set<String> typed) {}
    Format<Holder> format = Json.createFormat(Holder.class, new JsonMapper());
    var texts = new HashSet<String>();
    for (List<String> order : List.of(List.of("Aa", "BB"), List.of("BB", "Aa"))) {
      var map = new HashMap<String, Object>();
      order.forEach(name -> map.put(name, new HashSet<>(order)));
      var holder = new Holder(map, new HashSet<>(order));
      String text = SinkEncoding.formatRecord(value -> writeStored(format, value), holder);

      assertThat(text).hasSameSizeAs(writeStored(format, holder));
      texts.add(text);
    }
    assertThat(texts).hasSize(1);
  }

  static final class CustomSet<E> extends HashSet<E> {}

  static final class CustomLinkedSet extends LinkedHashSet<String> {}

  static class CountMap extends HashMap<String, Integer> {}

  static final class SummarizedMap extends CountMap {
    @JsonValue
    int getEntryCount() {
      return size();
    }
  }

  static final class FilteredMap extends CountMap {
    @Override
    public Set<String> keySet() {
      return new HashSet<>(List.of("c"));
    }
  }

  @Test
  void keepsEveryEntryOfAMapWithItsOwnKeySet() {
    var map = new FilteredMap();
    map.putAll(Map.of("a", 1, "b", 2, "c", 3));

    assertThat(
            writeInSink(Json.createFormat(FilteredMap.class, new JsonMapper()), map)
                .replace("\"", ""))
        .isEqualTo("{a:1,b:2,c:3}");
  }

  @Test
  void normalizesSubclassesOfHashTablesOnlyInSink() {
    record Holder(
        CustomSet<String> set, CustomLinkedSet linked, CountMap map, SummarizedMap summary) {}
    Format<Holder> format = Json.createFormat(Holder.class, new JsonMapper());
    var holder =
        new Holder(new CustomSet<>(), new CustomLinkedSet(), new CountMap(), new SummarizedMap());
    for (String name : List.of("BB", "Aa")) {
      holder.set.add(name);
      holder.linked.add(name);
      holder.map.put(name, 1);
      holder.summary.put(name, 1);
    }
    long writeCount = UnorderedContainer.HASHED.getWriteCount();

    assertThat(writeMessage(format, holder).replace("\"", ""))
        .isEqualTo("{set:[BB,Aa],linked:[BB,Aa],map:{BB:1,Aa:1},summary:2}");
    assertThat(UnorderedContainer.HASHED.getWriteCount()).isEqualTo(writeCount + 2);
    assertThat(writeInSink(format, holder).replace("\"", ""))
        .isEqualTo("{set:[Aa,BB],linked:[BB,Aa],map:{Aa:1,BB:1},summary:2}");
  }

  @Test
  void sortsEnumsOfHashSetSubclassInSink() {
    record Holder(Set<Month> months) {}
    Format<Holder> format = Json.createFormat(Holder.class);
    var months = new CustomSet<Month>();
    Collections.addAll(months, Month.values());

    assertThat(writeInSink(format, new Holder(months)))
        .isEqualTo(writeInSink(format, new Holder(Set.of(Month.values()))));
  }

  private static <T> String writeInSink(Format<T> format, T value) {
    return SinkEncoding.formatRecord(record -> writeMessage(format, record), value);
  }

  private static String formatOrder(List<Item> items) {
    return "{\"items\":[%s]}"
        .formatted(
            joinFormatted(
                items.stream().map(Item::month).toList(), "{\"sku\":\"a\",\"month\":\"%s\"}"));
  }

  private static String joinFormatted(List<?> values, String template) {
    return values.stream().map(template::formatted).collect(Collectors.joining(","));
  }
}
