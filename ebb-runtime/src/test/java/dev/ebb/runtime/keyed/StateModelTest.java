package dev.ebb.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares each kind of state with a model, while its time to live changes. Every third seed starts
 * in the forms of the third release. The store drops expired entries at random times.
 */
class StateModelTest {
  private static final int STEP_COUNT = 6000;

  private record Entry(String text, long deadlineMs) {}

  private final ExpiringTask task = new ExpiringTask();
  private Random random = new Random();
  private @Nullable Duration ttl;

  static IntStream listSeeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void mapMatchesModel(int seed) {
    var model = new HashMap<String, Entry>();
    int keyCount = seed % 2 == 0 ? 40 : 4000;
    runSteps(
        seed,
        step -> {
          model.values().removeIf(this::hasExpired);
          var descriptor = new MapState.Descriptor<>("map", Codecs.STRING, Codecs.STRING, ttl);
          int number = random.nextInt(keyCount);
          String key = number + "k".repeat(number % 50 == 0 ? 600 : 0);
          int choice = random.nextInt(2000);
          if (choice == 0 || step == STEP_COUNT - 1) {
            model.clear();
            task.runCall(stage -> stage.getHandle(descriptor).clear());
          } else if (choice < (step / 1500 % 2 == 0 ? 100 : 1500) && !model.isEmpty()) {
            String removed = random.nextBoolean() ? key : model.keySet().iterator().next();
            model.remove(removed);
            task.runCall(
                stage -> {
                  stage.getHandle(descriptor).remove(removed);
                  assertThat(stage.getHandle(descriptor).get(removed)).isNull();
                  assertThat(stage.getHandle(descriptor).size()).isEqualTo(model.size());
                });
          } else {
            Entry entry = createEntry(step, model.get(key));
            String previousText = findText(model.put(key, entry));
            var sameMap = new MapState.Descriptor<>("map", Codecs.STRING, Codecs.STRING, ttl);
            task.runCall(
                stage -> {
                  // Each handle reuses what it has read.
                  MapState<String, String> map = stage.getHandle(descriptor);
                  assertThat(map.get(key)).isEqualTo(previousText);
                  stage.getHandle(step % 2 == 0 ? descriptor : sameMap).put(key, entry.text);
                  assertThat(map.get(key)).isEqualTo(entry.text);
                  assertThat(map.size()).isEqualTo(model.size());
                });
          }
          String probe = Integer.toString(random.nextInt(keyCount));
          task.runCall(
              stage -> {
                MapState<String, String> map = stage.getHandle(descriptor);
                assertThat(map.size()).isEqualTo(model.size());
                assertThat(map.get(probe)).isEqualTo(findText(model.get(probe)));
                if (step % 100 == 0) {
                  assertThat(map.getKeys()).hasSize(model.size());
                  assertThat(Set.copyOf(map.getKeys())).isEqualTo(model.keySet());
                  model.forEach((name, entry) -> assertThat(map.get(name)).isEqualTo(entry.text));
                }
              });
        });
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void listMatchesModel(int seed) {
    var model = new ArrayList<Entry>();
    runSteps(
        seed,
        step -> {
          model.removeIf(this::hasExpired);
          var descriptor = new ListState.Descriptor<>("list", Codecs.STRING, ttl);
          int choice = random.nextInt(2000);
          if (choice == 0 || step == STEP_COUNT - 1) {
            model.clear();
            task.runCall(stage -> stage.getHandle(descriptor).clear());
          } else if (choice < (step / 1500 % 2 == 0 ? 100 : 1300) && !model.isEmpty()) {
            String expected = model.removeFirst().text;
            task.runCall(
                stage -> assertThat(stage.getHandle(descriptor).removeFirst()).isEqualTo(expected));
          } else {
            model.add(createEntry(step, null));
            task.runCall(stage -> stage.getHandle(descriptor).add(model.getLast().text));
          }
          int index = random.nextInt(model.size() + 1);
          task.runCall(
              stage -> {
                ListState<String> list = stage.getHandle(descriptor);
                assertThat(list.size()).isEqualTo(model.size());
                if (index < model.size()) {
                  assertThat(list.get(index)).isEqualTo(model.get(index).text);
                }
                if (step % 20 == 0) {
                  assertThat(list.getAll()).isEqualTo(model.stream().map(Entry::text).toList());
                }
              });
        });
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void valuesAndBlobsMatchModel(int seed) {
    var model = new HashMap<Integer, Entry>();
    int nameCount = 6;
    runSteps(
        seed,
        step -> {
          model.values().removeIf(this::hasExpired);
          for (int name = 0; name < nameCount; name++) {
            if (step == STEP_COUNT - 1 || random.nextInt(500) == 0) {
              model.remove(name);
              writeValueAndBlob(name, null);
            } else if (random.nextInt(20 << name) == 0) {
              model.put(name, createEntry(step, model.get(name)));
              writeValueAndBlob(name, findText(model.get(name)));
            }
          }
          int probe = random.nextInt(nameCount);
          assertValueAndBlob(probe, findText(model.get(probe)));
        });
  }

  private void writeValueAndBlob(int name, @Nullable String text) {
    task.runCall(
        stage -> {
          if (text == null) {
            stage.getHandle(createValue(name)).clear();
            stage.getHandle(createBlobs()).remove(name);
          } else {
            stage.getHandle(createValue(name)).set(text);
            stage.getHandle(createBlobs()).put(name, Bytes.encodeUtf8(text).toByteArray());
          }
        });
  }

  private void assertValueAndBlob(int name, @Nullable String expected) {
    task.runCall(
        stage -> {
          assertThat(stage.findValue(createValue(name))).isEqualTo(expected);
          assertThat(stage.getHandle(createValue(name)).get())
              .isEqualTo(Objects.requireNonNullElse(expected, "default"));
          byte[] rest = new byte[expected == null ? 0 : expected.length() - 1];
          int length = stage.getHandle(createBlobs()).read(name, 1, rest, rest.length);
          assertThat(length).isEqualTo(expected == null ? -1 : expected.length());
          assertThat(Bytes.wrap(rest).decodeUtf8())
              .isEqualTo(expected == null ? "" : expected.substring(1));
        });
  }

  private ValueState.Descriptor<String> createValue(int name) {
    return new ValueState.Descriptor<>("value-" + name, Codecs.STRING, "default", ttl);
  }

  private BlobState.Descriptor<Integer> createBlobs() {
    return new BlobState.Descriptor<>("blobs", Codecs.INT, ttl);
  }

  /** The last step must clear the state, of which nothing may then stay for good. */
  private void runSteps(int seed, IntConsumer action) {
    random = new Random(seed);
    // The largest unit makes deadlines differ at each level of their counts.
    int unitMs = List.of(1, 300, 100_000).get(seed / 4);
    for (int step = 0; step < STEP_COUNT; step++) {
      if (random.nextInt(300) == 0) {
        int ttlUnits = random.nextInt(4) * random.nextInt(2000);
        ttl = ttlUnits == 0 ? null : Duration.ofMillis((long) ttlUnits * unitMs);
      }
      if (random.nextInt(4) == 0) {
        long units = random.nextInt(500) == 0 ? random.nextInt(3000) : random.nextInt(8);
        task.advanceTime(units * unitMs, /* dropsEntries= */ random.nextInt(10) == 0);
      }
      if (random.nextInt(200) == 0) {
        task.restart();
      }
      task.setQueuedForms(seed % 3 == 0 && step < STEP_COUNT / 6);
      action.accept(step);
    }
    task.sleepUntilIdle();
    assertThat(task.countEntriesByTable()).isEqualTo(Map.of());
  }

  private Entry createEntry(int step, @Nullable Entry previous) {
    long keptDeadlineMs = previous == null ? Long.MAX_VALUE : previous.deadlineMs;
    return new Entry(
        step + "x".repeat(random.nextInt(4) == 0 ? random.nextInt(200) : 0),
        ttl == null ? keptDeadlineMs : task.getTimeMs() + ttl.toMillis());
  }

  private boolean hasExpired(Entry entry) {
    return entry.deadlineMs <= task.getTimeMs();
  }

  private static @Nullable String findText(@Nullable Entry entry) {
    return entry == null ? null : entry.text;
  }
}
