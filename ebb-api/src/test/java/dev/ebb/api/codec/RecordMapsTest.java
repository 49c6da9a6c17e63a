package dev.ebb.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.compat.CodecRules;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The {@code Map} components of {@link Codecs#ofRecord}. */
class RecordMapsTest {
  static final class Item {
    final String name;

    Item(String name) {
      this.name = name;
    }

    @Override
    public String toString() {
      return name;
    }
  }

  record Links(List<Item> items, Map<Item, Item> targets) {}

  record Ranks(Map<String, Long> byName) {}

  private static final Codec<Links> LINKS = Codecs.ofRecord(Links.class);
  private static final Codec<Ranks> RANKS = Codecs.ofRecord(Ranks.class);

  @Test
  void keepsObjectsThatKeysAndValuesShare() {
    var first = new Item("a");
    var second = new Item("b");
    var links = new Links(List.of(first, second), Map.of(first, second, second, second));

    Links copy = LINKS.fromByteArray(LINKS.toByteArray(links));

    assertThat(copy.items.stream().map(copy.targets::get))
        .hasSize(2)
        .containsOnly(copy.items.get(1));
  }

  @Test
  void readsSharedValuesThatTheFourthReleaseHasStored() {
    var basic = new Item("basic");
    Map<Item, Item> plans =
        Map.of(new Item("1"), basic, new Item("2"), new Item("premium"), new Item("3"), basic);
    byte[] stored =
        CodecRules.FOURTH_RELEASE.call(() -> LINKS.toByteArray(new Links(List.of(), plans)));

    assertThat(LINKS.fromByteArray(stored).targets).hasToString("{1=basic, 2=premium, 3=basic}");
  }

  @Test
  void keepsTheOrderOfLinkedAndSortedMaps() {
    Map<String, Long> linked = createRanks();
    for (Map<String, Long> map :
        List.of(
            linked,
            Collections.unmodifiableMap(linked),
            new TreeMap<>(linked),
            Collections.unmodifiableMap(new TreeMap<>(linked).descendingMap()))) {
      Ranks copy = RANKS.fromByteArray(RANKS.toByteArray(new Ranks(map)));

      assertThat(copy.byName).containsExactlyEntriesOf(map);
      assertThat(RANKS.toByteArray(copy)).isEqualTo(RANKS.toByteArray(new Ranks(map)));
    }
  }

  @Test
  void sortsHashTablesAndKeysAsTheFourthReleaseDid() {
    var ranks = new Ranks(createRanks());
    byte[] sorted = Codecs.ofMap(Codecs.STRING, Codecs.LONG).toByteArray(ranks.byName);
    var key = new Encoder();
    KeyEncoding.encodeKey(RANKS, ranks, key);

    assertThat(key.toByteArray()).isEqualTo(sorted);
    assertThat(RANKS.toByteArray(new Ranks(new HashMap<>(ranks.byName)))).isEqualTo(sorted);
    assertThat(RANKS.toByteArray(new Ranks(Map.copyOf(ranks.byName)))).isEqualTo(sorted);
    assertThat(CodecRules.FOURTH_RELEASE.call(() -> RANKS.toByteArray(ranks))).isEqualTo(sorted);
  }

  @Test
  void rejectsComparatorThatTheCopyWouldLack() {
    var ranks = new Ranks(new TreeMap<>(String.CASE_INSENSITIVE_ORDER));

    assertThatThrownBy(() -> RANKS.toByteArray(ranks))
        .hasMessageContaining("Ranks.byName: its comparator");
  }

  private static Map<String, Long> createRanks() {
    var ranks = new LinkedHashMap<String, Long>();
    List.of("gold", "silver", "bronze").forEach(name -> ranks.put(name, (long) ranks.size()));
    return ranks;
  }
}
