package dev.ebb.runtime.operator;

import static dev.ebb.runtime.operator.SingleTask.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.FailedRecord;
import dev.ebb.runtime.call.Call;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.topic.ProducerBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A skip takes the record that failed, although its retry runs in another block and time. */
class SkipPositionTest {
  private static final ValueState.Descriptor<Boolean> IS_LOCKED =
      new ValueState.Descriptor<>("is-locked", Codecs.BOOLEAN, false);

  private final Pipeline pipeline = new Pipeline();
  private final Stream<String> words = SingleTask.readWords(pipeline);
  private final List<FailedRecord> requests = new ArrayList<>();

  @Test
  void skipsARecordThatCarriesTheTime() {
    sinkUnlessPoison(
        words.flatMap(
            "stamp",
            (word, context) -> context.emit(word + "@" + context.getTimeMs()),
            Codecs.STRING));
    requestSkip(createTask(), task -> task.runBlock(1, createBatch(7, 0, "a", "poison", "b")));

    SingleTask retry = createTask();
    retry.runBlock(2, createBatch(8, 0, "c", "d"), createBatch(7, 0, "a"));
    retry.runBlock(3, createBatch(7, 1, "poison", "b"));

    assertThat(retry.outputs).containsExactly("c@2", "d@2", "a@2", "b@3");
    assertThat(retry.deadLetters).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {7, ProducerBatch.NO_PRODUCER_ID})
  void sparesAnEarlierRecordWithEqualContent(long producerId) {
    addDoor(words);
    Input batch = createBatch(producerId, 0, "close", "lock", "close");
    requestSkip(createTask(), task -> task.runBlock(1, batch));

    SingleTask retry = createTask();
    retry.runBlock(2, createBatch(8, 0, "close"), batch);

    assertThat(retry.outputs).containsExactly("close", "close", "lock");
    assertThat(retry.deadLetters).hasSize(1);
  }

  @Test
  void sparesAnEqualOutputOfTheSameInput() {
    addDoor(
        words.flatMap(
            "split",
            (line, context) -> List.of(line.split(" ")).forEach(context::emit),
            Codecs.STRING));
    requestSkip(createTask(), task -> task.runWords(1, "close lock close open"));

    SingleTask retry = createTask();
    retry.runWords(2, "close lock close open");

    assertThat(retry.outputs).containsExactly("close", "lock", "open");
  }

  @Test
  void sparesAnEqualRecordOfAnEarlierSlice() {
    addDoor(words.startNewChain());
    SingleTask sender = createTask();
    Input first = sendSlice(sender, 0, "close", "lock");
    Input second = sendSlice(sender, 1, "close", "open");
    requestSkip(createTask(1), task -> task.runBlock(1, first, second));

    SingleTask retry = createTask(1);
    retry.runBlock(2, first);
    retry.runBlock(3, second);

    assertThat(retry.outputs).containsExactly("close", "lock", "open");
  }

  @Test
  void sparesTheOtherTimersOfTheKey() {
    words
        .keyBy(word -> word, KeyType.STRING)
        .process(
            "remind",
            new KeyedProcessFunction<String, String, String>() {
              @Override
              public void process(String word, KeyedContext<String, String> context) {
                List.of(10L, 20L, 30L).forEach(context::setTimer);
              }

              @Override
              public void onTimer(long timeMs, KeyedContext<String, String> context) {
                String reminder = context.getKey() + timeMs;
                failIf(reminder.equals("b20"));
                context.emit(reminder);
              }
            },
            Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);
    Consumer<SingleTask> blocks =
        task -> {
          task.runWords(1, "a", "b");
          task.runBlock(100);
        };
    requestSkip(createTask(), blocks);

    SingleTask retry = createTask();
    blocks.accept(retry);

    assertThat(retry.outputs).containsExactly("a10", "b10", "a20", "a30", "b30");
  }

  @Test
  void skipsATimerThatIsSetForTheCurrentTime() {
    words
        .keyBy(word -> word, KeyType.STRING)
        .process(
            "remind",
            new KeyedProcessFunction<String, String, String>() {
              @Override
              public void process(String word, KeyedContext<String, String> context) {
                context.setTimer(context.getTimeMs() - 1);
                context.setTimer(context.getTimeMs());
              }

              @Override
              public void onTimer(long timeMs, KeyedContext<String, String> context) {
                String reminder = context.getKey() + (context.getTimeMs() - timeMs);
                failIf(reminder.equals("b0"));
                context.emit(reminder);
              }
            },
            Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);
    requestSkip(createTask(), task -> task.runWords(10, "a", "b"));

    SingleTask retry = createTask();
    retry.runWords(20, "a", "b");

    assertThat(retry.outputs).containsExactly("a1", "b1", "a0");
  }

