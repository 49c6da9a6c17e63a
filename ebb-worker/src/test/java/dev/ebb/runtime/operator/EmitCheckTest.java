package dev.ebb.runtime.operator;

import static dev.ebb.runtime.operator.SingleTask.getHeader;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A record that its codec refuses fails the call that emits it, whose input can be replayed. */
class EmitCheckTest {
  private record Envelope(String word, Object payload) {}

  private static final Codec<Envelope> CODEC = Codecs.ofFields(Envelope.class);
  private static final Runnable LAMBDA = () -> {};
  private static final ValueState.Descriptor<Integer> COUNT =
      new ValueState.Descriptor<>("count", Codecs.INT, 0);

  private enum Path {
    DIRECT,
    FILTER,
    EVENT_TIME,
    COMBINE
  }

  private enum JoinKind {
    TASK_TIME,
    INTERVAL,
    TEMPORAL
  }

  @ParameterizedTest
  @EnumSource
  void replaysTheInputOfTheEmittingCall(Path path) {
    var task = new SingleTask(definePipeline(path, LAMBDA));

    task.runWords(1, "bad");

    assertThat(task.handoffs).isEmpty();
    assertThat(task.deadLetters).hasSize(1);
    Message deadLetter = task.deadLetters.getFirst();
    assertThat(getHeader(deadLetter, "stage")).isEqualTo("wrap");
    assertThat(getHeader(deadLetter, "error")).contains("Envelope.payload");

    var repaired = new SingleTask(definePipeline(path, "text"));
    repaired.executor.beginBlock(2, 2);
    repaired.executor.drain(() -> false);
    repaired.executor.offerDeadLetters(List.of(deadLetter));
    repaired.executor.drain(() -> false);
    repaired.executor.finishBlock();

    assertThat(repaired.deadLetters).isEmpty();
    assertThat(repaired.handoffs).hasSize(1);
  }

  @Test
  void undoesTheStateAndTheOtherOutputsOfTheCall() {
    var pipeline = new Pipeline();
    Stream<Envelope> envelopes = wrapWords(pipeline, LAMBDA);
    envelopes.sinkTo("counts", envelope -> Format.TEXT.toMessage(envelope.word));
    envelopes.keyBy(Envelope::word, KeyType.STRING).map("receive", Envelope::word, Codecs.STRING);
    var task = new SingleTask(pipeline);

    task.runWords(1, "first", "bad", "last");

    assertThat(task.outputs).containsExactly("first 1", "last 2");
    assertThat(task.handoffs).hasSize(2);
  }

  @Test
  void passesSuchARecordWithinAChain() {
    var pipeline = new Pipeline();
    wrapWords(pipeline, LAMBDA)
        .filter("keep", _ -> true)
        .sinkTo("counts", envelope -> Format.TEXT.toMessage(envelope.word));
    var task = new SingleTask(pipeline);

    task.runWords(1, "bad");

    assertThat(task.outputs).containsExactly("bad 1", "bad");
  }

  @Test
  void failsTheCallBeforeAnAsynchronousStage() {
    assertThat(findFailingStage()).isEqualTo("wrap");
  }

  @ParameterizedTest
  @EnumSource
  void failsTheCallBeforeAJoin(JoinKind kind) {
    var pipeline = new Pipeline();
    // Both sides start after the keyBy, so no handoff precedes the join.
    KeyedStream<String, String> words =
        SingleTask.readWords(pipeline)
            .trackEventTime("time", _ -> 0, Duration.ZERO, Duration.ofSeconds(1))
            .keyBy(word -> word, KeyType.STRING)
            .map("copy", word -> word, Codecs.STRING);
    KeyedStream<String, Envelope> envelopes =
        words.map("wrap", word -> new Envelope(word, LAMBDA), CODEC);
    Duration within = Duration.ofSeconds(1);
    Stream<String> pairs =
        switch (kind) {
          case TASK_TIME -> envelopes.join("pair", words, within, (_, word) -> word, Codecs.STRING);
          case INTERVAL ->
              envelopes
                  .intervalJoin(words, _ -> 0, _ -> 0)
                  .between(Duration.ZERO, within)
                  .innerJoin("pair", (_, word) -> word, Codecs.STRING);
          case TEMPORAL ->
              envelopes
                  .temporalJoin(words, _ -> 0, _ -> 0)
                  .innerJoin("pair", (_, word) -> word, Codecs.STRING);
        };
    pairs.sinkTo("results", Format.TEXT::toMessage);
    var task = new SingleTask(pipeline);

    task.runWords(1, "bad");

    assertThat(task.deadLetters)
        .extracting(deadLetter -> getHeader(deadLetter, "stage"))
        .containsExactly("wrap");
  }

  private static String findFailingStage() {
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .keyBy(word -> word, KeyType.STRING)
        .map("wrap", word -> new Envelope(word, LAMBDA), CODEC)
        .mapAsync(
            "call",
            (envelope, _) -> CompletableFuture.completedFuture(envelope.word),
            Duration.ofSeconds(1),
            1,
            Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);
    var task = new SingleTask(pipeline);

    task.runWords(1, "bad");

    assertThat(task.deadLetters).hasSize(1);
    return getHeader(task.deadLetters.getFirst(), "stage");
  }

  private static Pipeline definePipeline(Path path, Object payload) {
    var pipeline = new Pipeline();
    Stream<Envelope> envelopes =
        SingleTask.readWords(pipeline).map("wrap", word -> new Envelope(word, payload), CODEC);
    Stream<Envelope> forwarded =
        switch (path) {
          case DIRECT -> envelopes;
          case FILTER -> envelopes.filter("keep", _ -> true);
          case EVENT_TIME ->
              envelopes.trackEventTime("time", _ -> 0, Duration.ZERO, Duration.ofSeconds(1));
          case COMBINE -> envelopes.combine("merge", _ -> 0, (first, _) -> first, Duration.ZERO);
        };
    forwarded
        .startNewChain()
        .map("receive", Envelope::word, Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);
    return pipeline;
  }

  private static Stream<Envelope> wrapWords(Pipeline pipeline, Object payload) {
    return SingleTask.readWords(pipeline)
        .keyBy(_ -> 0, KeyType.INT)
        .process(
            "wrap",
            (word, context) -> {
              ValueState<Integer> count = context.getState(COUNT);
              count.set(count.get() + 1);
              context.emit(new Envelope(word + " " + count.get(), "text"));
              if (word.equals("bad")) {
                context.emit(new Envelope(word, payload));
              }
            },
            CODEC);
  }
}
