package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.WindowResult;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join keeps a record until its inputs have confirmed the end of the record's interval. */
class JoinTest {
  private static final Duration WITHIN = Duration.ofSeconds(2);
  private static final long PAUSE_MS = 10 * WITHIN.toMillis();
  private static final TaskId LEFT = new TaskId(0, 0);

  /** Each input has a source chain and a second chain. */
  @ParameterizedTest(name = "chain {0} is paused")
  @ValueSource(ints = {2, 3, 4})
  void pairsRecordThatAPausedTaskHasHeldBack(int pausedChain) {
    var cluster =
        new ManualCluster(
            1,
            defineJoin((topic, texts) -> texts.startNewChain().filter("pass-" + topic, _ -> true)));
    var right = new TaskId(2, 0);
    cluster.sendTexts(LEFT, List.of("a"));
    cluster.runUntilIdle();

    cluster.pausedTasks.add(new TaskId(pausedChain, 0));
    if (pausedChain != right.chain()) {
      cluster.sendTexts(right, List.of("b"));
    }
    cluster.advanceTime(PAUSE_MS);
    if (pausedChain == right.chain()) {
      cluster.sendTexts(right, List.of("b"));
    }
    cluster.pausedTasks.clear();
    cluster.runUntilIdle();
    cluster.sendTexts(right, List.of("c"));
    cluster.runUntilIdle();

    assertThat(cluster.getTexts("out")).containsExactly("ab");
  }

  @Test
  void pairsResultsOfWindowThatAPausedTaskClosesLate() {
    var cluster =
        new ManualCluster(
            2,
            defineJoin(
                (topic, texts) ->
                    trackTimes(topic, texts, Duration.ofSeconds(1))
                        .startNewChain()
                        .keyBy(_ -> topic, KeyType.STRING)
                        .window(Windows.tumbling(Duration.ofMillis(100)), Long::parseLong)
                        .aggregate("window-" + topic, text -> text, String::concat, Codecs.STRING)
                        .map("result-" + topic, WindowResult::key, Codecs.STRING)));
    for (int chain : new int[] {0, 2}) {
      cluster.sendTexts(new TaskId(chain, 0), List.of("10", "500"));
    }
    cluster.runUntilIdle();

    cluster.pausedTasks.addAll(List.of(new TaskId(3, 0), new TaskId(3, 1)));
    cluster.advanceTime(PAUSE_MS);
    cluster.pausedTasks.clear();
    // The resumed window has recent confirmations, but its idle partition must confirm once more.
    cluster.pausedTasks.add(new TaskId(2, 1));
    cluster.advanceTime(200);
    cluster.pausedTasks.clear();
    cluster.advanceTime(200);

    assertThat(cluster.getTexts("out")).containsExactly("leftright");
  }

  @Test
  void waitsForConnectorThatIsBehind() {
    try (TestDriver driver = TestDriver.startStages(defineJoin((_, texts) -> texts))) {
      TestSource source = driver.connectSource("right", 1);
      driver.sendText("left", "a");
      driver.advanceTime(Duration.ofMillis(PAUSE_MS));
      source.sendMessage(0, Format.TEXT.toMessage("b"));
      source.reportCaughtUp();
      source.sendMessage(0, Format.TEXT.toMessage("c"));

      assertThat(driver.takeTexts("out")).containsExactly("ab");
    }
  }

  @Test
  void ignoresEventTimesAndIdlePartitions() {
    Consumer<Pipeline> definition =
        defineJoin((topic, texts) -> trackTimes(topic, texts, Duration.ofMinutes(1)));
    try (TestDriver driver = TestDriver.configureStages(definition).setShardCount(4).start()) {
      driver.advanceTime(Duration.ofMinutes(5));
      driver.sendText("left", "1");
      driver.advanceTime(WITHIN.minusMillis(1));
      driver.sendText("right", "1700000000000");
      driver.advanceTime(Duration.ofMillis(1));
      driver.sendText("right", "2");

      assertThat(driver.takeTexts("out")).containsExactly("11700000000000");
    }
  }

  @Test
  void keepsEachFailedPairForItsReplay() {
    var isBroken = new AtomicBoolean(true);
    BinaryOperator<String> joiner =
        (left, right) -> {
          if (isBroken.get() && !left.equals("b") && right.equals("x")) {
            throw new IllegalStateException("cannot join " + left + " with " + right);
          }
          return left + right;
        };
    var cluster = new ManualCluster(1, defineJoin((_, texts) -> texts, joiner));
    cluster.sendTexts(LEFT, List.of("a", "b"));
    cluster.sendTexts(new TaskId(1, 0), List.of("x", "y"));
    cluster.sendTexts(LEFT, List.of("c"));
    cluster.advanceTime(PAUSE_MS);

    isBroken.set(false);
    cluster.replayDeadLetters();
    cluster.advanceTime(PAUSE_MS);

    assertThat(cluster.getTexts("out"))
        .containsExactlyInAnyOrder("ax", "bx", "cx", "ay", "by", "cy");
    assertThat(cluster.listUsedTables()).noneMatch(name -> name.endsWith(".failed"));
  }

  private static Stream<String> trackTimes(
      String topic, Stream<String> texts, Duration idleTimeout) {
    return texts.trackEventTime("time-" + topic, Long::parseLong, Duration.ZERO, idleTimeout);
  }

  /**
   * {@code inputStages} adds the stages between a topic and the join, whose records have one key.
   */
  private static Consumer<Pipeline> defineJoin(
      BiFunction<String, Stream<String>, Stream<String>> inputStages) {
    return defineJoin(inputStages, String::concat);
  }

  private static Consumer<Pipeline> defineJoin(
      BiFunction<String, Stream<String>, Stream<String>> inputStages,
      BinaryOperator<String> joiner) {
    return pipeline -> {
      var inputs =
          List.of("left", "right").stream()
              .map(topic -> inputStages.apply(topic, readTexts(pipeline, topic)))
              .map(texts -> texts.keyBy(_ -> 0L, KeyType.LONG))
              .toList();
      inputs
          .getFirst()
          .join("pair", inputs.getLast(), WITHIN, joiner, Codecs.STRING)
          .sinkTo("out", Format.TEXT::toMessage);
    };
  }

  private static Stream<String> readTexts(Pipeline pipeline, String topic) {
    return pipeline.readFrom(topic).map("parse-" + topic, Format.TEXT::readValue, Codecs.STRING);
  }
}
