package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.compat.Revision;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.StateDescriptor;
import dev.ebb.api.state.ValueState;
import dev.ebb.json.Json;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Keys that earlier releases have encoded differently, after a migration. Each input is one key in
 * JSON.
 */
class StoredKeysTest {

  /** The order in which release 0.1.0 opened the tables of a source's task. */
  private static final List<String> FIRST_RELEASE_TABLES = List.of("values");

  // The names have equal hash codes, so a HashSet keeps the order of their insertion.
  private static final String FIRST_ORDER = "{\"names\":[\"BB\",\"Aa\",\"C#\"]}";
  private static final String SECOND_ORDER = "{\"names\":[\"C#\",\"BB\",\"Aa\"]}";

  private static final String STAMP = "{\"time\":\"1970-01-01T00:00:01Z\"}";

  record Tags(Set<String> names) {}

  record UntypedTags(Set<Object> names) {}

  record Stamp(java.sql.Timestamp time) {}

  record Local(java.time.OffsetDateTime time) {}

  record Untyped(Object id) {}

  @ParameterizedTest
  @EnumSource
  void findsStateUnderAnyOrderOfSet(Revision revision) {
    for (int seed = 0; seed < 10; seed++) {
      SingleTask task = createTask(1, List.of(), Tags.class, key -> key);
      task.loadBlock(revision, FIRST_ORDER);
      task.migrate();
      task.faults = new Random(seed);
      task.runBlock(SECOND_ORDER);
      task.runBlock(FIRST_ORDER);
      task.advanceTime(2000);

      assertThat(task.getTexts("counts")).containsExactly("1 1 1", "2 2 2", "3 3 3", "timer 3");
    }
  }

  @ParameterizedTest
  @EnumSource
  void findsStateUnderAnyOrderOfUntypedSet(Revision revision) {
    SingleTask task = createTask(1, List.of(), UntypedTags.class, key -> key);
    task.loadBlock(revision, FIRST_ORDER);
    task.migrate();
    task.runBlock(SECOND_ORDER);
    task.runBlock(FIRST_ORDER);
    task.advanceTime(2000);

    assertThat(task.getTexts("counts")).containsExactly("1 1 1", "2 2 2", "3 3 3", "timer 3");
  }

  @ParameterizedTest
  @EnumSource(names = {"V1", "V2"})
  void reportsConflictIfSetWithoutOrderHasSeveralStates(Revision revision) {
    SingleTask task = createUnorderedKeyTask();
    task.loadBlock(revision, FIRST_ORDER, SECOND_ORDER);
    task.migrate();
    task.faults = new Random(0);

    assertConflict(task, FIRST_ORDER);
  }

  @Test
  void continuesOnlyStateOfSetWithoutOrder() {
    SingleTask task = createUnorderedKeyTask();
    task.loadBlock(Revision.V2, FIRST_ORDER);
    task.migrate();
    task.runBlock(SECOND_ORDER);
    task.runBlock(FIRST_ORDER);

    assertThat(task.getTexts("counts")).containsExactly("1 1 1", "2 2 2", "3 3 3");
  }

  /** The order "ap" is canonical, and a decoded set has the order "pa". Two timers overflow. */
  @ParameterizedTest
  @CsvSource({"V1,ap", "V2,ap", "V1,cba", "V2,cba"})
  void firesMissedAndNewTimersOnce(Revision revision, String order) {
    for (int seed = 0; seed < 10; seed++) {
      SingleTask task = createTimerTask();
      for (int delayMs = 8; delayMs > 0; delayMs--) {
        task.loadBlock(revision, order + " set " + delayMs);
      }
      task.loadBlock(revision, "z set 1200");
      task.loadTimeAdvance(revision, 1000);
      task.migrate();
      assertThat(task.getTexts("results")).isEmpty();

      task.faults = new Random(seed);
      task.runBlock(order + " set 1500");
      task.advanceTime(1000);

      assertThat(task.getTexts("results"))
          .map(text -> text.replace("timer ", ""))
          .containsExactly("1", "2", "3", "4", "5", "6", "7", "8", "1200", "1500");
    }
  }

  @ParameterizedTest
  @CsvSource({"cba,bca", "bca,cba"})
  void continuesOnlyValueIfOtherOrderHasMissedTimer(String timerOrder, String valueOrder) {
    SingleTask task = createTimerTask();
    task.loadBlock(Revision.V2, timerOrder + " set 1", valueOrder + " count");
    task.loadTimeAdvance(Revision.V2, 1000);
    task.migrate();
    task.faults = new Random(0);
    task.runBlock("abc count");

    assertThat(task.getTexts("results")).containsExactly("1", "timer 1", "2");
  }

