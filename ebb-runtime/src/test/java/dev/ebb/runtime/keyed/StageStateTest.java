package dev.ebb.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.metadata.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each kind of state with a collection in memory, over several keys. */
class StageStateTest {
  private static final MapState.Descriptor<Integer, String> MAP =
      new MapState.Descriptor<>("items", Codecs.INT, Codecs.STRING);
  private static final ListState.Descriptor<Integer> LIST =
      new ListState.Descriptor<>("items", Codecs.INT);
  private static final ValueState.Descriptor<Integer> VALUE =
      new ValueState.Descriptor<>("items", Codecs.INT, -1);

  private final TaskState taskState = TaskStates.openEmptyState();
  private final BatchKeys keys = createKeys();
  private final StageState state =
      new StageState(taskState, "stage", keys, new StateExpiry(taskState, keys, () -> 0, () -> 0));
  private final Random random = new Random(1);

  @Test
  void distinguishesNullFromTheDefault() {
    selectRandomKey();
    ValueState<String> value =
        state.getHandle(
            new ValueState.Descriptor<>("name", Codecs.ofNullable(Codecs.STRING), "unset"));

    value.set(null);
    assertThat(value.get()).isNull();
    value.clear();
    assertThat(value.get()).isEqualTo("unset");
  }

  @Test
  void mapMatchesModel() {
    var models = new HashMap<String, Map<Integer, String>>();
    for (int step = 0; step < 5000; step++) {
      Map<Integer, String> expected =
          models.computeIfAbsent(selectRandomKey(), _ -> new HashMap<>());
      MapState<Integer, String> actual = state.getHandle(MAP);
      int mapKey = random.nextInt(20);
      if (random.nextInt(100) == 0) {
        expected.clear();
        actual.clear();
      } else if (random.nextBoolean()) {
        expected.put(mapKey, "value " + step);
        actual.put(mapKey, "value " + step);
      } else {
        expected.remove(mapKey);
        actual.remove(mapKey);
      }
      keys.commit();
      assertThat(actual.size()).isEqualTo(expected.size());
      assertThat(actual.get(mapKey)).isEqualTo(expected.get(mapKey));
      assertThat(actual.getKeys().stream().collect(Collectors.toMap(key -> key, actual::get)))
          .isEqualTo(expected);
    }
  }

  @Test
  void listMatchesModel() {
    var models = new HashMap<String, List<Integer>>();
    for (int step = 0; step < 5000; step++) {
      List<Integer> expected = models.computeIfAbsent(selectRandomKey(), _ -> new ArrayList<>());
      ListState<Integer> actual = state.getHandle(LIST);
      if (random.nextInt(100) == 0) {
        expected.clear();
        actual.clear();
      } else if (expected.isEmpty() || random.nextInt(3) > 0) {
        expected.add(step);
        actual.add(step);
        assertThat(actual.get(actual.size() - 1)).isEqualTo(step);
      } else {
        assertThat(actual.removeFirst()).isEqualTo(expected.removeFirst());
      }
      keys.commit();
      assertThat(actual.getAll()).isEqualTo(expected);
    }
  }

  @Test
  void listKeepsElementsOfAnySizeInOrder() {
    selectRandomKey();
    ListState<String> actual = state.getHandle(new ListState.Descriptor<>("texts", Codecs.STRING));
    List<String> expected =
        IntStream.range(0, 200).mapToObj(index -> "x".repeat(index * 37 % 200)).toList();
    expected.forEach(actual::add);

    for (int index = 0; index < expected.size(); index++) {
      assertThat(actual.getAll()).isEqualTo(expected.subList(index, expected.size()));
      assertThat(actual.removeFirst()).isEqualTo(expected.get(index));
    }
    assertThat(actual.size()).isZero();
  }

  /** The larger batches overflow the buffer of rows. */
  @ParameterizedTest
  @ValueSource(ints = {50, 5000})
  void valuesOfAnySizeMatchModelThroughRollbacks(int batchSize) {
    var committed = new HashMap<String, String>();
    List<ValueState.Descriptor<String>> descriptors =
        IntStream.range(0, 2 * ValueRows.MAX_COLUMN)
            .mapToObj(index -> new ValueState.Descriptor<>("value-" + index, Codecs.STRING, "none"))
            .toList();
    for (int step = 0; step < 20_000; step++) {
      if (step % batchSize == 0) {
        keys.clear();
      }
      String key = selectRandomKey();
      var expected = new HashMap<>(committed);
      for (int access = 0; access < 3; access++) {
        var descriptor =
            descriptors.get(random.nextInt(random.nextBoolean() ? 3 : descriptors.size()));
        String name = key + descriptor.name();
        ValueState<String> actual = state.getHandle(descriptor);
        assertThat(actual.get()).isEqualTo(expected.getOrDefault(name, "none"));
        if (random.nextInt(4) == 0) {
          expected.remove(name);
          actual.clear();
        } else {
          expected.put(name, step + "x".repeat(random.nextInt(ValueRows.MAX_VALUE_BYTES + 20)));
          actual.set(expected.get(name));
        }
      }
      if (random.nextInt(5) == 0) {
        keys.rollback();
      } else {
        keys.commit();
        committed = expected;
      }
    }
  }

