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
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.StateDescriptor;
import dev.ebb.api.state.ValueState;
import dev.ebb.json.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Uses every kind of stored state. Each key gets one record per round on the topic {@code rounds}.
 * A record on {@code notes} stays in state, timers and a combiner for {@link #NOTE_DELAY}.
 */
public final class RoundsPipeline implements PipelineDefinition {
  private static final Duration NOTE_DELAY = Duration.ofSeconds(60);
  private static final Duration CENTURY = Duration.ofDays(36_500);
  private static final int LAST_SESSION_ROUND = 349;
  private static final int LAST_ROUND = 399;
  private static final Format<Input> JSON = Json.createFormat(Input.class);
  private static final Codec<Input> INPUT = Codecs.ofRecord(Input.class);

  record Input(int key, int round) {}

  @Override
  public String getName() {
    return "rounds";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    Stream<Input> notes = pipeline.readFrom("notes").map("parse-note", JSON::readValue, INPUT);
    KeyedStream<Integer, Input> keyedNotes = notes.keyBy(Input::key, KeyType.INT);
    KeyedStream<Integer, Input> rounds =
        pipeline
            .readFrom("rounds")
            .map("parse-round", JSON::readValue, INPUT)
            .trackEventTime("time", Input::round, Duration.ZERO, Duration.ofHours(1))
            .keyBy(Input::key, KeyType.INT);

    rounds
        .keyBy(input -> "key-" + input.key(), KeyType.STRING)
        .process("summarize", new SummaryFunction(parameters.getInt("version", 1)), Codecs.STRING)
        .sinkTo("summaries", Format.TEXT::toMessage);
    countInWindows(rounds, Windows.tumbling(Duration.ofMillis(150)), "windows");
    countInWindows(
        rounds.filter("end-session", input -> input.round() <= LAST_SESSION_ROUND),
        Windows.session(Duration.ofMillis(10)),
        "sessions");
    keyedNotes
        .process("remind", new ReminderFunction(), Codecs.STRING)
        .sinkTo("reminders", Format.TEXT::toMessage);
    rounds
        .filter("last-round", input -> input.round() == LAST_ROUND)
        .join("join", keyedNotes, CENTURY, (_, note) -> formatInput(note), Codecs.STRING)
        .sinkTo("pairs", Format.TEXT::toMessage);
    notes
        .combine("combine", note -> note, (first, _) -> first, NOTE_DELAY)
        .keyBy(Input::key, KeyType.INT)
        .process("finish", (note, context) -> context.emit(formatInput(note)), Codecs.STRING)
        .sinkTo("combined", Format.TEXT::toMessage);
    addRoundStages(rounds);
    addNoteStages(notes, rounds);
  }

  /** Archives have these stages from 0.4.0 on. Each has state across the backup and the kill. */
  private static void addRoundStages(KeyedStream<Integer, Input> rounds) {
    countInWindows(
        rounds, Windows.sliding(Duration.ofMillis(240), Duration.ofMillis(120)), "sliding");
    rounds
        .window(Windows.tumbling(Duration.ofMillis(350)), Input::round)
        .allowLateness(CENTURY)
        .emitEvery(CENTURY)
        .aggregate("count-updates", _ -> 1L, Long::sum, Codecs.LONG)
        .sinkTo(
            "updates",
            update ->
                Format.TEXT.toMessage(update.key() + " " + update.timing() + " " + update.value()));
    KeyedStream<Integer, Input> early =
        rounds.filter("early", input -> input.round() == 150 || input.round() == 250);
    KeyedStream<Integer, Input> late = rounds.filter("late", input -> input.round() == 380);
    early
        .intervalJoin(late, Input::round, Input::round)
        .between(Duration.ZERO, Duration.ofMillis(230))
        .innerJoin("interval", (left, _) -> formatInput(left), Codecs.STRING)
        .sinkTo("intervals", Format.TEXT::toMessage);
    late.temporalJoin(early, Input::round, Input::round)
        .innerJoin("temporal", (_, version) -> formatInput(version), Codecs.STRING)
        .sinkTo("versions", Format.TEXT::toMessage);
    rounds
        .filter("sample", input -> input.round() % 50 == 0 || input.round() == LAST_ROUND)
        .deduplicate(CENTURY)
        .byId(input -> input.round() % 150, Codecs.INT)
        .keepFirst("deduplicate")
        .sinkTo("unique", input -> Format.TEXT.toMessage(formatInput(input)));
    rounds
        .process("index", new IndexFunction(), Codecs.STRING)
        .sinkTo("indexes", Format.TEXT::toMessage);
  }

  /** Archives have these stages from 0.4.0 on. No call ends while the archive is created. */
  private static void addNoteStages(Stream<Input> notes, KeyedStream<Integer, Input> rounds) {
    KeyedStream<String, Input> keyedNotes = notes.keyBy(note -> "n" + note.key(), KeyType.STRING);
    keyedNotes
        .mapAsync(
            "call",
            (note, _) ->
                System.getenv("ROUNDS_HOLD_CALLS") == null
                    ? CompletableFuture.completedFuture(formatInput(note))
                    : new CompletableFuture<String>(),
            CENTURY,
            100,
            Codecs.STRING)
        .sinkTo("calls", Format.TEXT::toMessage);
    Table<Map<String, Input>> latestNotes = keyedNotes.toTable("latest", note -> note, INPUT);
    rounds
        .filter("last-lookup", input -> input.round() == LAST_ROUND)
        .<Map<String, Input>, String>lookUp(
            "look-up",
            latestNotes,
            (input, table, context) -> context.emit(formatInput(table.get("n" + input.key()))),
            Codecs.STRING)
        .sinkTo("lookups", Format.TEXT::toMessage);
  }

  private static String formatInput(Input input) {
    return input.key() + " " + input.round();
  }

  private static void countInWindows(
      KeyedStream<Integer, Input> rounds, Windows windows, String topic) {
    rounds
        .window(windows, Input::round)
        .aggregate("count-" + topic, _ -> 1L, Long::sum, Codecs.LONG)
        .sinkTo(
            topic,
            result ->
                Format.TEXT.toMessage(
                    result.key() + " " + result.window().startMs() + " " + result.value()));
  }

  interface Version1 {
    record Origin(String removed, int key) {}
  }

  interface Version2 {
    record Origin(int key, long added) {}
  }

  /** Emits what the earlier rounds have left in each kind of state. */
  private static final class SummaryFunction
      implements KeyedProcessFunction<String, Input, String> {
    private static final int MAX_LIST_SIZE = 150;
    private static final ValueState.Descriptor<Integer> COUNT =
        new ValueState.Descriptor<>("count", Codecs.INT, 0);
    private static final ListState.Descriptor<Input> LIST =
        new ListState.Descriptor<>("list", INPUT);
    private static final MapState.Descriptor<Integer, Integer> MAP =
        new MapState.Descriptor<>("map", Codecs.INT, Codecs.INT).withTtl(CENTURY);
    private static final BlobState.Descriptor<Integer> BLOBS =
        new BlobState.Descriptor<>("blobs", Codecs.INT);

    /** Only version 1 writes this value, so version 2 converts it at each read. */
    private final ValueState.Descriptor<?> origin;

    SummaryFunction(int version) {
      origin =
          version == 1
              ? createFirstOrigin()
              : new ValueState.Descriptor<>(
                  "origin", Codecs.ofRecord(Version2.Origin.class), new Version2.Origin(-1, -1));
    }

    @Override
    public List<StateDescriptor> listStates() {
      return List.of(COUNT, LIST, MAP, BLOBS, origin);
    }

    @Override
    public void process(Input input, KeyedContext<String, String> context) {
      if (input.round() == 0) {
        context.getState(createFirstOrigin()).set(new Version1.Origin("text", input.key()));
      }
      ValueState<Integer> count = context.getState(COUNT);
      ListState<Input> list = context.getState(LIST);
      MapState<Integer, Integer> map = context.getState(MAP);
      BlobState<Integer> blobs = context.getState(BLOBS);
      count.set(count.get() + 1);
      list.add(input);
      if (list.size() > MAX_LIST_SIZE) {
        list.removeFirst();
      }
      map.put(input.round(), 2 * input.round());
      blobs.put(input.round(), Codecs.INT.toByteArray(input.round()));
      var blob = new byte[8];
      blobs.read(input.round() / 2, 0, blob, blob.length);
      context.emit(
          "%d %s count=%d list=%d map=%d blob=%d"
              .formatted(
                  input.key(),
                  context.getState(origin).get(),
                  count.get(),
                  list.getAll().stream().mapToInt(Input::round).sum(),
                  map.getKeys().stream().mapToInt(map::get).sum(),
                  Codecs.INT.fromByteArray(blob)));
    }

    private static ValueState.Descriptor<Version1.Origin> createFirstOrigin() {
      return new ValueState.Descriptor<>(
          "origin", Codecs.ofRecord(Version1.Origin.class), new Version1.Origin("", -1));
    }
  }

  /** Emits a range of a sorted map and a plain object's field, at the last round. */
  private static final class IndexFunction implements KeyedProcessFunction<Integer, Input, String> {
    private static final SortedMapState.Descriptor<Integer, Input> INPUTS =
        new SortedMapState.Descriptor<>("inputs", Codecs.INT, JSON);
    private static final ValueState.Descriptor<Total> TOTAL =
        new ValueState.Descriptor<>("total", Codecs.ofFields(Total.class), new Total());

    private static final class Total {
      private long roundSum;
    }

    @Override
    public void process(Input input, KeyedContext<Integer, String> context) {
      SortedMapState<Integer, Input> inputs = context.getState(INPUTS);
      inputs.put(-input.round(), input);
      Total total = context.getState(TOTAL).get();
      total.roundSum += input.round();
      context.getState(TOTAL).set(total);
      context.incrementCounter("rounds", 1);
      if (input.round() == LAST_ROUND) {
        int rangeSum =
            inputs.getRange(-349, -49).stream().mapToInt(entry -> entry.getValue().round()).sum();
        context.emit("%d range=%d total=%d".formatted(input.key(), rangeSum, total.roundSum));
      }
    }
  }

  /** Emits each note after the delay, and whether its entry with a shorter TTL has expired. */
  private static final class ReminderFunction
      implements KeyedProcessFunction<Integer, Input, String> {
    private static final ListState.Descriptor<Input> PENDING =
        new ListState.Descriptor<>("pending", INPUT).withTtl(CENTURY);
    private static final MapState.Descriptor<Integer, Boolean> EXPIRING =
        new MapState.Descriptor<>("expiring", Codecs.INT, Codecs.BOOLEAN)
            .withTtl(NOTE_DELAY.minusSeconds(1));

    @Override
    public void process(Input note, KeyedContext<Integer, String> context) {
      context.getState(PENDING).add(note);
      context.getState(EXPIRING).put(note.round(), true);
      context.setTimer(context.getTimeMs() + NOTE_DELAY.toMillis());
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Integer, String> context) {
      Input note = context.getState(PENDING).removeFirst();
      boolean hasExpired = context.getState(EXPIRING).get(note.round()) == null;
      context.emit(formatInput(note) + " expired=" + hasExpired);
    }
  }
}
