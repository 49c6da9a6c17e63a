package dev.ebb.testkit;

import static dev.ebb.testkit.TimedEvent.LATE;
import static dev.ebb.testkit.TimedEvent.formatWatermark;
import static dev.ebb.testkit.TimedEvent.readTopic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.IntervalJoin;
import dev.ebb.api.InvalidPipelineException;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Pipeline;
import dev.ebb.api.WindowedStream;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What {@link EventTimeModelTest} does not cover: processing time, failures and bad arguments. */
class EventTimeOperatorsTest {
  private static final TaskId SOURCE = new TaskId(0, 0);

  /** A record sets a timer of each kind, and each timer sets one of the other kind in the past. */
  private record AlternatingTimers(boolean fails)
      implements KeyedProcessFunction<String, TimedEvent, String> {
    @Override
    public boolean usesEventTime() {
      return true;
    }

    @Override
    public void process(TimedEvent event, KeyedContext<String, String> context) {
      context.setProcessingTimeTimer(context.getTimeMs() + 10);
      context.setProcessingTimeTimer(context.getTimeMs() + 5);
      context.deleteProcessingTimeTimer(context.getTimeMs() + 5);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<String, String> context) {
      context.emit("event time");
      context.setProcessingTimeTimer(0);
    }

    @Override
    public void onProcessingTimeTimer(long timeMs, KeyedContext<String, String> context) {
      if (fails) {
        throw new ArithmeticException();
      }
      context.emit("processing time");
      context.setTimer(0);
    }
  }

  @Test
  void firesTimersOfBothKindsWithoutLooping() {
    try (TestDriver driver = TestDriver.startStages(defineTimers(/* fails= */ false))) {
      driver.sendText("in", "a 1 x");
      driver.advanceTime(ofMillis(9));
      assertThat(driver.takeTexts("out")).isEmpty();

      driver.advanceTime(ofMillis(2));

      assertThat(driver.takeTexts("out"))
          .containsExactly("processing time", "event time", "processing time", "event time");
    }
  }

  @Test
  void replaysFailedProcessingTimeTimerAsSuch() {
    var cluster = new ManualCluster(1, defineTimers(/* fails= */ true));
    cluster.sendTexts(SOURCE, List.of("a 1 x"));
    cluster.advanceTime(100);
    assertThat(cluster.getTexts(Pipeline.DEAD_LETTER_TOPIC)).containsExactly("a");

    cluster.deployVersion(defineTimers(/* fails= */ false));
    cluster.replayDeadLetters();

    assertThat(cluster.getTexts("out")).containsExactly("processing time", "event time");
  }

