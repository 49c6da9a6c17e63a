import com.fasterxml.jackson.annotation.JsonFormat;
import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.api.PipelineDefinition;
import dev.ebb.api.Stream;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.ValueState;
import dev.ebb.json.Json;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;

/** Has outputs that depend on the revision. Each goes to {@code results}, after its case's name. */
public final class ReplaysPipeline implements PipelineDefinition {
  private static final Codec<Input> INPUT = Codecs.ofRecord(Input.class);
  private static final Format<Input> JSON = Json.createFormat(Input.class);
  private static final Format<Document> DOCUMENT = Json.createFormat(Document.class);
  private static final ValueState.Descriptor<Integer> COUNT =
      new ValueState.Descriptor<>("count", Codecs.INT, 0);
  private static final ListState.Descriptor<Integer> LIST =
      new ListState.Descriptor<>("list", Codecs.INT);
  private static final ValueState.Descriptor<Document> LAST_DOCUMENT =
      new ValueState.Descriptor<>("document", DOCUMENT, new Document(new LinkedHashMap<>(), null));
  private static final int BURST_KEY_COUNT = 150_000;

  record Input(int key, int time) {}

  record Document(
      LinkedHashMap<String, Integer> counts, @JsonFormat(pattern = "dd.MM.yyyy") LocalDate day) {}

  record Stamped(@JsonFormat(pattern = "yyyy-MM-dd HH:mm XXX") OffsetDateTime time) {}

  record Key(Timestamp time, Object id) {}

  record Narrow(byte value) {}

  @Override
  public String getName() {
    return "replays";
  }

  @Override
  public void define(Pipeline pipeline, Parameters parameters) {
    KeyedStream<Integer, Input> inputs =
        pipeline
            .readFrom("inputs")
            .map("parse", JSON::readValue, INPUT)
            .trackEventTime("time", Input::time, Duration.ZERO, Duration.ofHours(1))
            .keyBy(Input::key, KeyType.INT);
    List<Stream<String>> cases =
        List.of(
            inputs.process("chain", new TimerChain(), Codecs.STRING),
            inputs.process("past", new PastTimers(), Codecs.STRING),
            inputs.process("list", ReplaysPipeline::appendToList, Codecs.STRING),
            inputs.process("document", ReplaysPipeline::updateDocument, Codecs.STRING),
            countByJsonKey(inputs),
            readNarrowNumbers(inputs),
            writeFormattedTimes(inputs),
            countInSessionsOfWindows(inputs),
            closeBurstOfWindows(inputs),
            inputs
                .map("listed", input -> List.of(input.time), Codecs.ofList(Codecs.INT))
                .combine("combine", List::size, (first, _) -> first, Duration.ofMillis(300))
                .map("combined", times -> "combined " + times, Codecs.STRING));
    cases.stream().reduce(Stream::union).orElseThrow().sinkTo("results", Format.TEXT::toMessage);
  }

  private static void appendToList(Input input, KeyedContext<Integer, String> context) {
    context.getState(input.time == 0 ? LIST : LIST.withTtl(Duration.ofMillis(200))).add(input.time);
    context.emit("list " + input.key + " " + context.getState(LIST).getAll());
  }

  private static void updateDocument(Input input, KeyedContext<Integer, String> context) {
    LinkedHashMap<String, Integer> counts = context.getState(LAST_DOCUMENT).get().counts;
    counts.put("n" + (9000 - input.time), input.time);
    context.getState(LAST_DOCUMENT).set(new Document(counts, LocalDate.of(2026, 3, 1)));
    context.emit("document " + input.key + " " + context.getState(LAST_DOCUMENT).get());
  }

  private static Stream<String> countByJsonKey(Stream<Input> inputs) {
    return inputs
        .keyBy(
            input -> new Key(new Timestamp(1_000_000), (long) input.key),
            KeyType.of(Json.createFormat(Key.class), key -> key.id.toString()))
        .process(
            "count",
            (input, context) -> {
              ValueState<Integer> count = context.getState(COUNT);
              count.set(count.get() + 1);
              context.emit("count " + input.key + " " + count.get());
            },
            Codecs.STRING);
  }

  private static Stream<String> readNarrowNumbers(Stream<Input> inputs) {
    Format<Narrow> format = Json.createFormat(Narrow.class);
    return inputs.map(
        "narrow",
        _ -> "narrow " + format.readValue(Format.TEXT.toMessage("{\"value\": 255}")),
        Codecs.STRING);
  }

  private static Stream<String> writeFormattedTimes(Stream<Input> inputs) {
    Format<Stamped> format = Json.createFormat(Stamped.class);
    var stamped = new Stamped(OffsetDateTime.parse("2026-03-01T10:00-05:00"));
    return inputs.map(
        "stamped", _ -> "stamped " + format.toMessage(stamped).value().decodeUtf8(), Codecs.STRING);
  }

  private static Stream<String> countInSessionsOfWindows(KeyedStream<Integer, Input> inputs) {
    return inputs
        .window(Windows.tumbling(Duration.ofMillis(100)), Input::time)
        .aggregate("windows", _ -> 1L, Long::sum, Codecs.LONG)
        .window(Windows.session(Duration.ofMillis(50)), result -> result.window().startMs())
        .aggregate("sessions", _ -> 1L, Long::sum, Codecs.LONG)
        .map("session", result -> "session " + result, Codecs.STRING);
  }

  private static Stream<String> closeBurstOfWindows(Stream<Input> inputs) {
    return inputs
        .filter("first", input -> input.key == 0 && input.time == 0)
        .<Integer>flatMap(
            "burst",
            (_, context) -> IntStream.range(0, BURST_KEY_COUNT).forEach(context::emit),
            Codecs.INT)
        .keyBy(key -> key, KeyType.INT)
        .window(Windows.tumbling(Duration.ofMillis(100)), _ -> 0)
        .aggregate("burst-windows", _ -> 1L, Long::sum, Codecs.LONG)
        .filter("sample", result -> result.key() % 10_000 == 0)
        .map("closed", result -> "closed " + result.key(), Codecs.STRING);
  }

  /** Each event-time timer sets its successor. */
  private static final class TimerChain implements KeyedProcessFunction<Integer, Input, String> {
    @Override
    public boolean usesEventTime() {
      return true;
    }

    @Override
    public void process(Input input, KeyedContext<Integer, String> context) {
      if (input.time == 0) {
        context.setTimer(10);
        context.setTimer(95);
      }
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Integer, String> context) {
      context.emit("chain " + context.getKey() + " " + timeMs);
      if (timeMs % 10 == 0 && timeMs < 200) {
        context.setTimer(timeMs + 10);
      }
    }
  }

  /** Sets timers for past times in descending order, more than a key's row holds. */
  private static final class PastTimers implements KeyedProcessFunction<Integer, Input, String> {
    @Override
    public void process(Input input, KeyedContext<Integer, String> context) {
      IntStream.range(0, 9).forEach(index -> context.setTimer(100 - index));
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Integer, String> context) {
      context.emit("past " + context.getKey() + " " + timeMs);
    }
  }
}