  @Test
  void valuesOfHundredsOfStagesShareOneRow() {
    keys.select(keys.add("a"));
    var expiry = new StateExpiry(taskState, keys, () -> 0, () -> 0);
    var handles = new ArrayList<ValueState<Integer>>();
    for (int stage = 0; stage < 400; stage++) {
      assertThat(new StageTimers(taskState, "stage-" + stage, keys).takeDueWakeups(1)).isEmpty();
      handles.add(new StageState(taskState, "stage-" + stage, keys, expiry).getHandle(VALUE));
      handles.getLast().set(stage);
    }
    keys.commit();

    assertThat(handles.stream().map(ValueState::get))
        .containsExactlyElementsOf(IntStream.range(0, 400).boxed().toList());
    assertThat(taskState.getTableNames()).noneMatch(name -> name.startsWith("value/"));
    keys.beginKey(taskState.openTable(BatchKeys.ROW_TABLE));
    Bytes row = Bytes.wrap(taskState.getRaw());
    List<EncodedState.Cell> cells = EncodedState.listCells(taskState, BatchKeys.ROW_TABLE, row);
    assertThat(cells.getLast().tableName()).isEqualTo("column/stage-399/items");
    assertThat(EncodedState.encodeRow(taskState, cells)).isEqualTo(row);
    int[] sameNumbers = IntStream.range(0, taskState.getTableNames().size()).toArray();
    assertThat(ValueRows.renumberColumns(row, sameNumbers)).isEqualTo(row);
  }

  @Test
  void separatesKeysStagesAndKinds() {
    StageState otherStage =
        new StageState(
            taskState, "other", keys, new StateExpiry(taskState, keys, () -> 0, () -> 0));
    keys.select(keys.add("a"));
    state.getHandle(VALUE).set(5);

    assertThat(state.getHandle(VALUE).get()).isEqualTo(5);
    assertThat(state.getHandle(MAP).size()).isZero();
    assertThat(otherStage.getHandle(VALUE).get()).isEqualTo(-1);
    keys.select(keys.add("b"));
    assertThat(state.getHandle(VALUE).get()).isEqualTo(-1);
  }

  @Test
  void readsRangeOfBlob() {
    keys.select(keys.add("a"));
    BlobState<Integer> blobs = state.getHandle(new BlobState.Descriptor<>("blobs", Codecs.INT));
    blobs.put(1, new byte[] {1, 2, 3, 4, 5});
    byte[] target = new byte[3];

    assertThat(blobs.read(1, 3, target, 3)).isEqualTo(5);
    assertThat(target).containsExactly(4, 5, 0);
    blobs.remove(1);
    assertThat(blobs.read(1, 0, target, 3)).isEqualTo(-1);
  }

  @Test
  void refusesAnotherKeyTypeForAMapOrBlobs() {
    state.getHandle(MAP);
    state.getHandle(new BlobState.Descriptor<>("items", Codecs.STRING));
    taskState.getSchemas().setLayout(new Layout(2, List.of(), List.of(), List.of()));

    assertThatThrownBy(
            () -> state.getHandle(new MapState.Descriptor<>("items", Codecs.STRING, Codecs.STRING)))
        .hasMessageContaining("the key of map/stage/items cannot change");
    assertThatThrownBy(() -> state.getHandle(new BlobState.Descriptor<>("items", Codecs.INT)))
        .hasMessageContaining("from string to int");
  }

  private String selectRandomKey() {
    String key = "k".repeat(random.nextInt(4));
    keys.select(keys.add(key));
    return key;
  }

  @SuppressWarnings("unchecked")
  private BatchKeys createKeys() {
    return new BatchKeys(
        taskState, new CanonicalKeys(taskState, (Codec<Object>) (Codec<?>) Codecs.STRING));
  }
}
