package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.Nulls;
import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.compat.Revision;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.StateDescriptor;
import dev.ebb.api.state.ValueState;
import dev.ebb.json.Json;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Upgrades the state of keys, map keys and blob names that come back altered from their JSON. */
class AlteredKeysTest {
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record EmptyText(String id, String variant) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record EmptyList(String id, List<String> tags) {}

  record DefaultValue(String id, @JsonInclude(JsonInclude.Include.NON_DEFAULT) String variant) {}

  record NullAsEmpty(String id, @JsonSetter(nulls = Nulls.AS_EMPTY) @Nullable String variant) {}

  record Variant(String name) {}

  record NullUnwrapped(String id, @JsonUnwrapped @Nullable Variant variant) {}

  record IgnoredField(String id, @JsonIgnore String variant) {}

  record PatternedTime(String id, @JsonFormat(pattern = "HH:mm") LocalTime time) {}

  record PlainKey(
      String id,
      @Nullable String variant,
      long number,
      boolean isActive,
      @Nullable Instant time,
      @Nullable Map<String, Long> sizes) {}

  record Case<K>(Class<K> type, Function<String, K> keyFactory) {
    @Override
    public String toString() {
      return type.getSimpleName();
    }
  }

  static List<Case<?>> listCases() {
    return List.of(
        new Case<>(EmptyText.class, id -> new EmptyText(id, "")),
        new Case<>(EmptyList.class, id -> new EmptyList(id, List.of())),
        new Case<>(DefaultValue.class, id -> new DefaultValue(id, "")),
        new Case<>(NullAsEmpty.class, id -> new NullAsEmpty(id, null)),
        new Case<>(NullUnwrapped.class, id -> new NullUnwrapped(id, null)),
        new Case<>(IgnoredField.class, id -> new IgnoredField(id, "red")),
        new Case<>(PatternedTime.class, id -> new PatternedTime(id, LocalTime.of(1, 2, 3))));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void findsStateAndTimers(Case<?> keys) {
    for (boolean hasCacheMisses : List.of(false, true)) {
      SingleTask task = upgradeTask(keys, "a", "a", "b");
      task.faults = hasCacheMisses ? new Random(0) : null;

      task.runBlock("a", "b", "c", "c", "a");
      task.advanceTime(1000);

      assertThat(task.listErrors()).isEmpty();
      assertThat(task.getTexts("results"))
          .containsExactlyInAnyOrder(
              "3 3 3", "2 2 2", "1 1 1", "2 2 2", "4 4 4", "timer 4", "timer 2", "timer 2");
    }
  }

  @Test
  void separatesNewKeysThatJsonWouldMerge() {
    var keys =
        new Case<>(
            IgnoredField.class, text -> new IgnoredField(text.substring(0, 1), text.substring(1)));
    SingleTask task = upgradeTask(keys, "a1");

    task.runBlock("a1", "b1", "b2");

    assertThat(task.getTexts("results")).containsExactly("2 2 2", "1 1 1", "1 1 1");
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void reportsUnknownShardOnlyIfTextFormHasAlteredField(Case<?> keys) {
    SingleTask upgraded = upgradeTask(keys, "a");
    upgraded.runBlock("a");

    for (SingleTask task : List.of(createLegacyTask(keys, "a"), upgraded)) {
      assertThat(countAlteredEntries(task, keys, Object::toString)).isPositive();
      assertThat(countAlteredEntries(task, keys, key -> key.toString().split(",", 2)[0])).isZero();
    }
  }

  static List<Case<?>> listUnalteredCases() {
    return List.of(
        new Case<>(EmptyText.class, id -> new EmptyText(id, "red")),
        new Case<>(EmptyList.class, id -> new EmptyList(id, List.of("red", ""))),
        new Case<>(PlainKey.class, id -> new PlainKey(id, null, 0, false, Instant.EPOCH, null)),
        new Case<>(PlainKey.class, id -> new PlainKey(id, "", 1, true, null, Map.of("a", 1L))));
  }

  @ParameterizedTest
  @MethodSource("listUnalteredCases")
  void knowsShardOfKeyThatJsonCannotHaveAltered(Case<?> keys) {
    SingleTask task = upgradeTask(keys, "a");
    task.runBlock("a");

    assertThat(countAlteredEntries(task, keys, Object::toString)).isZero();
  }

  @Test
  void knowsShardOfKeyThatIsNewerThanTheUpgrade() {
    var keys = new Case<>(EmptyText.class, id -> new EmptyText(id, id.equals("a") ? "red" : null));
    SingleTask task = upgradeTask(keys, "a");
    task.runBlock("a", "b");

    assertThat(countAlteredEntries(task, keys, Object::toString)).isZero();
  }

  private static <K> long countAlteredEntries(
      SingleTask task, Case<K> keys, Function<Object, String> textForm) {
    return task.countAlteredEntries(KeyType.of(Json.createFormat(keys.type), textForm::apply));
  }

  private static SingleTask upgradeTask(Case<?> keys, String... records) {
    Consumer<Pipeline> definition = createDefinition(keys);
    SingleTask task = createLegacyTask(keys, records);
    task.deployVersion(definition);
    task.getTexts("results").clear();
    return task;
  }

  private static SingleTask createLegacyTask(Case<?> keys, String... records) {
    SingleTask task = SingleTask.createLegacy(1, List.of(), createDefinition(keys));
    task.variant = keys.keyFactory.apply("a").toString();
    task.loadBlock(Revision.V3, records);
    return task;
  }

  private static <K> Consumer<Pipeline> createDefinition(Case<K> keys) {
    Format<K> format = Json.createFormat(keys.type);
    return pipeline ->
        pipeline
            .readFrom("ids")
            .map("parse", Format.TEXT::readValue, Codecs.STRING)
            .keyBy(keys.keyFactory::apply, KeyType.of(format, _ -> ""))
            .process("count", new Counter<>(format, keys.keyFactory.apply("name")), Codecs.STRING)
            .sinkTo("results", Format.TEXT::toMessage);
  }

  /** Counts in a value, a mapping and a blob's length. */
  private record Counter<K>(Format<K> format, K name)
      implements KeyedProcessFunction<K, String, String> {
    static final ValueState.Descriptor<Integer> COUNT =
        new ValueState.Descriptor<>("count", Codecs.INT, 0);

    @Override
    public List<StateDescriptor> listStates() {
      return List.of(
          COUNT,
          new MapState.Descriptor<>("map", format, Codecs.INT).withTtl(Duration.ofHours(1)),
          new BlobState.Descriptor<>("blobs", format));
    }

    @Override
    public void process(String text, KeyedContext<K, String> context) {
      ValueState<Integer> count = context.getState(COUNT);
      MapState<K, Integer> map =
          context.getState(
              new MapState.Descriptor<>("map", format, Codecs.INT).withTtl(Duration.ofHours(1)));
      BlobState<K> blobs = context.getState(new BlobState.Descriptor<>("blobs", format));
      int length = Math.max(0, blobs.read(name, 0, new byte[0], 0)) + 1;
      count.set(count.get() + 1);
      map.put(name, Objects.requireNonNullElse(map.get(name), 0) + 1);
      blobs.put(name, new byte[length]);
      context.setTimer(SingleTask.START_MS + 500);
      context.emit(count.get() + " " + map.get(name) + " " + length);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<K, String> context) {
      context.emit("timer " + context.getState(COUNT).get());
    }
  }
}
