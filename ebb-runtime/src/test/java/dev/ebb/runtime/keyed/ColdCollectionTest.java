package dev.ebb.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.state.StateUnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each wait restarts the call, so a call on a large collection must wait only a few times. */
class ColdCollectionTest {
  private static final int ELEMENT_COUNT = 20_000;
  private static final int MAX_WAIT_COUNT = 80;
  private static final ListState.Descriptor<String> LIST =
      new ListState.Descriptor<>("list", Codecs.STRING);
  private static final MapState.Descriptor<String, String> MAP =
      new MapState.Descriptor<>("map", Codecs.STRING, Codecs.STRING);

  private static final SortedMapState.Descriptor<String, String> SORTED =
      new SortedMapState.Descriptor<>("sorted", Codecs.STRING, Codecs.STRING);

  private final ColdStates states = new ColdStates();
  private BatchKeys keys;
  private StageState stage;
  private StageTimers timers;

  @ParameterizedTest
  @CsvSource({
    "getAll,90,64",
    "getAll,300,64",
    "getAll,300,1",
    "ascending,90,64",
    "descending,300,64",
    "removeFirst,300,64",
    "clear,90,64"
  })
  void readsColdList(String operation, int elementLength, int cacheMib) {
    List<String> elements = createElements(elementLength);
    openStage();
    elements.forEach(element -> runCall(state -> state.getHandle(LIST).add(element)));
    states.failOver(cacheMib << 20);
    openStage();

    var read = new ArrayList<String>();
    runCall(
        state -> {
          ListState<String> list = state.getHandle(LIST);
          read.clear();
          switch (operation) {
            case "getAll" -> read.addAll(list.getAll());
            case "ascending" -> elements.forEach(_ -> read.add(list.get(read.size())));
            case "descending" -> {
              elements.forEach(_ -> read.add(list.get(ELEMENT_COUNT - 1 - read.size())));
              Collections.reverse(read);
            }
            case "removeFirst" -> elements.forEach(_ -> read.add(list.removeFirst()));
            default -> {
              list.clear();
              read.addAll(list.getAll());
            }
          }
        });

    assertThat(read).isEqualTo(operation.equals("clear") ? List.of() : elements);
    assertThat(states.getWaitCount()).isBetween(1, MAX_WAIT_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "scan,60",
    "small cache,60",
    "shuffled,60",
    "remove,60",
    "scan,120",
    "shuffled,120",
    "remove,120"
  })
  void readsColdMap(String operation, int elementLength) {
    List<String> elements = createElements(elementLength);
    openStage();
    elements.forEach(element -> runCall(state -> state.getHandle(MAP).put(element, element)));
    states.failOver(operation.equals("small cache") ? 1 << 20 : 64 << 20);
    openStage();
    var shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, new Random(1));

    var read = new ArrayList<String>();
    runCall(
        state -> {
          MapState<String, String> map = state.getHandle(MAP);
          read.clear();
          for (String key : operation.equals("shuffled") ? shuffled : map.getKeys()) {
            read.add(map.get(key));
            if (operation.equals("remove")) {
              map.remove(key);
            }
          }
        });

