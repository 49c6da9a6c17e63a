package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Context;
import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskStates;
import dev.ebb.runtime.output.ChainOutput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChainExecutorTest {
  private static final ValueState.Descriptor<Integer> COUNT =
      new ValueState.Descriptor<>("count", Codecs.INT, 0);

  private final Pipeline pipeline = new Pipeline();
  private final Stream<String> words =
      pipeline
          .readFrom("words")
          .map("decode", message -> message.value().decodeUtf8(), Codecs.STRING);
  private final List<Message> outputs = new ArrayList<>();
  private final List<Message> deadLetters = new ArrayList<>();

  @Test
  void undoesFailedCallAndKeepsItsRecord() {
    sinkWords(
        words
            .keyBy(word -> word.length(), KeyType.INT)
            .process(
                "count",
                (word, context) -> {
                  int count = context.getState(COUNT).get() + 1;
                  context.getState(COUNT).set(count);
                  context.emit(word + count);
                  if (word.equals("x")) {
                    throw new IllegalStateException("no x");
                  }
                },
                Codecs.STRING));

    runBlock(createExecutor(List.of()), 0, "a", "x", "b");

    assertThat(listOutputs()).containsExactly("a1", "b2");
    assertThat(deadLetters)
        .singleElement()
        .satisfies(
            letter -> {
              assertThat(Codecs.STRING.decode(new Decoder(letter.value()))).isEqualTo("x");
              assertThat(letter.headers())
                  .extracting(header -> header.name() + "=" + header.value().decodeUtf8())
                  .hasSize(4)
                  .startsWith("stage=count", "error=java.lang.IllegalStateException: no x");
            });
  }

  @Test
  void keepsRecordWhoseKeySelectorFails() {
    sinkWords(words.keyBy(Integer::valueOf, KeyType.INT));

    runBlock(createExecutor(List.of()), 0, "1", "one", "2");

    assertThat(listOutputs()).containsExactly("1", "2");
    assertThat(deadLetters).hasSize(1);
  }

  @Test
  void keepsRecordWhoseMessageHasUnpairedSurrogate() {
    words.sinkTo("results", word -> Format.TEXT.toMessage(word.substring(0, 1)));

    runBlock(createExecutor(List.of()), 0, "ab", Character.toString(0x1F69A));

    assertThat(listOutputs()).containsExactly("a");
    assertThat(deadLetters).hasSize(1);
  }

  @Test
  void keepsRecordWhoseErrorHasUnpairedSurrogate() {
    sinkWords(words.keyBy(word -> Integer.valueOf(word.substring(0, 1)), KeyType.INT));

    runBlock(createExecutor(List.of()), 0, "1", Character.toString(0x1F69A));

    assertThat(listOutputs()).containsExactly("1");
    assertThat(deadLetters).hasSize(1);
  }

  @Test
  void firesFailingTimerOnce() {
    sinkWords(
        words
            .keyBy(word -> word, KeyType.STRING)
            .process(
                "remind",
                new KeyedProcessFunction<>() {
                  @Override
                  public void process(String word, KeyedContext<String, String> context) {
                    context.setTimer(context.getTimeMs() + 100);
                  }

                  @Override
                  public void onTimer(long timeMs, KeyedContext<String, String> context) {
                    context.emit(context.getKey() + "@" + timeMs);
                    Objects.checkIndex(context.getKey().length(), 2);
                  }
                },
                Codecs.STRING));
    ChainExecutor executor = createExecutor(List.of());

    runBlock(executor, 1000, "long", "a");
    runBlock(executor, 1099);
    assertThat(outputs).isEmpty();
    runBlock(executor, 1100);
    runBlock(executor, 2000);

    assertThat(listOutputs()).containsExactly("a@1100");
    assertThat(deadLetters)
        .singleElement()
        .satisfies(letter -> assertThat(letter.key().decodeUtf8()).isEqualTo("long"));
  }

  @Test
  void restoresCombinedRecordsFromSnapshot() {
    sinkWords(words.combine("join", word -> word.charAt(0), String::concat, Duration.ofMillis(50)));
    ChainExecutor first = createExecutor(List.of());
    runBlock(first, 1000, "a1", "b1", "a2");

    ChainExecutor second = createExecutor(first.takeSnapshot());
    runBlock(second, 1049, "b2");
    assertThat(outputs).isEmpty();
    runBlock(second, 1050);

    assertThat(listOutputs()).containsExactly("a1a2", "b1b2");
  }

  @Test
  void replaysRecordedBlockWithoutItsParsingStages() {
    var tooLong = new OutputTag<>("too-long", Codecs.STRING);
    var parsedWords = new ArrayList<String>();
    Stream<String> checked =
        words.flatMap(
            "check",
            (word, context) -> {
              parsedWords.add(word);
              if (word.length() > 3) {
                context.emit(tooLong, word);
              } else {
                context.emit(word);
              }
            },
            Codecs.STRING);
    checked.getSideOutput(tooLong).sinkTo("rejects", _ -> new Message(null, Bytes.encodeUtf8("?")));
    sinkWords(checked.keyBy(Integer::valueOf, KeyType.INT));
    ChainExecutor original = createExecutor(List.of());
    ParsePrefix prefix = Objects.requireNonNull(original.findParsePrefix());
    prefix.startRecording();
    runBlock(original, 0, "1", "three", "two", "2");
    List<Bytes> batches = prefix.finishRecording();
    List<Message> expectedOutputs = List.copyOf(outputs);
    outputs.clear();
    parsedWords.clear();

    ChainExecutor replay = createExecutor(List.of());
    replay.beginBlock(0, 0);
    assertThat(replay.offerParsed(batches.getFirst())).isEqualTo(4);
    replay.drain(() -> false);

    assertThat(parsedWords).isEmpty();
    assertThat(outputs).hasSize(3).isEqualTo(expectedOutputs);
    assertThat(deadLetters).hasSize(2).allMatch(deadLetters.getFirst()::equals);
    assertThat(replay.getChecksums()).isEqualTo(original.getChecksums());
  }

  @Test
  void replaysPackedBatch() {
    words
        .map("number", Long::valueOf, Codecs.LONG)
        .sinkTo("results", number -> new Message(null, Bytes.encodeUtf8(number.toString())));
    String[] inputs =
        LongStream.range(0, 100)
            .mapToObj(index -> Long.toString((1L << 40) + index))
            .toArray(String[]::new);
    ChainExecutor original = createExecutor(List.of());
    ParsePrefix prefix = Objects.requireNonNull(original.findParsePrefix());
    prefix.startRecording();
    runBlock(original, 0, inputs);
    Bytes batch = prefix.finishRecording().getFirst();
    outputs.clear();

    ChainExecutor replay = createExecutor(List.of());
    replay.beginBlock(0, 0);
    replay.offerParsed(batch);
    replay.drain(() -> false);

    assertThat(batch.length()).isLessThan(2 * inputs.length);
    assertThat(listOutputs()).containsExactly(inputs);
  }

  @Test
  void recordsNoBlockInWhichAParsingStageFailed() {
    sinkWords(words.map("shorten", word -> word.substring(2), Codecs.STRING));
    ChainExecutor executor = createExecutor(List.of());
    ParsePrefix prefix = Objects.requireNonNull(executor.findParsePrefix());
    prefix.startRecording();

    runBlock(executor, 0, "long", "x");

    assertThat(prefix.finishRecording()).isNull();
  }

  @Test
  void recordsNoBlockWhoseMapsWouldChangeTheirOrder() {
    words
        .map("index", word -> Map.of(word, 1), Codecs.ofMap(Codecs.STRING, Codecs.INT))
        .sinkTo("results", map -> new Message(null, Bytes.encodeUtf8(map.toString())));
    ChainExecutor executor = createExecutor(List.of());
    ParsePrefix prefix = Objects.requireNonNull(executor.findParsePrefix());
    prefix.startRecording();

    runBlock(executor, 0, "word");

    assertThat(prefix.finishRecording()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 8})
  void endsACallWithFewLargeRecordsAmongOneInEach(int period) {
    String largeWord = "x".repeat(8 << 20);
    var largeCount = new AtomicInteger();
    sinkWords(
        words.flatMap(
            "repeat",
            (String word, Context<String> context) -> {
              for (int index = 0; largeCount.get() < 20; index++) {
                largeCount.addAndGet(index % period == 0 ? 1 : 0);
                context.emit(index % period == 0 ? largeWord : word);
              }
            },
            Codecs.STRING));

    assertThatThrownBy(() -> runBlock(createExecutor(List.of()), 0, "small"))
        .isInstanceOf(OutputLimit.ExceededError.class);
    assertThat(largeCount).hasValue(16);
  }

  private static void sinkWords(Stream<String> stream) {
    stream.sinkTo("results", word -> new Message(null, Bytes.encodeUtf8(word)));
  }

  private ChainExecutor createExecutor(List<CombineBuffer> combineBuffers) {
    var output =
        new ChainOutput() {
          @Override
          public void appendHandoff(int targetChain, int targetShard, Encoder record) {
            throw new UnsupportedOperationException("the pipeline has one task");
          }

          @Override
          public void appendMessage(String topic, long timestampMs, Encoder message) {
            (topic.equals(Pipeline.DEAD_LETTER_TOPIC) ? deadLetters : outputs)
                .add(Message.CODEC.fromByteArray(message.toByteArray()));
          }
        };
    return new ChainExecutor(
        new TaskId(0, 0),
        Topology.createFirst(pipeline.getStages(), true, 1),
        TaskStates.openEmptyState(),
        output,
        combineBuffers);
  }

  private static void runBlock(ChainExecutor executor, long timeMs, String... inputs) {
    executor.beginBlock(timeMs, timeMs);
    for (String input : inputs) {
      executor.offerMessage(new Message(null, Bytes.encodeUtf8(input)));
    }
    assertThat(executor.drain(() -> false)).isTrue();
  }

  private List<String> listOutputs() {
    return outputs.stream().map(message -> message.value().decodeUtf8()).toList();
  }
}
