package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two runs stand for a cluster and its restored copy, which admit the same handoffs otherwise. */
class IdempotencyKeyTest {
  private static final ValueState.Descriptor<String> LAST_WORD =
      new ValueState.Descriptor<>("last", Codecs.STRING, "");

  /** Emits the same record when each input's timer fires. */
  private record Delay(long delayMs, boolean isProcessingTime, boolean repeats)
      implements KeyedProcessFunction<Integer, String, String> {
    @Override
    public void process(String word, KeyedContext<Integer, String> context) {
      if (isProcessingTime) {
        context.setProcessingTimeTimer(context.getTimeMs() + delayMs);
      } else {
        context.setTimer(context.getTimeMs() + delayMs);
      }
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Integer, String> context) {
      context.emit("fired");
      if (repeats) {
        process("", context);
      }
    }

    @Override
    public void onProcessingTimeTimer(long timeMs, KeyedContext<Integer, String> context) {
      onTimer(timeMs, context);
    }
  }

  @Test
  void givesEqualRecordsAndTheirCopiesDistinctKeysInAnyOrder() throws Exception {
    Function<KeyedStream<Integer, String>, Stream<String>> copier =
        words -> {
          var copies =
              words.<String>flatMap(
                  "repeat",
                  (word, context) -> {
                    context.emit(word);
                    context.emit(word);
                  },
                  Codecs.STRING);
          return copies.union(copies);
        };

    List<String> calls = listCalls(copier, /* isRestored= */ false, "a", "a", "b");

    assertThat(calls).hasSize(12).doesNotHaveDuplicates();
    assertThat(listCalls(copier, /* isRestored= */ true, "a", "a", "b")).hasSameElementsAs(calls);
  }

