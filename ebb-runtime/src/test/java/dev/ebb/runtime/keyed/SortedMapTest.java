package dev.ebb.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.SortedMapState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SortedMapTest {
  private static final SortedMapState.Descriptor<Long, String> NUMBERS =
      new SortedMapState.Descriptor<>("numbers", Codecs.LONG, Codecs.STRING);

  enum Level {
    LOW,
    HIGH
  }

  record Composite(
      Level level, @Nullable String name, float ratio, Instant time, byte code, double score) {}

  private final ExpiringTask task = new ExpiringTask();

  /** Long keys make the tree deep, and long values get entries of their own. */
  @ParameterizedTest
  @CsvSource({"1,20,4,10", "2,3000,4,10", "3,3000,300,10", "4,1000,20,600"})
  void matchesTreeMap(long seed, int keyCount, int keyLength, int maxValueLength) {
    var descriptor = new SortedMapState.Descriptor<>("map", Codecs.STRING, Codecs.STRING);
    var random = new Random(seed);
    var expected = new TreeMap<String, String>();
    String format = "%0" + keyLength + "d";
    for (int call = 0; call < 3000; call++) {
      boolean isGrowing = call % 1000 < 700;
      task.runCall(
          stage -> {
            SortedMapState<String, String> map = stage.getHandle(descriptor);
            for (int step = random.nextInt(5); step >= 0; step--) {
              int number = random.nextInt(keyCount);
              String key = format.formatted(number);
              String endKey = format.formatted(number + random.nextInt(keyCount / 10));
              int action = random.nextInt(isGrowing ? 200 : 4);
              if (action == 0) {
                expected.subMap(key, endKey).clear();
                map.removeRange(key, endKey);
              } else if (action % 4 == 1) {
                expected.remove(key);
                map.remove(key);
              } else {
                expected.put(key, "v".repeat(random.nextInt(maxValueLength)));
                map.put(key, expected.get(key));
              }
              assertThat(map.getRange(key, endKey))
                  .isEqualTo(List.copyOf(expected.subMap(key, endKey).entrySet()));
              assertSameNeighbors(map, expected, format.formatted(random.nextInt(keyCount)));
            }
          });
    }
    task.runCall(
        stage -> {
          assertThat(stage.getHandle(descriptor).getKeys())
              .isEqualTo(List.copyOf(expected.keySet()));
          stage.getHandle(descriptor).clear();
        });

    assertThat(task.countEntriesByTable()).isEmpty();
  }

  @Test
  void ordersNumbersOfEachLength() {
    var keys = new ArrayList<Long>(List.of(Long.MAX_VALUE, 0L));
    for (int shift = 1; shift < Long.SIZE - 1; shift++) {
      keys.addAll(List.of(1L << shift, (1L << shift) - 1));
    }
    keys.addAll(keys.stream().map(key -> ~key).toList());

    assertOrder(Codecs.LONG, keys, Comparator.naturalOrder());
  }

  @Test
  void ordersRecordsByTheirComponents() {
    var keys = new ArrayList<Composite>();
    for (Level level : Level.values()) {
      for (String name : new String[] {null, "", "\0", "\0a", "\1", "\2", "a", "ab", "b", "é"}) {
        for (double number : new double[] {-1e30, -2, -0.0, 0, 0.5, Double.NaN}) {
          for (int part : new int[] {-128, -1, 0, 127}) {
            keys.add(new Composite(level, name, (float) number, Instant.EPOCH, (byte) part, 1));
            keys.add(new Composite(level, name, 7, Instant.ofEpochMilli(part), (byte) 0, number));
          }
        }
      }
    }

    assertOrder(
        Codecs.ofRecord(Composite.class),
        keys,
        Comparator.comparing(Composite::level)
            .thenComparing(Composite::name, Comparator.nullsFirst(Comparator.naturalOrder()))
            .thenComparing(Composite::ratio)
            .thenComparing(Composite::time)
            .thenComparing(Composite::code)
            .thenComparing(Composite::score));
  }

  @Test
  void accessesFewEntriesOfLargeMap() {
    for (long key = 0; key < 200_000; key++) {
      long added = key;
      task.runCall(stage -> stage.getHandle(NUMBERS).put(added, "value"));
    }
    task.takeAccessCount();

    task.runCall(
        stage -> {
          SortedMapState<Long, String> map = stage.getHandle(NUMBERS);
          map.put(200_000L, "value");
          assertThat(map.getRange(70_000L, 70_010L)).hasSize(10);
          map.removeRange(0L, 10L);
        });

    assertThat(task.takeAccessCount()).isLessThan(20);
    assertThat(task.countEntriesByTable().get("sorted/stage/numbers")).isLessThan(3000);
  }

  private <M> void assertOrder(Codec<M> codec, List<M> keys, Comparator<M> order) {
    var descriptor = new SortedMapState.Descriptor<>("keys", codec, Codecs.BOOLEAN);
    Collections.shuffle(keys, new Random(1));
    task.runCall(
        stage -> {
          keys.forEach(key -> stage.getHandle(descriptor).put(key, true));
          assertThat(stage.getHandle(descriptor).getKeys())
              .isEqualTo(keys.stream().sorted(order).toList());
        });
  }

  private static void assertSameNeighbors(
      SortedMapState<String, String> map, TreeMap<String, String> expected, String key) {
    assertThat(map.size()).isEqualTo(expected.size());
    assertThat(map.get(key)).isEqualTo(expected.get(key));
    assertThat(map.getFloorKey(key)).isEqualTo(expected.floorKey(key));
    assertThat(map.getLowerKey(key)).isEqualTo(expected.lowerKey(key));
    assertThat(map.getCeilingKey(key)).isEqualTo(expected.ceilingKey(key));
    assertThat(map.getHigherKey(key)).isEqualTo(expected.higherKey(key));
    assertThat(map.getFirstKey()).isEqualTo(expected.ceilingKey(""));
    assertThat(map.getLastKey()).isEqualTo(expected.floorKey("z"));
  }
}