  @ParameterizedTest
  @CsvSource({"ab,ba", "ba,ab"})
  void continuesOnlyValueIfOtherOrderHasDeletedTimer(String timerOrder, String valueOrder) {
    SingleTask task = createTimerTask();
    task.loadBlock(
        Revision.V2, timerOrder + " set 1", timerOrder + " delete 1", valueOrder + " count");
    task.migrate();
    task.faults = new Random(0);
    task.runBlock("ab count");
    task.advanceTime(1000);

    assertThat(task.getTexts("results")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource({"ab,ba", "ba,ab"})
  void continuesOnlyValueIfOtherOrderHasPendingTimer(String timerOrder, String valueOrder) {
    SingleTask task = createTimerTask();
    task.loadBlock(Revision.V2, timerOrder + " set 1", valueOrder + " count");
    task.migrate();

    task.runBlock("ab count");
    task.advanceTime(1000);

    assertThat(task.getTexts("results")).containsExactly("1", "2", "timer 1");
  }

  @Test
  void reportsConflictIfTimestampKeyHasStateOfBothReleases() {
    SingleTask task = createTask(1, List.of(), Stamp.class, key -> key);
    task.loadBlock(Revision.V1, "{\"time\":1000}");
    task.loadBlock(Revision.V2, "{\"time\":1000}");
    task.migrate();

    assertConflict(task, STAMP);
  }

  @Test
  void findsTimestampKeyThatSecondReleaseHasHidden() {
    Format<Stamp> format = Json.createFormat(Stamp.class);
    // The recorded block has the keys of release 0.1.0, and lacks the mark of that release.
    SingleTask task = createTask(1, List.of(), format, wrapCodec(format), key -> key);
    task.loadBlock(Revision.V2, "{\"time\":1000}");
    task.migrate();

    task.runBlock(STAMP);

    assertThat(task.getTexts("counts")).containsExactly("1 1 1", "2 2 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsUntypedLongOnlyInTaskThatFirstReleaseCreated(boolean hasFirstReleaseTables) {
    Format<Untyped> format = Json.createFormat(Untyped.class);

    SingleTask task =
        createTask(
            1,
            hasFirstReleaseTables ? FIRST_RELEASE_TABLES : List.of(),
            format,
            wrapCodec(format),
            _ -> new Untyped(7L));
    task.loadBlock(Revision.V2, "{}");
    task.migrate();

    task.runBlock("{}");

    assertThat(task.getTexts("counts"))
        .containsExactly("1 1 1", hasFirstReleaseTables ? "2 2 2" : "1 1 1");
  }

  @Test
  void findsTimeThatFirstReleaseParsedAsUtc() {
    SingleTask task = createTask(1, List.of(), Local.class, key -> key);
    task.loadBlock(Revision.V1, formatTime("+02:00"));
    task.migrate();
    task.runBlock(formatTime("+02:00"));

    assertThat(task.getTexts("counts")).containsExactly("1 1 1", "2 2 2");
  }

  @Test
  void stopsAtTimeWhoseStateIsInAnotherTask() {
    SingleTask task = createTask(64, List.of(), Local.class, key -> key);
    task.loadBlock(Revision.V1, formatTime("+02:00"));
    task.migrate();
    task.runBlock(formatTime("Z"));

    assertThatThrownBy(() -> task.runBlock(formatTime("+02:00")))
        .isInstanceOf(Error.class)
        .hasMessageContainingAll("stage 'count'", "convert the time to UTC");
  }

  private static void assertConflict(SingleTask task, String key) {
    task.runBlock(key);
    for (String kind : List.of("value", "map", "blob")) {
      assertThat(task.listErrors())
          .singleElement()
          .asString()
          .contains("several states", kind + " state");
      task.replayDeadLetters(/* stateChoice= */ 0);
    }
    assertThat(task.getTexts("counts")).containsExactly("1 1 1", "1 1 1", "2 2 2");
  }

  /** Like {@link #createUnorderedKeyTask}, for the records of {@link TimerCommandExecutor}. */
  private static SingleTask createTimerTask() {
    Function<String, Tags> selector =
        text -> {
          var names = new LinkedHashSet<>(List.of(text.split(" ", 2)[0].split("")));
          return new Tags(Set.copyOf(names));
        };
    return SingleTask.createLegacy(
        1,
        List.of(),
        pipeline ->
            pipeline
                .readFrom("keys")
                .map("parse", Format.TEXT::readValue, Codecs.STRING)
                .keyBy(selector, KeyType.of(Json.createFormat(Tags.class), _ -> ""))
                .process("count", new TimerCommandExecutor(), Codecs.STRING)
                .sinkTo("results", Format.TEXT::toMessage));
  }

  /**
   * In the recorded blocks, the input's order stands for the one that {@code Set.of} had by chance.
   */
  private static SingleTask createUnorderedKeyTask() {
    return createTask(1, List.of(), Tags.class, key -> new Tags(Set.copyOf(key.names())));
  }

  private static String formatTime(String offset) {
    return "{\"time\":\"2026-03-01T10:00:00" + offset + "\"}";
  }

  private static <K> Codec<K> wrapCodec(Format<K> format) {
    return new Codec<>() {
      @Override
      public void encode(K key, Encoder encoder) {
        byte[] bytes = format.toByteArray(key);
        encoder.writeRaw(bytes, 0, bytes.length);
      }

      @Override
      public K decode(Decoder decoder) {
        return format.decode(decoder);
      }
    };
  }

  private static <K> SingleTask createTask(
      int shardCount, List<String> tableNames, Class<K> type, Function<K, K> selector) {
    Format<K> format = Json.createFormat(type);
    return createTask(shardCount, tableNames, format, format, selector);
  }

  private static <K> SingleTask createTask(
      int shardCount,
      List<String> tableNames,
      Format<K> format,
      Codec<K> keyCodec,
      Function<K, K> selector) {
    return SingleTask.createLegacy(
        shardCount,
        tableNames,
        pipeline ->
            pipeline
                .readFrom("keys")
                .map("parse", format::readValue, format)
                .keyBy(
                    selector,
                    KeyType.of(keyCodec, key -> key instanceof Local ? key.toString() : ""))
                .process("count", new Counter<>(keyCodec), Codecs.STRING)
                .sinkTo("counts", Format.TEXT::toMessage));
  }

  /** Each record is the order of its key's set, a command, and a timer's delay in milliseconds. */
  private record TimerCommandExecutor() implements KeyedProcessFunction<Tags, String, String> {
    @Override
    public void process(String text, KeyedContext<Tags, String> context) {
      String[] tokens = text.split(" ", 3);
      switch (tokens[1]) {
        case "set" -> context.setTimer(SingleTask.START_MS + Long.parseLong(tokens[2]));
        case "delete" -> context.deleteTimer(SingleTask.START_MS + Long.parseLong(tokens[2]));
        default -> {
          ValueState<Integer> count = context.getState(Counter.COUNT);
          count.set(count.get() + 1);
          context.emit(count.get().toString());
        }
      }
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Tags, String> context) {
      context.emit("timer " + (timeMs - SingleTask.START_MS));
    }
  }

  /** Counts in a value, and under the key as the name of a mapping and of a blob. */
  private record Counter<K>(Codec<K> codec) implements KeyedProcessFunction<K, K, String> {
    static final ValueState.Descriptor<Integer> COUNT =
        new ValueState.Descriptor<>("count", Codecs.INT, 0);

    @Override
    public List<StateDescriptor> listStates() {
      return List.of(
          COUNT,
          new MapState.Descriptor<>("map", codec, Codecs.INT),
          new BlobState.Descriptor<>("blobs", codec));
    }

    @Override
    public void process(K record, KeyedContext<K, String> context) {
      K key = context.getKey();
      ValueState<Integer> count = context.getState(COUNT);
      count.set(count.get() + 1);
      MapState<K, Integer> map =
          context.getState(new MapState.Descriptor<>("map", codec, Codecs.INT));
      map.put(key, Objects.requireNonNullElse(map.get(key), 0) + 1);
      BlobState<K> blobs = context.getState(new BlobState.Descriptor<>("blobs", codec));
      int length = Math.max(0, blobs.read(key, 0, new byte[0], 0)) + 1;
      blobs.put(key, new byte[length]);
      context.setTimer(SingleTask.START_MS + 1000);
      context.emit(count.get() + " " + map.get(key) + " " + length);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<K, String> context) {
      context.emit("timer " + context.getState(COUNT).get());
    }
  }
}
