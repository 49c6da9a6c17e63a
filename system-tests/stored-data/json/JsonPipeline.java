import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stream;
import dev.ebb.api.Table;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.json.Json;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;

/**
 * Has JSON in every key, state and handoff. Each key gets one record per round on the topic {@code
 * rounds}, and one on {@code notes}. Two files in the working directory change its behavior: {@code
 * slow} delays each creation of a key, and {@code repaired} ends the failures of round 1.
 */
public final class JsonPipeline implements PipelineDefinition {
  private static final Duration CENTURY = Duration.ofDays(36_500);
  private static final int LAST_ROUND = 39;
  private static final Format<Input> INPUT = Json.createFormat(Input.class);
  private static final Format<Key> KEY = Json.createFormat(Key.class);
  private static final Format<Total> TOTAL = Json.createFormat(Total.class);

  record Input(int key, int round) {}

  record Key(Set<String> names, int number) {
    Key {
      if (Files.exists(Path.of("slow"))) {
        LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
      }
    }

    static Key of(int number) {
      return new Key(Set.of("a", "b", "c"), number);
    }
  }

  public static final class Total {
    public BigDecimal sum = new BigDecimal("0.00");
    public Optional<Instant> lastTime = Optional.empty();

    /** JSON omits it. */
    private int updateCount;

    Total addRound(int round) {
      sum = sum.add(BigDecimal.valueOf(round));
      lastTime = Optional.of(Instant.ofEpochSecond(0, round));
      updateCount++;
      return this;
    }
  }

  @Override
  public String getName() {
    return "json";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    if (parameters.getInt("split-keys", 0) == 1) {
      defineSplitKeys(pipeline);
      return;
    }
    KeyType<Key> keyType = KeyType.of(KEY, key -> "key-" + key.number);
    Stream<Input> notes = pipeline.readFrom("notes").map("parse-note", INPUT::readValue, INPUT);
    KeyedStream<Key, Input> keyedNotes = notes.keyBy(note -> Key.of(note.key), keyType);
    Table<Map<Key, Input>> table = keyedNotes.toTable("table", note -> note, INPUT);
    KeyedStream<Key, Input> rounds =
        pipeline
            .readFrom("rounds")
            .map("parse-round", INPUT::readValue, INPUT)
            .trackEventTime("time", Input::round, Duration.ZERO, Duration.ofHours(1))
            .keyBy(input -> Key.of(input.key), keyType);
    KeyedStream<Key, Input> lastRound = rounds.filter("last", input -> input.round == LAST_ROUND);

    rounds
        .process("summarize", new SummaryFunction(), Codecs.STRING)
        .sinkTo("summaries", Format.TEXT::toMessage);
    rounds
        .window(Windows.tumbling(Duration.ofMillis(35)), Input::round)
        .aggregate(
            "sum",
            input -> new Total().addRound(input.round),
            (first, second) -> new Total().addRound(first.sum.add(second.sum).intValue()),
            TOTAL)
        .sinkTo(
            "windows",
            result -> Format.TEXT.toMessage(result.key().number + " " + result.value().sum));
    lastRound
        .join("join", keyedNotes, CENTURY, (_, note) -> formatInput(note), Codecs.STRING)
        .sinkTo("pairs", Format.TEXT::toMessage);
    lastRound
        .lookUp(
            "look-up",
            table,
            (input, rows, context) -> context.emit(formatInput(rows.get(Key.of(input.key)))),
            Codecs.STRING)
        .sinkTo("lookups", Format.TEXT::toMessage);
    notes
        .combine("combine", note -> note, (first, _) -> first, Duration.ofSeconds(60))
        .keyBy(note -> Key.of(note.key), keyType)
        .process("finish", (note, context) -> context.emit(formatInput(note)), Codecs.STRING)
        .sinkTo("combined", Format.TEXT::toMessage);
    rounds
        .filter("failing", input -> input.round == 1)
        .map("fail", JsonPipeline::requireRepair, Codecs.STRING)
        .sinkTo("repairs", Format.TEXT::toMessage);
  }

  /** Counts under a key whose codec writes a set in the order of its record. */
  private static void defineSplitKeys(Pipeline pipeline) {
    Codec<Set<String>> codec = Format.of(words -> encodeWords(words), JsonPipeline::decodeWords);
    var count = new ValueState.Descriptor<>("count", Codecs.INT, 0);
    pipeline
        .readFrom("words")
        .keyBy(
            message -> decodeWords(message.value().toByteArray()),
            KeyType.of(codec, words -> new TreeSet<>(words).toString()))
        .<String>process(
            "count",
            (_, context) -> {
              context.getState(count).set(context.getState(count).get() + 1);
              context.emit(new TreeSet<>(context.getKey()) + " " + context.getState(count).get());
            },
            Codecs.STRING)
        .sinkTo("counts", Format.TEXT::toMessage);
  }

  private static byte[] encodeWords(Set<String> words) {
    return String.join(" ", words).getBytes(StandardCharsets.UTF_8);
  }

  private static Set<String> decodeWords(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.UTF_8).replace("\"", "");
    return new LinkedHashSet<>(List.of(text.split(" ")));
  }

  private static String requireRepair(Input input) {
    if (!Files.exists(Path.of("repaired"))) {
      throw new IllegalStateException("the file 'repaired' is absent");
    }
    return formatInput(input);
  }

  private static String formatInput(Input input) {
    return input.key + " " + input.round;
  }

  /** Emits what the earlier rounds have left in each kind of state. */
  private static final class SummaryFunction implements KeyedProcessFunction<Key, Input, String> {
    private static final ValueState.Descriptor<Total> VALUE =
        new ValueState.Descriptor<>("total", TOTAL, new Total()).withTtl(CENTURY);
    private static final ListState.Descriptor<Input> LIST =
        new ListState.Descriptor<>("list", INPUT);
    private static final MapState.Descriptor<Input, Input> MAP =
        new MapState.Descriptor<>("map", INPUT, INPUT).withTtl(CENTURY);
    private static final BlobState.Descriptor<Integer> BLOBS =
        new BlobState.Descriptor<>("blobs", Codecs.INT);

    @Override
    public void process(Input input, KeyedContext<Key, String> context) {
      Total total = context.getState(VALUE).get().addRound(input.round);
      context.getState(VALUE).set(total);
      ListState<Input> list = context.getState(LIST);
      list.add(input);
      MapState<Input, Input> map = context.getState(MAP);
      map.put(input, input);
      BlobState<Integer> blobs = context.getState(BLOBS);
      blobs.put(input.round, new byte[input.round]);
      context.emit(
          "%d total=%s list=%d map=%d blob=%d%s"
              .formatted(
                  input.key,
                  total.sum,
                  list.getAll().stream().mapToInt(Input::round).sum(),
                  map.getKeys().stream().map(map::get).mapToInt(Input::round).sum(),
                  blobs.read(input.round / 2, 0, new byte[0], 0),
                  input.round == LAST_ROUND ? " updates=" + total.updateCount : ""));
    }
  }
}
