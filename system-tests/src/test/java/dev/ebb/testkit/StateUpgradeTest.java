package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.api.compat.Revision;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.StatePrefetcher;
import dev.ebb.api.state.ValueState;
import dev.ebb.json.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The first deploy after an upgrade of the engine. Each record is a key, a command and an argument.
 * The letters of a key or a name are the elements of its set, in the order of their insertion.
 */
class StateUpgradeTest {
  private static final Format<Tags> TAGS = Json.createFormat(Tags.class);
  private static final List<String> COMMANDS =
      List.of(
          "count", "text", "append", "append", "pop", "put", "put", "remove", "blob", "timer",
          "cancel", "show");

  record Tags(Set<String> names) {
    static Tags parse(String letters) {
      return new Tags(new LinkedHashSet<>(List.of(letters.split(""))));
    }

    String format() {
      return String.join("", new TreeSet<>(names));
    }
  }

  record Wrapper(Tags tags) {
    @Override
    public String toString() {
      return tags.format();
    }
  }

  record Note(String text) {}

  record Untyped(Object id) {}

  enum KeyKind {
    JSON,
    CUSTOM_AROUND_JSON,
    RECORD_AROUND_JSON,
    STRING
  }

  @ParameterizedTest
  @EnumSource
  void givesTheResultsOfTaskWithoutUpgrade(KeyKind keyKind) {
    Consumer<Pipeline> definition = definePipeline(keyKind);
    for (int seed = 0; seed < 10; seed++) {
      var random = new Random(seed);
      var expected = new SingleTask(1, List.of(), definition);
      SingleTask actual = SingleTask.createLegacy(1, List.of(), definition);
      runRandomBlocks(random, expected, actual);

      actual.deployVersion(definition);
      for (int stepCount = 1; !actual.rewriteState(stepCount); stepCount += random.nextInt(4)) {}
      actual.faults = new Random(seed);
      runRandomBlocks(random, expected, actual);

      assertThat(groupByKey(actual)).as("seed %d", seed).isEqualTo(groupByKey(expected));
      assertThat(actual.listErrors()).isEmpty();
      assertThat(actual.countEntries("legacy")).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void expiresMappingsWhoseNamesAreConvertedAfterTheirDeadline(KeyKind keyKind) {
    SingleTask task = upgradeTask(keyKind, Revision.V3, "ab put x");

    task.advanceTime(CommandExecutor.TTL.toMillis());
    task.runBlock("ab show x");

    assertThat(task.getTexts("results")).containsExactly("ab 0 0 [] {} -1");
  }

  @ParameterizedTest
  @EnumSource(names = {"V1", "V2"})
  void mergesDisjointEntriesAndTimersOfSplitKey(Revision revision) {
    SingleTask task =
        upgradeTask(
            KeyKind.JSON,
            revision,
            "ab count x",
            "ab put x",
            "ab timer 10",
            "ab timer 30",
            "ba append e",
            "ba blob x",
            "ba timer 20",
            "ba timer 30");

    task.runBlock("ab show x");
    task.advanceTime(1000);

    assertThat(task.getTexts("results"))
        .containsExactly("ab 1 0 [e] {x=1} 1", "ab timer 10", "ab timer 20", "ab timer 30");
    assertThat(task.listErrors()).isEmpty();
  }

  @Test
  void firesMissedTimerOnceIfTwoOrdersHaveIt() {
    SingleTask task = SingleTask.createLegacy(1, List.of(), definePipeline(KeyKind.JSON));
    task.loadBlock(Revision.V2, "cba timer 1", "bca timer 1");
    task.loadTimeAdvance(Revision.V2, 1000);
    assertThat(task.getTexts("results")).isEmpty();

    task.deployVersion(definePipeline(KeyKind.JSON));
    task.advanceTime(0);

    assertThat(task.getTexts("results")).containsExactly("abc timer 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ab count x  | ba count x  | 1 0 [] {} -1    | 2 0 [] {} -1",
        "ab append e | ba append f | 0 0 [e] {} -1   | 0 0 [f, f] {} -1",
        "ab put xy   | ba put xy   | 0 0 [] {xy=1} -1 | 0 0 [] {xy=2} -1",
        "ab put xy   | ab put yx   | 0 0 [] {xy=1} -1 | 0 0 [] {xy=2} -1",
        "ab blob xy  | ab blob yx  | 0 0 [] {} 1     | 0 0 [] {} 2"
      })
  void keepsConflictingValuesUntilOperatorChooses(
      String once, String twice, String firstState, String secondState) {
    var chosenStates = new ArrayList<String>();
    for (int choice = 0; choice < 2; choice++) {
      SingleTask task = upgradeTask(KeyKind.JSON, Revision.V2, once, twice, twice);
      task.runBlock("ab show xy", "c show xy");

      task.deployVersion(definePipeline(KeyKind.JSON));
      task.replayDeadLetters(/* stateChoice= */ null);
      task.replayDeadLetters(/* stateChoice= */ 2);
      assertThat(task.getTexts("results")).containsExactly("c 0 0 [] {} -1");
      assertThat(task.listErrors())
          .singleElement()
          .asString()
          .contains("key 'ab'", "--keep-state", "with 1, ", "instead of");

      task.replayDeadLetters(choice);
      assertThat(task.listErrors()).isEmpty();
      assertThat(task.countEntries("legacy")).isZero();
      chosenStates.add(task.getTexts("results").getLast());
    }
    assertThat(chosenStates).containsExactlyInAnyOrder("ab " + firstState, "ab " + secondState);
  }

  @Test
  void describesTheValueThatEachChoiceKeeps() {
    SingleTask task = upgradeTask(KeyKind.JSON, Revision.V2, "ab text 1", "ba text 2");
    task.runBlock("ab show x");
    int describedLength =
        task.listErrors()
                .getFirst()
                .contains("has '{\"text\":\"xx\"}' instead of '{\"text\":\"x\"}'")
            ? 2
            : 1;

    task.replayDeadLetters(/* stateChoice= */ 1);

    assertThat(task.getTexts("results")).containsExactly("ab 0 " + describedLength + " [] {} -1");
  }

  @Test
  void holdsTimersOfKeyWithConflict() {
    SingleTask task =
        upgradeTask(KeyKind.JSON, Revision.V2, "ab count x", "ba count x", "ab timer 10");

    task.advanceTime(1000);
    assertThat(task.getTexts("results")).isEmpty();
    task.replayDeadLetters(/* stateChoice= */ 0);

    assertThat(task.getTexts("results")).containsExactly("ab timer 10");
  }

  @Test
  void keepsStateOfUndecodableKeyUntilVersionDecodesIt() {
    Codec<Tags> writeOnly =
        wrapCodec(
            TAGS,
            tags -> {
              if (tags.names.contains("a")) {
                throw new IllegalArgumentException("no creator");
              }
            });
    SingleTask task =
        SingleTask.createLegacy(1, List.of(), definePipeline(KeyKind.CUSTOM_AROUND_JSON));
    task.loadBlock(Revision.V3, "ab count x", "ab timer 10", "c count x");

    task.deployVersion(definePipeline(Tags::parse, KeyType.of(writeOnly, Tags::format)));
    task.runBlock("ab show x", "c show x");
    assertThat(task.listErrors())
        .singleElement()
        .asString()
        .contains("key 'ab'", "cannot be decoded");
    task.deployVersion(definePipeline(KeyKind.CUSTOM_AROUND_JSON));
    task.replayDeadLetters(/* stateChoice= */ null);
    task.advanceTime(1000);

    assertThat(task.getTexts("results"))
        .containsExactly("c 1 0 [] {} -1", "ab 1 0 [] {} -1", "ab timer 10");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsCombineBufferAndDeadLetterOfCodecAroundJson(boolean hasSchema) {
    Codec<Note> codec =
        hasSchema
            ? Codecs.ofRecord(Note.class, Map.of(String.class, Json.createFormat(String.class)))
            : wrapCodec(CommandExecutor.NOTE, _ -> {});
    Consumer<Pipeline> definition =
        pipeline ->
            pipeline
                .readFrom("notes")
                .map("parse", message -> new Note(Format.TEXT.readValue(message)), codec)
                .filter("check", note -> !LegacyForm.isActive() || Integer.parseInt(note.text) > 0)
                .combine("combine", note -> note, (first, _) -> first, Duration.ofSeconds(1))
                .sinkTo("results", note -> Format.TEXT.toMessage(note.text));
    SingleTask task = SingleTask.createLegacy(1, List.of(), definition);
    task.variant = "hasSchema=" + hasSchema;
    task.loadBlock(Revision.V3, "1", "malformed");

    task.deployVersion(definition);
    task.replayDeadLetters(/* stateChoice= */ null);
    task.advanceTime(1000);

    assertThat(task.getTexts("results")).containsExactly("1", "malformed");
  }

  @Test
  void keepsOrderOfMapKeys() {
    Consumer<Pipeline> definition =
        pipeline ->
            pipeline
                .readFrom("names")
                .keyBy(_ -> 0, KeyType.INT)
                .<String>process(
                    "list",
                    (message, context) -> {
                      MapState<Tags, Integer> map = context.getState(CommandExecutor.MAP);
                      map.put(Tags.parse(Format.TEXT.readValue(message)), 0);
                      context.emit(
                          map.getKeys().stream().map(Tags::format).collect(Collectors.joining()));
                    },
                    Codecs.STRING)
                .sinkTo("results", Format.TEXT::toMessage);
    SingleTask task = SingleTask.createLegacy(1, List.of(), definition);
    task.loadBlock(Revision.V3, "d", "a", "e", "b");

    task.deployVersion(definition);
    task.runBlock("c");

    assertThat(task.getTexts("results")).endsWith("daebc");
  }

  @Test
  void findsUntypedLongThatFirstReleaseStoredWithoutItsClass() {
    Consumer<Pipeline> definition =
        definePipeline(_ -> new Untyped(7L), KeyType.of(Json.createFormat(Untyped.class), _ -> ""));
    SingleTask task = SingleTask.createLegacy(1, List.of(), definition);
    task.loadBlock(Revision.V1, "a count x", "a blob x");

    task.deployVersion(definition);
    task.runBlock("a count x", "a show x");

    assertThat(task.getTexts("results")).containsExactly("a 2 0 [] {} 1");
  }

  @Test
  void keepsShardOfKeyWhoseTextIsItsEncoding() {
    Consumer<Pipeline> definition =
        definePipeline(
            Tags::parse, KeyType.of(TAGS, key -> HexFormat.of().formatHex(TAGS.toByteArray(key))));
    String[] records =
        "abcdefghijklmnop"
            .chars()
            .mapToObj(letter -> (char) letter + " show x")
            .toArray(String[]::new);
    SingleTask task = SingleTask.createLegacy(2, List.of(), definition);
    task.loadBlock(Revision.V3, records);
    List<String> expected = List.copyOf(task.getTexts("results"));
    task.getTexts("results").clear();

    task.deployVersion(definition);
    task.runBlock(records);

    assertThat(task.getTexts("results")).isNotEmpty().isEqualTo(expected);
  }

  private static SingleTask upgradeTask(KeyKind keyKind, Revision revision, String... records) {
    SingleTask task = SingleTask.createLegacy(1, List.of(), definePipeline(keyKind));
    task.variant = keyKind.name();
    task.loadBlock(revision, records);
    task.deployVersion(definePipeline(keyKind));
    task.faults = new Random(0);
    return task;
  }

  private static void runRandomBlocks(Random random, SingleTask... tasks) {
    for (int block = 0; block < 10; block++) {
      String[] records = new String[200];
      Arrays.setAll(records, _ -> createRecord(random));
      int durationMs = random.nextInt(2000);
      for (SingleTask task : tasks) {
        task.advanceTime(durationMs);
        task.runBlock(records);
      }
    }
  }

  private static String createRecord(Random random) {
    String command = COMMANDS.get(random.nextInt(COMMANDS.size()));
    String argument =
        switch (command) {
          case "text" -> Integer.toString(random.nextInt(250));
          case "append" -> "e".repeat(1 + random.nextInt(120));
          case "timer", "cancel" -> Integer.toString(500 * random.nextInt(50));
          default -> "n" + (char) ('a' + random.nextInt(12));
        };
    return List.of("ab", "ba", "c", "de").get(random.nextInt(4)) + " " + command + " " + argument;
  }

  /** The timers of different keys for one time have no defined order. */
  private static Map<String, List<String>> groupByKey(SingleTask task) {
    return task.getTexts("results").stream()
        .collect(Collectors.groupingBy(text -> text.split(" ", 2)[0]));
  }

  private static Consumer<Pipeline> definePipeline(KeyKind keyKind) {
    return switch (keyKind) {
      case JSON -> definePipeline(Tags::parse, KeyType.of(TAGS, Tags::format));
      case CUSTOM_AROUND_JSON ->
          definePipeline(Tags::parse, KeyType.of(wrapCodec(TAGS, _ -> {}), Tags::format));
      case RECORD_AROUND_JSON ->
          definePipeline(
              letters -> new Wrapper(Tags.parse(letters)),
              KeyType.of(
                  Codecs.ofRecord(Wrapper.class, Map.of(Tags.class, TAGS)), Wrapper::toString));
      case STRING -> definePipeline(letters -> Tags.parse(letters).format(), KeyType.STRING);
    };
  }

  private static <K> Consumer<Pipeline> definePipeline(
      Function<String, K> keyParser, KeyType<K> keyType) {
    return pipeline ->
        pipeline
            .readFrom("commands")
            .map("parse", Format.TEXT::readValue, Codecs.STRING)
            .keyBy(text -> keyParser.apply(text.split(" ", 2)[0]), keyType)
            .process("execute", new CommandExecutor<>(), Codecs.STRING)
            .sinkTo("results", Format.TEXT::toMessage);
  }

  /** Returns a codec without a schema. */
  private static <T> Codec<T> wrapCodec(Codec<T> codec, Consumer<T> validator) {
    return new Codec<>() {
      @Override
      public void encode(T value, Encoder encoder) {
        codec.encode(value, encoder);
      }

      @Override
      public T decode(Decoder decoder) {
        T value = codec.decode(decoder);
        validator.accept(value);
        return value;
      }
    };
  }

  private record CommandExecutor<K>() implements KeyedProcessFunction<K, String, String> {
    static final Duration TTL = Duration.ofSeconds(6);
    static final Format<Note> NOTE = Json.createFormat(Note.class);
    static final ValueState.Descriptor<Integer> COUNT =
        new ValueState.Descriptor<>("count", Codecs.INT, 0);
    static final ValueState.Descriptor<Note> TEXT =
        new ValueState.Descriptor<>("text", wrapCodec(NOTE, _ -> {}), new Note(""))
            .withTtl(Duration.ofSeconds(1));
    static final ListState.Descriptor<Note> LIST =
        new ListState.Descriptor<>("list", NOTE).withTtl(TTL);
    static final MapState.Descriptor<Tags, Integer> MAP =
        new MapState.Descriptor<>("map", TAGS, Codecs.INT).withTtl(TTL);
    static final BlobState.Descriptor<Tags> BLOBS =
        new BlobState.Descriptor<>("blobs", TAGS).withTtl(TTL);

    @Override
    public void prefetchState(String text, StatePrefetcher prefetcher) {
      prefetcher.prefetch(MAP, Tags.parse("x"));
    }

    @Override
    public void process(String text, KeyedContext<K, String> context) {
      String[] tokens = text.split(" ", 3);
      Tags name = Tags.parse(tokens[2]);
      switch (tokens[1]) {
        case "count" -> context.getState(COUNT).set(context.getState(COUNT).get() + 1);
        case "text" ->
            context.getState(TEXT).set(new Note("x".repeat(Integer.parseInt(tokens[2]))));
        case "append" -> context.getState(LIST).add(new Note(tokens[2]));
        case "pop" -> {
          if (context.getState(LIST).size() > 0) {
            context.getState(LIST).removeFirst();
          }
        }
        case "put" ->
            context
                .getState(MAP)
                .put(name, Objects.requireNonNullElse(context.getState(MAP).get(name), 0) + 1);
        case "remove" -> context.getState(MAP).remove(name);
        case "blob" ->
            context
                .getState(BLOBS)
                .put(name, new byte[Math.max(0, readBlobLength(name, context)) + 1]);
        case "timer" -> context.setTimer(SingleTask.START_MS + Long.parseLong(tokens[2]));
        case "cancel" -> context.deleteTimer(SingleTask.START_MS + Long.parseLong(tokens[2]));
        default ->
            context.emit(Tags.parse(tokens[0]).format() + " " + describeState(name, context));
      }
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<K, String> context) {
      Object key = context.getKey() instanceof Tags tags ? tags.format() : context.getKey();
      context.emit(key + " timer " + (timeMs - SingleTask.START_MS));
    }

    private static String describeState(Tags blobName, KeyedContext<?, String> context) {
      MapState<Tags, Integer> map = context.getState(MAP);
      var mappings = new TreeMap<String, Integer>();
      map.getKeys().forEach(name -> mappings.put(name.format(), map.get(name)));
      return "%d %d %s %s %d"
          .formatted(
              context.getState(COUNT).get(),
              context.getState(TEXT).get().text.length(),
              context.getState(LIST).getAll().stream().map(Note::text).toList(),
              mappings,
              readBlobLength(blobName, context));
    }

    private static int readBlobLength(Tags name, KeyedContext<?, String> context) {
      return context.getState(BLOBS).read(name, 0, new byte[0], 0);
    }
  }
}