  @Test
  void skipsACombinedRecordAfterARestore() {
    sinkUnlessPoison(words.combine("join", word -> word, String::concat, Duration.ofMillis(10)));
    SingleTask first = createTask();
    first.runWords(1, "a", "poison", "b", "poison");
    List<CombineBuffer> snapshot = first.executor.takeSnapshot();
    requestSkip(first, task -> task.runBlock(20));

    var retry = new SingleTask(pipeline, snapshot);
    retry.guard.addRecordsToSkip(requests);
    retry.runBlock(50);

    assertThat(retry.outputs).containsExactly("a", "b");
  }

  @Test
  void runsNoCodecAtTheSecondSkipOfARecord() {
    var codec =
        new Codec<String>() {
          @Override
          public void encode(String word, Encoder encoder) {
            if (word.equals("poison")) {
              throw new OutOfMemoryError();
            }
            Codecs.STRING.encode(word, encoder);
          }

          @Override
          public String decode(Decoder decoder) {
            return Codecs.STRING.decode(decoder);
          }
        };
    sinkUnlessPoison(words.map("copy", word -> word, codec));
    requestSkip(createTask(), task -> task.runWords(1, "poison", "a"));
    requestSkip(createTask(), task -> task.runWords(2, "poison", "a"));

    SingleTask retry = createTask();
    retry.runWords(3, "poison", "a");

    assertThat(retry.outputs).containsExactly("a");
    assertThat(retry.deadLetters).hasSize(1);
  }

  /** The owner of a task can fail on a record before it has seen the request to skip that one. */
  @Test
  void keepsTheRecordInItsDeadLetterAfterTwoRequestsForOneFailure() {
    sinkUnlessPoison(words);
    SingleTask secondOwner = createTask();
    requestSkip(createTask(), task -> task.runWords(1, "poison", "a"));
    requestSkip(secondOwner, task -> task.runWords(2, "poison", "a"));

    SingleTask retry = createTask();
    retry.runWords(3, "poison", "a");

    assertThat(retry.outputs).containsExactly("a");
    assertThat(retry.deadLetters)
        .extracting(Message::value)
        .containsExactly(Bytes.wrap(Codecs.STRING.toByteArray("poison")));
  }

  private static void failIf(boolean isFatal) {
    if (isFatal) {
      throw new InternalError();
    }
  }

  private static void sinkUnlessPoison(Stream<String> stream) {
    stream.sinkTo(
        "results",
        word -> {
          failIf(word.startsWith("poison"));
          return Format.TEXT.toMessage(word);
        });
  }

  /** Adds a stage in which "close" is fatal after "lock". */
  private static void addDoor(Stream<String> stream) {
    stream
        .keyBy(_ -> "door", KeyType.STRING)
        .<String>process(
            "door",
            (word, context) -> {
              failIf(word.equals("close") && context.getState(IS_LOCKED).get());
              context.getState(IS_LOCKED).set(word.equals("lock"));
              context.emit(word);
            },
            Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);
  }

  private static Input sendSlice(SingleTask sender, long sequence, String... sentWords) {
    sender.handoffs.clear();
    sender.runWords(sequence, sentWords);
    var payload = new Encoder();
    sender.handoffs.forEach(payload::writeBytes);
    return new Input.Slice(
        new TaskId(0, 0), new TaskId(1, 0), sequence, 1, sentWords.length, 0, payload.asBytes());
  }

  private SingleTask createTask() {
    return createTask(0);
  }

  private SingleTask createTask(int chain) {
    var task =
        new SingleTask(Topology.createFirst(pipeline.getStages(), true, 1), chain, List.of());
    task.guard.addRecordsToSkip(requests);
    return task;
  }

  private void requestSkip(SingleTask task, Consumer<SingleTask> blocks) {
    assertThatThrownBy(() -> blocks.accept(task)).isInstanceOf(VirtualMachineError.class);
    Call call = task.guard.findCall();
    requests.add(
        new FailedRecord(
            call.position(),
            call.toString(),
            task.guard.qualifyReason("failed"),
            false,
            call.isKeyed()));
  }
}