  @Test
  void givesAnotherKeyToAnotherOutputOfKeyedStage() throws Exception {
    Function<KeyedStream<Integer, String>, Stream<String>> joiner =
        words ->
            words.process(
                "join",
                (word, context) -> {
                  context.emit(context.getState(LAST_WORD).get() + word);
                  context.getState(LAST_WORD).set(word);
                },
                Codecs.STRING);

    var calls = new ArrayList<>(listCalls(joiner, /* isRestored= */ false, "a", "b"));
    calls.addAll(listCalls(joiner, /* isRestored= */ true, "a", "b"));

    assertThat(calls).map(call -> call.split(" ")[1]).hasSize(4).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsKeysOfTimersThatFireLater(boolean isProcessingTime) throws Exception {
    var delay = new Delay(/* delayMs= */ 10, isProcessingTime, /* repeats= */ false);

    assertStableKeys(words -> words.process("delay", delay, Codecs.STRING), 3, "a", "b", "c");
  }

  @Test
  void givesEachFiringOfOneTimeItsOwnKey() throws Exception {
    KeyedProcessFunction<Integer, String, String> function =
        new KeyedProcessFunction<>() {
          @Override
          public void process(String word, KeyedContext<Integer, String> context) {
            context.setTimer(0);
          }

          @Override
          public void onTimer(long timeMs, KeyedContext<Integer, String> context) {
            context.emit("fired");
          }
        };

    assertStableKeys(words -> words.process("fire", function, Codecs.STRING), 2, "a", "a");
  }

  @Test
  void keepsKeyOfWindowThatOneRecordInFlightOpens() throws Exception {
    assertStableKeys(IdempotencyKeyTest::addWindowTimer, 1, "a");
  }

  @Test
  void keepsKeyOfWindowThatSeveralRecordsInFlightOpen() throws Exception {
    assertStableKeys(IdempotencyKeyTest::addWindowTimer, 1, "a", "b");
  }

  @Test
  void givesAnotherKeyToPeriodicTimerOfAnotherTime() throws Exception {
    var delay = new Delay(/* delayMs= */ 10, /* isProcessingTime= */ false, /* repeats= */ true);
    Function<KeyedStream<Integer, String>, Stream<String>> stages =
        words -> words.process("repeat", delay, Codecs.STRING);

    List<String> calls = listCalls(stages, /* isRestored= */ false, "a");

    assertThat(calls).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    assertThat(listCalls(stages, /* isRestored= */ true, "a"))
        .filteredOn(calls::contains)
        .containsExactly(calls.getFirst());
  }

  @Test
  void keepsKeysOfCombinedRecords() throws Exception {
    assertStableKeys(
        words -> words.combine("merge", word -> word, (first, _) -> first, Duration.ofMillis(100)),
        2,
        "a",
        "b",
        "a");
  }

  @Test
  void keepsKeyOfRecordThatWaitsForATable() throws Exception {
    assertThat(listCallsAfterAddedLookUp(/* overtakesLoad= */ true))
        .hasSize(1)
        .isEqualTo(listCallsAfterAddedLookUp(/* overtakesLoad= */ false));
  }

  private static List<String> listCallsAfterAddedLookUp(boolean overtakesLoad) throws Exception {
    var calls = new ArrayList<String>();
    Function<Boolean, Consumer<Pipeline>> versions =
        hasLookUp ->
            pipeline -> {
              Stream<String> words =
                  SingleTask.readWords(pipeline).startNewChain().filter("pass", _ -> true);
              var table =
                  pipeline
                      .readFrom("rows")
                      .map("parse-row", Format.TEXT::readValue, Codecs.STRING)
                      .keyBy(row -> row, KeyType.STRING)
                      .toTable("table", row -> row, Codecs.STRING);
              addCallStage(
                  hasLookUp
                      ? words.<Map<String, String>, String>lookUp(
                          "find", table, (word, _, context) -> context.emit(word), Codecs.STRING)
                      : words,
                  calls);
            };
    var tasks = new VersionedTasks(1);
    tasks.deployVersion(versions.apply(false));
    tasks.deployVersion(versions.apply(true));
    tasks.sendTexts(0, "a");
    assertThat(tasks.handoffs).as("the end of the rows, and the record").hasSize(2);
    if (overtakesLoad) {
      tasks.handoffs.add(tasks.handoffs.remove());
    }
    tasks.deliverHandoffs();
    tasks.deployVersion(versions.apply(true));
    tasks.deliverHandoffs();
    startCalls(tasks);
    return calls;
  }

  /** All records set the same timer, as those of one window do. */
  private static Stream<String> addWindowTimer(KeyedStream<Integer, String> words) {
    return words.process(
        "window",
        new KeyedProcessFunction<>() {
          @Override
          public void process(String word, KeyedContext<Integer, String> context) {
            context.setTimer(1000);
          }

          @Override
          public void onTimer(long timeMs, KeyedContext<Integer, String> context) {
            context.emit("fired");
          }
        },
        Codecs.STRING);
  }

  private static void assertStableKeys(
      Function<KeyedStream<Integer, String>, Stream<String>> stages, int callCount, String... words)
      throws Exception {
    List<String> calls = listCalls(stages, /* isRestored= */ false, words);

    assertThat(calls).map(call -> call.split(" ")[1]).hasSize(callCount).doesNotHaveDuplicates();
    assertThat(listCalls(stages, /* isRestored= */ true, words)).hasSameElementsAs(calls);
  }

  /** Returns each call's record and idempotency key. */
  private static List<String> listCalls(
      Function<KeyedStream<Integer, String>, Stream<String>> stages,
      boolean isRestored,
      String... words)
      throws Exception {
    var calls = new ArrayList<String>();
    var tasks = new VersionedTasks(1);
    Consumer<Pipeline> definition =
        pipeline ->
            addCallStage(
                stages.apply(
                    SingleTask.readWords(pipeline).startNewChain().keyBy(_ -> 0, KeyType.INT)),
                calls);
    tasks.deployVersion(definition);
    tasks.sendTexts(0, words);
    if (isRestored) {
      tasks.handoffs.add(tasks.handoffs.remove());
      tasks.timeMs += 500;
    }
    for (int round = 0; round < 3; round++) {
      tasks.deliverHandoffs();
      tasks.deployVersion(definition); // Only the stored state reaches the next executors.
      tasks.timeMs += 1000;
    }
    tasks.deliverHandoffs();
    startCalls(tasks);
    return calls;
  }

  private static void addCallStage(Stream<String> words, List<String> calls) {
    words
        .keyBy(_ -> 0L, KeyType.LONG)
        .mapAsync(
            "call",
            (word, idempotencyKey) -> {
              calls.add(word + " " + idempotencyKey);
              return new CompletableFuture<String>();
            },
            Duration.ofHours(1),
            100,
            Codecs.STRING)
        .sinkTo("out", Format.TEXT::toMessage);
  }

  private static void startCalls(VersionedTasks tasks) throws Exception {
    for (ChainExecutor executor : tasks.executors.values()) {
      for (CallQueue queue : executor.findCallQueues()) {
        for (long index = queue.getFirstIndex(); index < queue.getEndIndex(); index++) {
          queue.findRequest(index).starter().call();
        }
      }
    }
  }
}
