package dev.ebb.api.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class DefaultValuesTest {
  private record Totals(String name, long[] sums, Map<String, List<Long>> groups) {}

  @Test
  void copiesEveryModifiablePartOfAValueThatTheCodecRejects() {
    var original = new Totals(null, new long[1], new HashMap<>(Map.of("a", new ArrayList<>())));
    Supplier<Totals> factory = createFactory(original, Codecs.ofRecord(Totals.class));

    Totals first = factory.get();
    first.sums()[0]++;
    first.groups().get("a").add(1L);
    first.groups().put("b", List.of());

    assertThat(factory.get().sums()).containsExactly(0);
    assertThat(factory.get().groups()).isEqualTo(Map.of("a", List.of()));
  }

  @Test
  void copiesModifiableValuesOfUnmodifiableMap() {
    Supplier<Totals> factory = createFactory(createTwoGroups(), Codecs.ofRecord(Totals.class));

    factory.get().groups().get("a").add(1L);

    assertThat(factory.get().groups()).isEqualTo(createTwoGroups().groups());
  }

  @Test
  void copiesModifiableKeysOfUnmodifiableMap() {
    record Routes(Map<List<String>, Long> countsByPath) {}
    var original =
        new Routes(Map.of(new ArrayList<>(List.of("a")), 0L, new ArrayList<>(List.of("b")), 0L));
    Supplier<Routes> factory = createFactory(original, Codecs.ofRecord(Routes.class));

    factory.get().countsByPath().keySet().forEach(path -> path.add("c"));

    assertThat(List.copyOf(factory.get().countsByPath().keySet()))
        .containsExactlyInAnyOrder(List.of("a"), List.of("b"));
  }

  @Test
  void copiesModifiableComponentBehindCopyingAccessor() {
    record Cart(List<String> items) {
      @Override
      public List<String> items() {
        return List.copyOf(items);
      }
    }
    Supplier<Cart> factory =
        createFactory(new Cart(new ArrayList<>()), Codecs.ofRecord(Cart.class));

    factory.get().items.add("a");

    assertThat(factory.get().items()).isEmpty();
  }

  @Test
  void keepsIdentityOfNestedUnmodifiableMaps() {
    record Limits(Map<String, Map<String, Long>> limitsByRegion) {}
    var original = new Limits(Map.of("a", Map.of("x", 1L), "b", Map.of()));

    assertThat(createFactory(original, Codecs.ofRecord(Limits.class)).get()).isSameAs(original);
  }

  @Test
  void keepsIdentityOfMapsWithEmptyCollectionsAndRecordsOfSets() {
    record Role(Set<String> rights, Map<String, Long> limits) {}
    record Account(Map<String, List<String>> orders, Map<String, Role> roles) {}
    var original =
        new Account(
            Map.of("buy", Collections.emptyList(), "sell", Collections.singletonList("x")),
            Map.of(
                "a",
                new Role(Set.of("x"), Collections.emptyMap()),
                "b",
                new Role(Collections.emptySet(), Map.of())));

    Format<Account> format = Format.of(_ -> new byte[0], _ -> new Account(Map.of(), Map.of()));

    assertThat(createFactory(original, format).get()).isSameAs(original);
  }

  @Test
  void keepsIdentityOfImmutableValue() {
    var original = new Totals("none", new long[0], Map.of());

    assertThat(createFactory(original, Codecs.ofRecord(Totals.class)).get()).isSameAs(original);
  }

  @Test
  void copiesUnknownClassThroughCodec() {
    Supplier<BitSet> factory =
        createFactory(new BitSet(), Format.of(BitSet::toByteArray, BitSet::valueOf));

    factory.get().set(3);

    assertThat(factory.get().cardinality()).isZero();
  }

  @Test
  void copiesArrayOfUnknownClassThroughCodec() {
    Codec<BitSet[]> codec =
        Format.of(sets -> sets[0].toByteArray(), bytes -> new BitSet[] {BitSet.valueOf(bytes)});
    Supplier<BitSet[]> factory = createFactory(new BitSet[] {new BitSet()}, codec);

    factory.get()[0].set(3);

    assertThat(factory.get()[0].cardinality()).isZero();
  }

  @Test
  void sharesPlainClassWithOnlyImmutableFinalFields() {
    final class Label {
      final String text;

      Label(String text) {
        this.text = text;
      }
    }
    var none = new Label("none");
    Codec<Label> codec =
        Format.of(
            label -> Codecs.STRING.toByteArray(label.text),
            bytes -> new Label(Codecs.STRING.fromByteArray(bytes)));
    Supplier<Label> defaults = createFactory(none, codec);

    assertThat(defaults.get()).isSameAs(none);
  }

  @Test
  void copiesSetBehindAccessorThatReturnsList() {
    record Basket(Collection<String> items) {
      @Override
      public Collection<String> items() {
        return List.copyOf(items);
      }
    }
    Supplier<Basket> factory =
        createFactory(
            new Basket(new TreeSet<>(Comparator.reverseOrder())), Codecs.ofFields(Basket.class));

    Basket first = factory.get();
    Collections.addAll(first.items, "a", "b");

    assertThat(first.items()).containsExactly("b", "a");
    assertThat(factory.get().items()).isEmpty();
  }

  @Test
  void copiesPlainClassWithItsSharedParts() {
    final class Batches {
      final List<String> current = new ArrayList<>();
      final List<List<String>> all = new ArrayList<>(List.of(current));
    }
    Supplier<Batches> factory = createFactory(new Batches(), Codecs.ofFields(Batches.class));

    Batches first = factory.get();
    first.current.add("a");

    assertThat(first.all).containsExactly(List.of("a"));
    assertThat(factory.get().current).isEmpty();
  }

  private static <V> Supplier<V> createFactory(V value, Codec<V> codec) {
    return new ValueState.Descriptor<>("state", codec, value).createDefaultFactory();
  }

  private static Totals createTwoGroups() {
    return new Totals("", new long[0], Map.of("a", new ArrayList<>(), "b", new ArrayList<>()));
  }
}