    assertThat(operation.equals("shuffled") ? read : read.stream().sorted().toList())
        .isEqualTo(operation.equals("shuffled") ? shuffled : elements);
    // A large value is read after its bucket.
    int entriesPerRead = elementLength > MapBucket.MAX_VALUE_BYTES ? 2 : 1;
    assertThat(states.getWaitCount()).isBetween(1, entriesPerRead * MAX_WAIT_COUNT);
  }

  /** The store finds these by their position alone, which takes more waits than a named window. */
  @ParameterizedTest
  @ValueSource(strings = {"ascending", "descending", "hashed", "deadlines", "timers"})
  void readsColdEntriesThatCannotBeListed(String operation) {
    var numbered = new BlobState.Descriptor<>("numbered", Codecs.INT);
    var named = new BlobState.Descriptor<>("named", Codecs.STRING);
    var expiring = named.withTtl(Duration.ofDays(1));
    byte[] content = new byte[200];
    List<String> names = createElements(100).stream().map(name -> name + '\u00e9').toList();
    ObjIntConsumer<StageState> write =
        (state, index) -> {
          switch (operation) {
            case "hashed" -> state.getHandle(named).put(names.get(index), content);
            case "deadlines" -> state.getHandle(expiring).put(names.get(index), content);
            case "timers" -> timers.add(1_800_000_000_000L + index * 60_000L);
            default -> state.getHandle(numbered).put(index, content);
          }
        };
    openStage();
    IntStream.range(0, ELEMENT_COUNT)
        .forEach(index -> runCall(state -> write.accept(state, index)));
    states.failOver(64 << 20);
    openStage();

    var attemptedCount = new AtomicLong();
    runCall(
        state -> {
          for (int index = 0; index < ELEMENT_COUNT; index++) {
            attemptedCount.incrementAndGet();
            switch (operation) {
              case "hashed" -> assertLength(state.getHandle(named), names.get(index));
              case "ascending" -> assertLength(state.getHandle(numbered), index);
              case "deadlines" -> assertLength(state.getHandle(expiring), names.get(index));
              case "descending" ->
                  assertLength(state.getHandle(numbered), ELEMENT_COUNT - 1 - index);
              default -> write.accept(state, index);
            }
          }
        });

    assertThat(states.getWaitCount()).isPositive();
    assertThat(attemptedCount).hasValueLessThan(20L * ELEMENT_COUNT);
  }

  private static <M> void assertLength(BlobState<M> blobs, M name) {
    assertThat(blobs.read(name, 0, new byte[0], 0)).isEqualTo(200);
  }

  @Test
  void loadsNoNeighborsForTheReadsOfAnotherCollection() {
    openStage();
    for (int index = 0; index < 100; index++) {
      String name = Integer.toString(index);
      runCall(state -> state.getHandle(LIST).add(name));
      runCall(state -> state.getHandle(MAP).put(name, name.repeat(50_000)));
    }
    states.failOver(64 << 20);
    openStage();

    runCall(
        state -> {
          assertThat(state.getHandle(MAP).size()).isEqualTo(100);
          IntStream.range(0, 100).forEach(state.getHandle(LIST)::get);
          assertThat(state.getHandle(MAP).get("50")).hasSize(100_000);
        });

    assertThat(states.getState().getStore().getCachedBytes()).isLessThan(1 << 20);
  }

  @ParameterizedTest
  @CsvSource({"getRange,false,20", "getRange,true,20", "getRange,true,300", "removeRange,true,300"})
  void readsColdSortedMap(String operation, boolean isShuffled, int elementLength) {
    List<String> elements = createElements(elementLength);
    var inserted = new ArrayList<>(elements);
    if (isShuffled) {
      Collections.shuffle(inserted, new Random(1));
    }
    openStage();
    inserted.forEach(element -> runCall(state -> state.getHandle(SORTED).put(element, element)));
    states.failOver(64 << 20);
    openStage();

    runCall(
        state -> {
          SortedMapState<String, String> map = state.getHandle(SORTED);
          if (operation.equals("getRange")) {
            assertThat(map.getRange("", "z").stream().map(Map.Entry::getValue)).isEqualTo(elements);
          } else {
            map.removeRange("", elements.getLast());
            assertThat(map.getKeys()).containsExactly(elements.getLast());
          }
        });

    assertThat(states.getWaitCount()).isBetween(1, MAX_WAIT_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"removeRange", "clear", "getKeys"})
  void loadsNoValuesOfASortedMapFor(String operation) {
    List<String> mapKeys = createElements(8).subList(0, 5000);
    String value = "x".repeat(5000);
    openStage();
    mapKeys.forEach(key -> runCall(state -> state.getHandle(SORTED).put(key, value)));
    states.failOver(64 << 20);
    openStage();

    runCall(
        state -> {
          SortedMapState<String, String> map = state.getHandle(SORTED);
          switch (operation) {
            case "removeRange" -> map.removeRange("", "z");
            case "clear" -> map.clear();
            default -> {}
          }
          assertThat(map.getKeys()).isEqualTo(operation.equals("getKeys") ? mapKeys : List.of());
        });

    assertThat(states.getWaitCount()).isBetween(1, MAX_WAIT_COUNT);
    assertThat(states.getState().getStore().getCachedBytes())
        .isLessThan(mapKeys.size() * value.length() / 5);
  }

  private static List<String> createElements(int length) {
    return IntStream.range(0, ELEMENT_COUNT).mapToObj(("%0" + length + "d")::formatted).toList();
  }

  @SuppressWarnings("unchecked")
  private void openStage() {
    TaskState state = states.getState();
    keys = new BatchKeys(state, new CanonicalKeys(state, (Codec<Object>) (Codec<?>) Codecs.STRING));
    keys.select(keys.add("key"));
    stage = new StageState(state, "stage", keys, new StateExpiry(state, keys, () -> 0, () -> 0));
    timers = new StageTimers(state, "stage", keys);
  }

  private void runCall(Consumer<StageState> call) {
    states.runUntilAvailable(
        () -> {
          try {
            call.accept(stage);
          } catch (StateUnavailableException e) {
            keys.rollback();
            throw e;
          }
          keys.commit();
        });
  }
}
