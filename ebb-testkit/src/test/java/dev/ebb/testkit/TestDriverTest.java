package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Timestamp;
import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.ValueState;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class TestDriverTest {
  private static final ValueState.Descriptor<Integer> COUNT =
      new ValueState.Descriptor<>("count", Codecs.INT, 0);
  private static final Format<String> LOSSY =
      Format.of(
          text -> text.strip().getBytes(StandardCharsets.UTF_8),
          bytes -> new String(bytes, StandardCharsets.UTF_8));

  @Test
  void keepsStateAndFiresTimersAtTheirTimes() {
    var function =
        new KeyedProcessFunction<String, String, String>() {
          @Override
          public void process(String word, KeyedContext<String, String> context) {
            context.getState(COUNT).set(context.getState(COUNT).get() + 1);
            context.setTimer(context.getTimeMs() + 1000L * word.length());
          }

          @Override
          public void onTimer(long timeMs, KeyedContext<String, String> context) {
            context.emit(
                context.getKey()
                    + context.getState(COUNT).get()
                    + "+"
                    + (context.getTimeMs() - timeMs));
          }
        };
    try (TestDriver driver =
        TestDriver.configureStages(pipeline -> defineStage(pipeline, function))
            .setShardCount(4)
            .start()) {
      List.of("bb", "a", "bb", "ccc").forEach(word -> driver.sendText("in", word));
      driver.advanceTime(Duration.ofMillis(2999));
      assertThat(driver.takeTexts("out")).containsExactly("a1+0", "bb2+0");
    }
  }

  @Test
  void acceptsRandomnessFromContext() {
    runWords(
        () ->
            (_, context) ->
                context.emit(context.getState(COUNT).get() + " " + context.getRandom().nextLong()));
  }

  @Test
  void detectsStateInField() {
    assertFails(
        () -> {
          var count = new AtomicInteger();
          return (word, context) -> context.emit(word + count.incrementAndGet());
        },
        "the replay of step 2 gave other outputs at 'out'");
  }

  @Test
  void detectsSystemClock() {
    assertFails(
        () -> (word, context) -> context.emit(word + System.currentTimeMillis()),
        "not deterministic");
  }

  @Test
  void detectsLossyStateCodec() {
    var words = new ListState.Descriptor<>("words", LOSSY);

    assertFails(
        () -> (word, context) -> context.getState(words).add(word + " "),
        "the codec of state 'words' of stage 'keyed' is not lossless");
  }

  @Test
  void failsForDeadLetterThatTestIgnores() {
    assertFails(
        () -> (word, _) -> Integer.parseInt(word),
        "stage=keyed, error=java.lang.NumberFormatException");
  }

  @Test
  void detectsLossyRecordCodecWithinChain() {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                pipeline
                    .readFrom("in")
                    .map("decode", Format.TEXT::readValue, LOSSY)
                    .sinkTo("out", Format.TEXT::toMessage))) {
      assertThatThrownBy(() -> driver.sendText("in", "a "))
          .hasMessageContaining("the codec of stage 'decode' is not lossless");
    }
  }

  @Test
  void detectsLossyTableCodec() {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline -> {
              var table = readWords(pipeline, "rows").toTable("words", word -> word, LOSSY);
              readWords(pipeline, "in")
                  .<Map<String, String>, String>lookUp(
                      "find",
                      table,
                      (word, rows, context) -> context.emit("" + rows.get(word)),
                      Codecs.STRING)
                  .sinkTo("out", Format.TEXT::toMessage);
            })) {
      assertThatThrownBy(() -> driver.sendText("rows", "a "))
          .hasMessageContaining("the codec of table 'words' is not lossless");
    }
  }

  @Test
  void detectsLossyCodecOfCallResult() {
    assertThatThrownBy(
            () -> {
              try (TestDriver driver =
                  TestDriver.startStages(
                      pipeline ->
                          readWords(pipeline, "in")
                              .mapAsync(
                                  "call",
                                  (word, _) -> CompletableFuture.completedFuture(word + " "),
                                  Duration.ofSeconds(1),
                                  1,
                                  LOSSY)
                              .sinkTo("out", Format.TEXT::toMessage))) {
                driver.sendText("in", "a");
              }
            })
        .hasMessageContaining("the codec of stage 'call' is not lossless");
  }

  @Test
  void refusesStateWhoseTransientFieldIsUpdated() {
    var state = new ValueState.Descriptor<>("tally", Codecs.ofFields(Tally.class), new Tally());

    assertThatThrownBy(
            () ->
                runWords(
                    () -> (_, context) -> context.emit("" + ++context.getState(state).get().count)))
        .hasMessageContaining("state 'tally' of stage 'keyed': cannot store Tally.count");
  }

  static final class Tally {
    transient int count;
  }

  private static KeyedStream<String, String> readWords(Pipeline pipeline, String topic) {
    return pipeline
        .readFrom(topic)
        .map("decode-" + topic, Format.TEXT::readValue, Codecs.STRING)
        .keyBy(word -> word, KeyType.STRING);
  }

  @Test
  void detectsModifiedInput() {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                pipeline
                    .readFrom("in")
                    .map("copy", message -> message.value().toByteArray(), Codecs.BYTE_ARRAY)
                    .map("increment", bytes -> "" + bytes[0]++, Codecs.STRING)
                    .sinkTo("out", Format.TEXT::toMessage))) {
      assertThatThrownBy(() -> driver.sendText("in", "a"))
          .hasMessageContaining("stage 'increment' modified its input");
    }
  }

  @Test
  void carriesProtobufMessages() {
    Format<Timestamp> format = Format.of(Timestamp::toByteArray, Timestamp::parseFrom);
    Timestamp timestamp = Timestamp.newBuilder().setSeconds(7).setNanos(9).build();
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                pipeline
                    .readFrom("in")
                    .map("parse", format::readValue, format)
                    .startNewChain()
                    .sinkTo("out", format::toMessage))) {
      driver.sendMessage("in", format.toMessage(timestamp));
      driver.sendText("in", "not Protobuf");
      assertThat(driver.takeValues("out", format)).containsExactly(timestamp);
      assertThat(driver.takeDeadLetters())
          .singleElement()
          .asString()
          .contains("stage=parse", "malformed");
    }
  }

  private static void assertFails(
      Supplier<KeyedProcessFunction<String, String, String>> factory, String expectedMessage) {
    assertThatThrownBy(() -> runWords(factory))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(expectedMessage);
  }

  private static void runWords(Supplier<KeyedProcessFunction<String, String, String>> factory) {
    try (TestDriver driver =
        TestDriver.startStages(pipeline -> defineStage(pipeline, factory.get()))) {
      driver.sendText("in", "a");
      driver.sendText("in", "b");
    }
  }

  static void defineStage(
      Pipeline pipeline, KeyedProcessFunction<String, String, String> function) {
    pipeline
        .readFrom("in")
        .map("decode", Format.TEXT::readValue, Codecs.STRING)
        .keyBy(word -> word, KeyType.STRING)
        .process("keyed", function, Codecs.STRING)
        .sinkTo("out", Format.TEXT::toMessage);
  }
}
