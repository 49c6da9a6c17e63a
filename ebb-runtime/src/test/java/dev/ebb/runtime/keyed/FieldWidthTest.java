package dev.ebb.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.state.Cells;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Uses counts and lengths on both sides of each width that a packed field could have. */
class FieldWidthTest {
  private record Accessor(Consumer<String> writer, Supplier<String> reader) {}

  private final TaskState taskState = TaskStates.openEmptyState();

  @SuppressWarnings("unchecked")
  private final BatchKeys keys =
      new BatchKeys(
          taskState, new CanonicalKeys(taskState, (Codec<Object>) (Codec<?>) Codecs.STRING));

  private final StageState state =
      new StageState(taskState, "stage", keys, new StateExpiry(taskState, keys, () -> 0, () -> 0));

  FieldWidthTest() {
    keys.select(keys.add("key"));
  }

  static IntStream listPowersOfTwo() {
    return IntStream.rangeClosed(6, 14).map(bitCount -> 1 << bitCount);
  }

  /**
   * Each of the later states has the low bits of its table number in common with an earlier one.
   */
  @ParameterizedTest
  @MethodSource("listPowersOfTwo")
  void separatesStatesWhoseTableNumbersDifferBy(int distance) {
    List<Accessor> earlier = createAccessors("earlier");
    earlier.forEach(accessor -> accessor.writer.accept("earlier"));
    addTablesUpTo(distance + taskState.getTable("column/stage/earlier").getNumber());
    List<Accessor> later = createAccessors("later");
    later.forEach(accessor -> accessor.writer.accept("later"));
    keys.commit();

    assertThat(earlier).map(accessor -> accessor.reader.get()).containsOnly("earlier");
    assertThat(later).map(accessor -> accessor.reader.get()).containsOnly("later");
  }

  @ParameterizedTest
  @MethodSource("listPowersOfTwo")
  void separatesValuesWithTableNumbersAround(int number) {
    IntStream.range(0, 4).forEach(index -> getValue("first-" + index).set("first-" + index));
    addTablesUpTo(number - 2);
    IntStream.range(0, 4).forEach(index -> getValue("last-" + index).set("last-" + index));
    keys.commit();

    for (int index = 0; index < 4; index++) {
      assertThat(getValue("first-" + index).get()).isEqualTo("first-" + index);
      assertThat(getValue("last-" + index).get()).isEqualTo("last-" + index);
    }
  }

  @Test
  void keepsValuesOfEachLength() {
    List<Accessor> accessors = createAccessors("state");
    IntStream.concat(IntStream.range(0, 300), IntStream.range((1 << 16) - 8, (1 << 16) + 8))
        .mapToObj("x"::repeat)
        .forEach(
            value -> {
              accessors.forEach(accessor -> accessor.writer.accept(value));
              keys.commit();
              assertThat(accessors).map(accessor -> accessor.reader.get()).containsOnly(value);
            });
  }

  @Test
  void refusesNumbersBeyondTheirFields() {
    assertThatIndexOutOfBoundsException()
        .isThrownBy(() -> Cells.createHeader(Cells.MAX_COLUMN + 1, 0));
    assertThatIndexOutOfBoundsException()
        .isThrownBy(() -> Cells.createHeader(0, Cells.MAX_CONTENT_BYTES + 1));
    assertThatIndexOutOfBoundsException()
        .isThrownBy(() -> Deadlines.appendDeadline(Deadlines.NEVER + 1, new Encoder()));
  }

  private void addTablesUpTo(int endNumber) {
    for (int number = taskState.getTableNames().size(); number < endNumber; number++) {
      taskState.openTable("value/other/" + number);
    }
  }

  private ValueState<String> getValue(String name) {
    return state.getHandle(new ValueState.Descriptor<>(name, Codecs.STRING, "none"));
  }

  /** Creates the table of the plain value first, and the others in a fixed order. */
  private List<Accessor> createAccessors(String name) {
    ValueState<String> value = getValue(name);
    value.set("");
    ValueState<String> expiring =
        state.getHandle(
            new ValueState.Descriptor<>(name + "-ttl", Codecs.STRING, "none")
                .withTtl(Duration.ofDays(36_500)));
    MapState<Integer, String> map =
        state.getHandle(new MapState.Descriptor<>(name, Codecs.INT, Codecs.STRING));
    SortedMapState<Integer, String> sorted =
        state.getHandle(new SortedMapState.Descriptor<>(name, Codecs.INT, Codecs.STRING));
    ListState<String> list = state.getHandle(new ListState.Descriptor<>(name, Codecs.STRING));
    BlobState<Integer> blobs = state.getHandle(new BlobState.Descriptor<>(name, Codecs.INT));
    return List.of(
        new Accessor(value::set, value::get),
        new Accessor(expiring::set, expiring::get),
        new Accessor(text -> map.put(0, text), () -> map.get(0)),
        new Accessor(text -> sorted.put(0, text), () -> sorted.get(0)),
        new Accessor(list::add, () -> list.get(list.size() - 1)),
        new Accessor(text -> blobs.put(0, Codecs.STRING.toByteArray(text)), () -> readText(blobs)));
  }

  private static String readText(BlobState<Integer> blobs) {
    byte[] content = new byte[blobs.read(0, 0, new byte[0], 0)];
    blobs.read(0, 0, content, content.length);
    return Codecs.STRING.fromByteArray(content);
  }
}
