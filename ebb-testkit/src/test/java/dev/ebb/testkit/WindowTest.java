package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.WindowResult;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowTest {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_SKEW = Duration.ofMinutes(5);
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final Duration BROADCAST_DELAY = Duration.ofSeconds(1);
  private static final Windows TUMBLING = Windows.tumbling(Duration.ofMillis(100));
  private static final OutputTag<Long> LATE = new OutputTag<>("late", Codecs.LONG);

  @Test
  void closesTumblingWindowAtWatermark() {
    try (TestDriver driver = startDriver(TUMBLING, 1)) {
      sendTimes(driver, 0, 0, 100, 109, 99);
      assertThat(driver.takeTexts("out")).isEmpty();
      sendTimes(driver, 0, 110, 99, 100, 900);
      assertThat(driver.takeTexts("out")).containsExactly("0..100=2", "100..200=4");
      assertThat(driver.takeTexts("late")).containsExactly("99");
    }
  }

  @Test
  void countsRecordInAllSlidingWindowsOrInNone() {
    try (TestDriver driver =
        startDriver(Windows.sliding(Duration.ofMillis(100), Duration.ofMillis(50)), 1)) {
      sendTimes(driver, 0, 60, 110, 70, 900);
      assertThat(driver.takeTexts("out")).containsExactly("0..100=1", "50..150=2", "100..200=1");
      assertThat(driver.takeTexts("late")).containsExactly("70");
    }
  }

  @Test
  void mergesSessionsThatRecordBridges() {
    try (TestDriver driver = startDriver(Windows.session(Duration.ofMillis(5)), 1)) {
      sendTimes(driver, 0, 100, 108, 104, 113, 900, 101);
      assertThat(driver.takeTexts("out")).containsExactly("100..113=3", "113..118=1");
      assertThat(driver.takeTexts("late")).containsExactly("101");
    }
  }

  @Test
  void waitsForSlowPartitionUntilItIsIdle() {
    try (TestDriver driver = startDriver(TUMBLING, 2)) {
      sendTimes(driver, 0, 50, 500);
      driver.advanceTime(Duration.ofSeconds(5));
      sendTimes(driver, 1, 60);
      driver.advanceTime(Duration.ofSeconds(4));
      sendTimes(driver, 0, 510);
      driver.advanceTime(Duration.ofMillis(5999));
      assertThat(driver.takeTexts("out")).isEmpty();
      driver.advanceTime(Duration.ofMillis(1));
      assertThat(driver.takeTexts("out")).containsExactly("0..100=2");
    }
  }

  @Test
  void waitsForOtherPartitionsAfterAllWereIdle() {
    try (TestDriver driver = startDriver(TUMBLING, 2)) {
      driver.advanceTime(Duration.ofHours(1));
      sendTimes(driver, 0, 50, 500);
      driver.advanceTime(BROADCAST_DELAY);
      sendTimes(driver, 1, 60, 500);
      driver.advanceTime(BROADCAST_DELAY);
      assertThat(driver.takeTexts("out")).containsExactly("0..100=2");
    }
  }

  @Test
  void keepsWatermarkBehindTaskTime() {
    try (TestDriver driver =
        TestDriver.configureStages(pipeline -> defineCounts(pipeline, TUMBLING))
            .setStartTime(Instant.ofEpochMilli(1050))
            .start()) {
      sendTimes(driver, 0, 999_999, 1010);
      assertThat(driver.takeTexts("late")).isEmpty();
    }
  }

  @Test
  void ignoresEventTimeFromFuture() {
    try (TestDriver driver = startDriver(TUMBLING, 1)) {
      sendTimes(driver, 0, 10, driver.getTimeMs() + HOUR_MS, 20, 500);
      assertThat(driver.takeTexts("out")).containsExactly("0..100=2");
    }
  }

  /** The device's clock jumps back, is behind from its first record on, or stands still. */
  @ParameterizedTest
  @CsvSource({"0, 3600000, 1, 25", "3600000, 3600000, 1, 25", "0, 0, 0, 325"})
  void closesWindowsDespiteWrongClock(
      long firstLagMs, long lagMs, int clockRate, int maxDelaySeconds) {
    try (TestDriver driver = startDriver(TUMBLING, 2)) {
      long startMs = driver.getTimeMs();
      sendTimes(driver, 1, startMs - firstLagMs);
      long lastOutputMs = 0;
      // Over an hour, so that the clock also passes its latest time before the jump.
      for (long elapsedMs = 0; elapsedMs < HOUR_MS + 100_000; elapsedMs += 8000) {
        sendTimes(driver, 0, startMs + elapsedMs);
        sendTimes(driver, 1, startMs - lagMs + clockRate * elapsedMs);
        driver.advanceTime(Duration.ofSeconds(8));
        lastOutputMs = driver.takeTexts("out").isEmpty() ? lastOutputMs : elapsedMs;
        assertThat(elapsedMs - lastOutputMs).isLessThan(maxDelaySeconds * 1000L);
      }
      long closedTimeMs = driver.getTimeMs() - 30_000;
      sendTimes(driver, 0, closedTimeMs);
      assertThat(driver.takeTexts("late")).contains(Long.toString(closedTimeMs));
    }
  }

  @Test
  void waitsForBacklogThatGainsOnClock() {
    try (TestDriver driver = startDriver(TUMBLING, 2)) {
      long startMs = driver.getTimeMs();
      for (long elapsedMs = 0; elapsedMs < 100_000; elapsedMs += 5000) {
        sendTimes(driver, 0, startMs + elapsedMs);
        sendTimes(driver, 1, startMs - HOUR_MS + elapsedMs * 11 / 10);
        driver.advanceTime(Duration.ofSeconds(5));
      }
      assertThat(driver.takeTexts("late")).isEmpty();
    }
  }

  @Test
  void followsEachPartitionOfSource() {
    try (TestDriver driver = startDriver(TUMBLING, 1)) {
      TestSource source = driver.connectSource("in", 3);
      for (int partition = 0; partition < 3; partition++) {
        driver.advanceTime(Duration.ofHours(1));
        assertThat(driver.takeTexts("out")).isEmpty();
        source.sendMessage(partition, Format.TEXT.toMessage("50"));
        source.sendMessage(partition, Format.TEXT.toMessage("500"));
      }
      assertThat(driver.takeTexts("out")).containsExactly("0..100=3");
    }
  }

  @Test
  void passesIdleSourceOnlyWhileItsConnectorConfirmsIt() {
    try (TestDriver driver = startDriver(TUMBLING, 2)) {
      TestSource source = driver.connectSource("in", 1);
      driver.advanceTime(IDLE_TIMEOUT);
      source.reportCaughtUp();
      sendTimes(driver, 1, 50, 150);
      driver.advanceTime(Duration.ofHours(1));
      assertThat(driver.takeTexts("out")).isEmpty();

      source.reportCaughtUp();
      sendTimes(driver, 1, 900);
      driver.advanceTime(Duration.ofHours(1));
      assertThat(driver.takeTexts("out")).containsExactly("0..100=1");

      source.retire();
      assertThat(driver.takeTexts("out")).containsExactly("100..200=1");
    }
  }

  @Test
  void feedsWindowResultsIntoLargerWindow() {
    try (TestDriver driver =
        TestDriver.configureStages(
                pipeline ->
                    trackTimes(pipeline)
                        .keyBy(time -> time % 7, KeyType.LONG)
                        .window(TUMBLING, time -> time)
                        .aggregate("count", _ -> 1, Integer::sum, Codecs.INT)
                        .keyBy(_ -> 0, KeyType.INT)
                        .window(
                            Windows.tumbling(Duration.ofMillis(300)),
                            result -> result.window().startMs())
                        .aggregate("total", WindowResult::value, Integer::sum, Codecs.INT)
                        .sinkTo("out", WindowTest::formatResult))
            .setShardCount(4)
            .start()) {
      for (int time = 0; time < 650; time += 5) {
        sendTimes(driver, time % 4, time);
        driver.advanceTime(Duration.ofMillis(50));
      }
      driver.advanceTime(BROADCAST_DELAY);
      assertThat(driver.takeTexts("out")).containsExactly("0..300=60", "300..600=60");
    }
  }

  @Test
  void keepsLateRecordAsDeadLetterByDefault() {
    try (TestDriver driver =
        TestDriver.startStages(pipeline -> countWindows(trackTimes(pipeline), TUMBLING))) {
      sendTimes(driver, 0, 500, 1);
      assertThat(driver.takeDeadLetters())
          .singleElement()
          .asString()
          .contains("event time 1 is late");
    }
  }

  @Test
  void rejectsMistakesBeforeStart() {
    assertRejected(
        pipeline -> countWindows(parseTimes(pipeline), TUMBLING),
        "stage 'count' uses event time, but topic 'in'");
    assertRejected(
        pipeline ->
            countWindows(
                trackTimes(pipeline).combine("max", _ -> 0, Math::max, IDLE_TIMEOUT), TUMBLING),
        "stage 'max' holds records back");
    assertRejected(
        pipeline ->
            countWindows(
                parseTimes(pipeline)
                    .keyBy(time -> time, KeyType.LONG)
                    .trackEventTime("time", time -> time, Duration.ZERO, IDLE_TIMEOUT),
                TUMBLING),
        "stage 'time' must track event time before");
    assertRejected(
        pipeline ->
            countWindows(
                trackTimes(pipeline),
                Windows.sliding(Duration.ofSeconds(1), Duration.ofMinutes(1))),
        "stage 'count' has the windows");
  }

  private static void assertRejected(Consumer<Pipeline> definition, String expectedMessage) {
    assertThatThrownBy(() -> TestDriver.startStages(definition))
        .hasMessageContaining(expectedMessage);
  }

  private static TestDriver startDriver(Windows windows, int shardCount) {
    return TestDriver.configureStages(pipeline -> defineCounts(pipeline, windows))
        .setShardCount(shardCount)
        .start();
  }

  private static void defineCounts(Pipeline pipeline, Windows windows) {
    var counts =
        trackTimes(pipeline)
            .keyBy(_ -> 0, KeyType.INT)
            .window(windows, time -> time)
            .sendLateTo(LATE)
            .aggregate("count", _ -> 1, Integer::sum, Codecs.INT);
    counts.sinkTo("out", WindowTest::formatResult);
    counts.getSideOutput(LATE).sinkTo("late", time -> Format.TEXT.toMessage(time.toString()));
  }

  private static void countWindows(Stream<Long> times, Windows windows) {
    times
        .keyBy(_ -> 0, KeyType.INT)
        .window(windows, time -> time)
        .aggregate("count", _ -> 1, Integer::sum, Codecs.INT)
        .sinkTo("out", WindowTest::formatResult);
  }

  private static Stream<Long> parseTimes(Pipeline pipeline) {
    return pipeline
        .readFrom("in")
        .map("parse", message -> Long.valueOf(Format.TEXT.readValue(message)), Codecs.LONG);
  }

  private static Stream<Long> trackTimes(Pipeline pipeline) {
    return parseTimes(pipeline)
        .trackEventTime("time", time -> time, Duration.ofMillis(10), IDLE_TIMEOUT, MAX_SKEW);
  }

  private static Message formatResult(WindowResult<Integer, Integer> result) {
    return Format.TEXT.toMessage(
        result.window().startMs() + ".." + result.window().endMs() + "=" + result.value());
  }

  private static void sendTimes(TestDriver driver, int partition, long... timesMs) {
    for (long timeMs : timesMs) {
      driver.sendMessage("in", partition, Format.TEXT.toMessage(Long.toString(timeMs)));
    }
  }
}