  @Test
  void emitsOnlyChangedWindowsEarly() {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                readWindows(pipeline)
                    .emitEvery(ofMillis(50))
                    .aggregate("count", _ -> 1L, Long::sum, Codecs.LONG)
                    .sinkTo(
                        "out",
                        update ->
                            Format.TEXT.toMessage(
                                update.window().startMs()
                                    + " "
                                    + update.value()
                                    + " "
                                    + update.timing())))) {
      List.of("a 10 x", "a 110 x").forEach(text -> driver.sendText("in", text));
      driver.advanceTime(ofMillis(49));
      driver.sendText("in", "a 20 x");
      assertThat(driver.takeTexts("out")).isEmpty();
      driver.advanceTime(ofMillis(1));
      assertThat(driver.takeTexts("out")).containsExactly("0 2 EARLY", "100 1 EARLY");

      driver.sendText("in", "a 120 x");
      driver.advanceTime(ofMillis(500));
      assertThat(driver.takeTexts("out")).containsExactly("100 2 EARLY");

      driver.sendText("in", "a 30 x");
      driver.sendText("in", formatWatermark(200));
      driver.advanceTime(ofMillis(500));
      assertThat(driver.takeTexts("out")).containsExactly("0 3 ON_TIME", "100 2 ON_TIME");
      assertThat(driver.getStateEntryCount()).isZero();
    }
  }

  @Test
  void deduplicatesByArrival() {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                sinkTexts(
                    readTopic(pipeline, "in")
                        .deduplicate(Duration.ofMinutes(1))
                        .byId(TimedEvent::name, Codecs.STRING)
                        .keepFirst("unique")))) {
      List.of("a 1 x", "a 2 x", "a 3 y", "b 4 x").forEach(text -> driver.sendText("in", text));
      driver.advanceTime(ofMillis(59_999));
      driver.sendText("in", "a 5 x");
      driver.advanceTime(ofMillis(1));
      driver.sendText("in", "a 6 x");

      assertThat(driver.takeTexts("out")).containsExactly("a 1 x", "a 3 y", "b 4 x", "a 6 x");
      driver.advanceTime(Duration.ofMinutes(2));
      assertThat(driver.getStateEntryCount()).isZero();
    }
  }

  @Test
  void endsPeriodOfDeduplicationWhileInputIsUnconfirmed() {
    ManualCluster cluster = createDeduplication();
    cluster.sendTexts(SOURCE, List.of("a 1 x"));
    cluster.pausedTasks.add(SOURCE);
    cluster.advanceTime(10_000);

    cluster.sendTexts(SOURCE, List.of("a 2 x"));
    cluster.runUntilIdle();

    assertThat(cluster.getTexts("out")).containsExactly("a 1 x", "a 2 x");
  }

  @Test
  void deduplicatesRecordsThatWaitedForPausedTaskByTheirSendTimes() {
    ManualCluster cluster = createDeduplication();
    cluster.sendTexts(SOURCE, List.of("a 1 x"));
    cluster.advanceTime(500);
    cluster.pausedTasks.add(new TaskId(1, 0));
    cluster.sendTexts(SOURCE, List.of("a 2 x"));
    cluster.advanceTime(10_000);

    cluster.pausedTasks.clear();
    cluster.runUntilIdle();

    assertThat(cluster.getTexts("out")).hasSize(1);
  }

  @Test
  void joinsWindowResultsByTheirStarts() {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline -> {
              var counts =
                  readWindows(pipeline).aggregate("count", _ -> 1L, Long::sum, Codecs.LONG);
              sinkTexts(
                  counts
                      .intervalJoin(
                          counts,
                          count -> count.window().startMs(),
                          count -> count.window().startMs())
                      .between(ofMillis(100), ofMillis(100))
                      .innerJoin(
                          "join",
                          (left, right) -> left.value() + ">" + right.value(),
                          Codecs.STRING));
            })) {
      List.of(
              "a 10 x",
              formatWatermark(50),
              "a 110 x",
              "a 120 x",
              formatWatermark(150),
              formatWatermark(200))
          .forEach(text -> driver.sendText("in", text));

      assertThat(driver.takeTexts("out")).containsExactly("1>2");
    }
  }

  @Test
  void feedsWindowByTimeOfEarlierRecord() {
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                joinTopics(pipeline)
                    .between(Duration.ZERO, ofMillis(500))
                    .leftJoin("join", (left, _) -> left, TimedEvent.CODEC)
                    .window(Windows.tumbling(ofMillis(1)), TimedEvent::timeMs)
                    .aggregate("count", _ -> 1L, Long::sum, Codecs.LONG)
                    .sinkTo("out", result -> Format.TEXT.toMessage(result.key())))) {
      driver.sendText("left", "a 100 x");
      driver.sendText("left", "b 100 x");
      advanceBothTopics(driver, 600);
      driver.sendText("right", "a 600 x");
      driver.sendText("right", "a 599 late");
      advanceBothTopics(driver, 601);

      assertThat(driver.takeTexts("out")).containsExactlyInAnyOrder("a", "b");
      assertThat(driver.takeDeadLetters())
          .singleElement()
          .asString()
          .contains("stage=join", "event time 599 is late, as the watermark is 600");
    }
  }

  @Test
  void replaysOnlyThePairWhoseJoinerFailed() {
    Function<String, Consumer<Pipeline>> versions =
        failingName ->
            pipeline -> {
              var events = readTopic(pipeline, "in");
              sinkTexts(
                  events
                      .temporalJoin(events, TimedEvent::timeMs, TimedEvent::timeMs)
                      .innerJoin(
                          "join",
                          (left, right) -> {
                            assertThat(left.name()).isNotEqualTo(failingName);
                            return left.name() + right.name();
                          },
                          Codecs.STRING));
            };
    var cluster = new ManualCluster(1, versions.apply("x"));
    cluster.sendTexts(SOURCE, List.of("a 1 x", "a 1 y", "a 2 z", formatWatermark(100)));
    cluster.runUntilIdle();
    assertThat(cluster.getTexts("out")).containsExactly("yy", "zz");

    cluster.deployVersion(versions.apply(""));
    cluster.replayDeadLetters();

    assertThat(cluster.getTexts("out")).containsExactly("yy", "zz", "xy");
  }

  @Test
  void keepsRecordsForWiderIntervalOfNextVersion() {
    Function<Integer, Consumer<Pipeline>> versions =
        upperMs ->
            pipeline ->
                sinkTexts(
                    joinTopics(pipeline)
                        .between(Duration.ZERO, ofMillis(upperMs))
                        .innerJoin("join", (left, _) -> left.name(), Codecs.STRING));
    var rightSource = new TaskId(1, 0);
    var cluster = new ManualCluster(1, versions.apply(10));
    cluster.sendTexts(SOURCE, List.of("a 0 x", formatWatermark(5000)));
    cluster.runUntilIdle();

    cluster.deployVersion(versions.apply(5000));
    cluster.sendTexts(rightSource, List.of(formatWatermark(5000)));
    cluster.advanceTime(Duration.ofSeconds(1).toMillis());
    cluster.sendTexts(rightSource, List.of("a 5000 y", formatWatermark(9000)));
    cluster.sendTexts(SOURCE, List.of(formatWatermark(9000)));
    cluster.advanceTime(Duration.ofSeconds(1).toMillis());

    assertThat(cluster.getTexts("out")).containsExactly("x");
    assertThat(cluster.listUsedTables()).noneMatch(name -> name.startsWith("sorted/"));
  }

  static Stream<Arguments> listMistakes() {
    var unordered = new SortedMapState.Descriptor<>("s", Codecs.ofList(Codecs.INT), Codecs.INT);
    return Stream.of(
        createMistake(
            "interval join 'j' has no bounds",
            pipeline -> joinTopics(pipeline).innerJoin("j", (_, _) -> "", Codecs.STRING)),
        createMistake(
            "the lowerBound of 'j' is PT0.002S, which exceeds its upperBound of PT0.001S",
            pipeline ->
                joinTopics(pipeline)
                    .between(ofMillis(2), ofMillis(1))
                    .innerJoin("j", (_, _) -> "", Codecs.STRING)),
        createMistake(
            "the upperBound of 'j' must be from -100 years to 100 years",
            pipeline ->
                joinTopics(pipeline)
                    .between(Duration.ZERO, Duration.ofSeconds(Long.MAX_VALUE))
                    .innerJoin("j", (_, _) -> "", Codecs.STRING)),
        createMistake(
            "stage 'j' sends late records to side output 'late', which has no reader",
            pipeline ->
                joinTopics(pipeline)
                    .between(Duration.ZERO, Duration.ZERO)
                    .sendLateRightTo(LATE)
                    .leftJoin("j", (_, _) -> "", Codecs.STRING)),
        createMistake(
            "the lateness of 'w' must be from 0 ms to 100 years, but is PT-0.001S",
            pipeline ->
                readWindows(pipeline)
                    .allowLateness(ofMillis(-1))
                    .aggregate("w", _ -> 1L, Long::sum, Codecs.LONG)),
        createMistake(
            "the emitEvery interval of 'w' must be from 1 ms",
            pipeline ->
                readWindows(pipeline)
                    .emitEvery(Duration.ZERO)
                    .aggregate("w", _ -> 1L, Long::sum, Codecs.LONG)),
        createMistake(
            "stage 'd' has no late records for sendLateTo without inEventTime",
            pipeline ->
                readTopic(pipeline, "in").deduplicate(ofMillis(1)).sendLateTo(LATE).keepFirst("d")),
        createMistake(
            "state 's' of stage 'p': cannot store a sorted map's key",
            pipeline ->
                readTopic(pipeline, "in")
                    .process("p", (_, context) -> context.getState(unordered), Codecs.STRING)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listMistakes")
  void refusesMistake(String message, Function<Pipeline, KeyedStream<String, ?>> definition) {
    assertThatThrownBy(() -> TestDriver.startStages(each -> sinkTexts(definition.apply(each))))
        .isInstanceOf(InvalidPipelineException.class)
        .hasMessageContaining(message);
  }

  private static Arguments createMistake(
      String message, Function<Pipeline, KeyedStream<String, ?>> definition) {
    return Arguments.of(message, definition);
  }

  private static Consumer<Pipeline> defineTimers(boolean fails) {
    return pipeline ->
        sinkTexts(
            readTopic(pipeline, "in")
                .process("timers", new AlternatingTimers(fails), Codecs.STRING));
  }

  private static WindowedStream<String, TimedEvent> readWindows(Pipeline pipeline) {
    return readTopic(pipeline, "in").window(Windows.tumbling(ofMillis(100)), TimedEvent::timeMs);
  }

  private static IntervalJoin<String, TimedEvent, TimedEvent> joinTopics(Pipeline pipeline) {
    return readTopic(pipeline, "left")
        .intervalJoin(readTopic(pipeline, "right"), TimedEvent::timeMs, TimedEvent::timeMs);
  }

  private static void advanceBothTopics(TestDriver driver, long watermarkMs) {
    driver.sendText("left", formatWatermark(watermarkMs));
    driver.sendText("right", formatWatermark(watermarkMs));
  }

  private static void sinkTexts(KeyedStream<String, ?> results) {
    results.sinkTo("out", result -> Format.TEXT.toMessage(result.toString()));
  }

  private static ManualCluster createDeduplication() {
    return new ManualCluster(
        1,
        pipeline ->
            sinkTexts(
                readTopic(pipeline, "in")
                    .startNewChain()
                    .deduplicate(Duration.ofSeconds(1))
                    .keepFirst("unique")));
  }
}
