package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.WindowResult;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No watermark goes back, or overtakes a record that is on time. */
class WatermarkOrderTest {
  private static final TaskId SOURCE = new TaskId(0, 0);

  /** The later chains have half as many. */
  private static final int SHARD_COUNT = 4;

  private static final long IDLE_TIMEOUT_MS = 2000;
  private static final OutputTag<Long> LATE = new OutputTag<>("late", Codecs.LONG);

  /** Holds the event time 50 for a second of the task's time. */
  private static final class Delayer implements KeyedProcessFunction<Long, Long, Long> {
    @Override
    public void process(Long timeMs, KeyedContext<Long, Long> context) {
      if (timeMs == 50) {
        context.setTimer(context.getTimeMs() + 1000);
      } else {
        context.emit(timeMs);
      }
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, Long> context) {
      context.emit(50L);
    }
  }

  @Test
  void keepsWindowClosedForTimerThatIsOverdueAtRestart() {
    var cluster =
        new ManualCluster(
            1,
            pipeline ->
                countWindows(
                    trackTimes(pipeline, "in")
                        .keyBy(_ -> 0L, KeyType.LONG)
                        .process("delay", new Delayer(), Codecs.LONG)));
    cluster.sendTexts(SOURCE, List.of("10", "50", "500"));
    cluster.runUntilIdle();

    cluster.restartTasks();
    cluster.timeMs += 1500;
    cluster.runUntilIdle();

    assertThat(cluster.getTexts("out")).containsExactly("1");
    assertThat(cluster.getTexts("late")).containsExactly("50");
  }

  @Test
  void waitsForPausedTaskWhoseLastReportWasIdle() {
    var cluster =
        new ManualCluster(
            SHARD_COUNT,
            pipeline ->
                countWindows(passTimes(trackTimes(pipeline, "in")).keyBy(_ -> 0L, KeyType.LONG)));
    cluster.advanceTime(3 * IDLE_TIMEOUT_MS);

    sendBurstDuringPause(cluster, () -> {});

    assertThat(cluster.getTexts("late")).isEmpty();
    assertThat(cluster.getTexts("out")).containsExactly("40");
  }

  @ParameterizedTest(name = "the reader is paused: {0}")
  @ValueSource(booleans = {false, true})
  void waitsForRestOfBurstAfterIdlePeriod(boolean isReaderPaused) {
    var cluster =
        new ManualCluster(
            SHARD_COUNT,
            pipeline ->
                countWindows(
                    trackTimes(pipeline, "in")
                        // A record for the paused reader would hold the summary of the idle period
                        // for it.
                        .filter("select", timeMs -> timeMs < 900)
                        .startNewChain()
                        .keyBy(_ -> 0L, KeyType.LONG)));
    cluster.sendTexts(SOURCE, List.of("10"));
    cluster.runUntilIdle();

    if (isReaderPaused) {
      cluster.pausedTasks.addAll(List.of(new TaskId(1, 0), new TaskId(1, 1)));
    }
    cluster.advanceTime(3 * IDLE_TIMEOUT_MS);
    cluster.sendTexts(SOURCE, List.of("900"));
    cluster.pausedTasks.clear();
    cluster.advanceTime(IDLE_TIMEOUT_MS / 2);
    cluster.sendTexts(new TaskId(0, 1), List.of("150"));
    cluster.advanceTime(3 * IDLE_TIMEOUT_MS);

    assertThat(cluster.getTexts("late")).isEmpty();
    assertThat(cluster.getTexts("out")).containsExactly("1", "1");
  }

  @Test
  void waitsForPausedTaskWhileOtherTopicAdvances() {
    var cluster =
        new ManualCluster(
            SHARD_COUNT,
            pipeline ->
                countWindows(
                    passTimes(trackTimes(pipeline, "in"))
                        .keyBy(_ -> 0L, KeyType.LONG)
                        .union(trackTimes(pipeline, "other").keyBy(_ -> 0L, KeyType.LONG))));
    cluster.advanceTime(3 * IDLE_TIMEOUT_MS);

    sendBurstDuringPause(cluster, () -> cluster.sendTexts(new TaskId(2, 0), List.of("900")));

    assertThat(cluster.getTexts("late")).isEmpty();
    assertThat(cluster.getTexts("out")).containsExactly("40");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForPausedBranchWhoseLastReportWasIdle(boolean hasBypassHandoff) {
    var cluster =
        new ManualCluster(
            1,
            pipeline -> {
              Stream<Long> times = trackTimes(pipeline, "in");
              KeyedStream<Long, Long> paused = passTimes(times).keyBy(_ -> 0L, KeyType.LONG);
              Stream<Long> bypass =
                  hasBypassHandoff ? times.startNewChain().filter("bypass", _ -> true) : times;
              countWindows(paused.union(bypass.keyBy(_ -> 0L, KeyType.LONG)));
            });
    cluster.advanceTime(3 * IDLE_TIMEOUT_MS);

    cluster.pausedTasks.add(new TaskId(1, 0));
    sendBurstDuringPause(cluster, () -> {});

    assertThat(cluster.getTexts("late")).isEmpty();
    assertThat(cluster.getTexts("out")).containsExactly("80");
  }

  @Test
  void skipsIdleTopicThatAlsoReachesSessionThroughWindow() {
    var cluster =
        new ManualCluster(
            1,
            pipeline -> {
              KeyedStream<Long, Long> live =
                  trackTimes(pipeline, "in").keyBy(_ -> 0L, KeyType.LONG);
              KeyedStream<Long, Long> rare =
                  trackTimes(pipeline, "rare").keyBy(_ -> 0L, KeyType.LONG);
              rare.window(Windows.tumbling(Duration.ofMillis(100)), timeMs -> timeMs)
                  .aggregate("first", _ -> 1L, Long::sum, Codecs.LONG)
                  .map("start", result -> result.window().startMs(), Codecs.LONG)
                  .keyBy(_ -> 0L, KeyType.LONG)
                  .union(rare.keyBy(_ -> 0L, KeyType.LONG))
                  .union(live)
                  .window(Windows.session(Duration.ofMillis(100)), timeMs -> timeMs)
                  .aggregate("second", _ -> 1L, Long::sum, Codecs.LONG)
                  .sinkTo("out", result -> Format.TEXT.toMessage("" + result.window().startMs()));
            });
    cluster.sendTexts(new TaskId(1, 0), List.of("150"));

    for (int step = 1; step <= 8; step++) {
      cluster.sendTexts(SOURCE, List.of(Integer.toString(1000 * step)));
      cluster.advanceTime(IDLE_TIMEOUT_MS / 2);
    }

    assertThat(cluster.getTexts("out")).contains("7000");
  }

  @Test
  void skipsIdleTopicBehindOtherTasks() {
    var cluster =
        new ManualCluster(
            SHARD_COUNT,
            pipeline ->
                countWindows(
                    passTimes(trackTimes(pipeline, "in"))
                        .keyBy(_ -> 0L, KeyType.LONG)
                        .union(trackTimes(pipeline, "other").keyBy(_ -> 0L, KeyType.LONG))));
    cluster.sendTexts(SOURCE, List.of("10"));

    for (int step = 0; step < 8; step++) {
      cluster.sendTexts(new TaskId(2, 0), List.of(Integer.toString(900 + step)));
      cluster.advanceTime(IDLE_TIMEOUT_MS / 2);
    }

    assertThat(cluster.getTexts("out")).containsExactly("1");
  }

  /** The paused task gets both versions' watermarks in one batch, and never has the later time. */
  @ParameterizedTest(name = "removes the input: {0}")
  @ValueSource(booleans = {false, true})
  void skipsIdleTasksThatADeployHasLeftAtDifferentWatermarks(boolean removesInput) {
    var cluster = new ManualCluster(SHARD_COUNT, pipeline -> mergeTopics(pipeline, 0, true));
    cluster.sendTexts(new TaskId(1, 0), List.of("0"));
    cluster.advanceTime(3 * IDLE_TIMEOUT_MS);
    cluster.sendTexts(SOURCE, List.of("100"));
    cluster.advanceTime(IDLE_TIMEOUT_MS * 3 / 4);
    cluster.sendTexts(SOURCE, List.of("110"));
    cluster.advanceTime(IDLE_TIMEOUT_MS * 3 / 4);
    cluster.pausedTasks.add(new TaskId(3, 1));
    cluster.sendTexts(SOURCE, List.of("500"));
    cluster.advanceTime(IDLE_TIMEOUT_MS / 4);
    cluster.deployVersion(pipeline -> mergeTopics(pipeline, 300, !removesInput));
    cluster.advanceTime(IDLE_TIMEOUT_MS / 4);
    cluster.pausedTasks.clear();
    cluster.advanceTime(3 * IDLE_TIMEOUT_MS);

    int resultCount = cluster.getTexts("out").size();
    for (int step = 1; step <= 8; step++) {
      cluster.sendTexts(new TaskId(2, 0), List.of(Integer.toString(1000 * step)));
      cluster.advanceTime(IDLE_TIMEOUT_MS / 2);
    }

    assertThat(cluster.getTexts("out")).hasSizeGreaterThanOrEqualTo(resultCount + 7);
  }

  /** Clicks come in pairs, so that the first stage has many sessions. */
  @ParameterizedTest
  @MethodSource("listFirstWindows")
  void feedsWindowResultsIntoSession(Windows firstWindows) {
    int windowsPerRecord =
        firstWindows instanceof Windows.Sliding(long sizeMs, long slideMs)
            ? (int) (sizeMs / slideMs)
            : 1;
    try (TestDriver driver =
        TestDriver.startStages(
            pipeline ->
                trackTimes(pipeline, "in")
                    .keyBy(_ -> 0L, KeyType.LONG)
                    .window(firstWindows, timeMs -> timeMs)
                    .aggregate("first", _ -> 1L, Long::sum, Codecs.LONG)
                    .filter("between", result -> result.value() > 0)
                    .window(
                        Windows.session(Duration.ofMillis(300)),
                        result -> result.window().startMs())
                    .aggregate("second", WindowResult::value, Long::sum, Codecs.LONG)
                    .sinkTo("out", result -> Format.TEXT.toMessage(result.value().toString())))) {
      for (long timeMs = 1000; timeMs < 1600; timeMs += 40) {
        driver.sendText("in", Long.toString(timeMs));
        driver.sendText("in", Long.toString(timeMs + 10));
      }
      driver.sendText("in", "9000");

      assertThat(driver.takeTexts("out")).containsExactly(Integer.toString(30 * windowsPerRecord));
    }
  }

  static List<Windows> listFirstWindows() {
    return List.of(
        Windows.tumbling(Duration.ofMillis(60)),
        Windows.sliding(Duration.ofMillis(60), Duration.ofMillis(20)),
        Windows.session(Duration.ofMillis(15)));
  }

  /** Runs {@code action} once the burst's partition is idle again, and the task still paused. */
  private static void sendBurstDuringPause(ManualCluster cluster, Runnable action) {
    cluster.pausedTasks.add(new TaskId(1, 1));
    cluster.sendTexts(SOURCE, LongStream.range(100, 140).mapToObj(Long::toString).toList());
    cluster.sendTexts(SOURCE, List.of("900"));
    cluster.advanceTime(3 * IDLE_TIMEOUT_MS);
    action.run();
    cluster.advanceTime(3 * IDLE_TIMEOUT_MS);
    cluster.pausedTasks.clear();
    cluster.advanceTime(3 * IDLE_TIMEOUT_MS);
  }

  private static void mergeTopics(Pipeline pipeline, long disorderMs, boolean hasFirstInput) {
    KeyedStream<Long, Long> first =
        trackTimes(pipeline, "in", disorderMs).keyBy(timeMs -> timeMs, KeyType.LONG);
    KeyedStream<Long, Long> idle =
        trackTimes(pipeline, "idle").keyBy(timeMs -> timeMs, KeyType.LONG);
    KeyedStream<Long, Long> live = trackTimes(pipeline, "live").keyBy(_ -> 0L, KeyType.LONG);
    KeyedStream<Long, Long> merged =
        (hasFirstInput ? idle.union(first) : idle)
            .<Long>process("merge", (timeMs, context) -> context.emit(timeMs), Codecs.LONG)
            .keyBy(_ -> 0L, KeyType.LONG);
    if (!hasFirstInput) {
      first.sinkTo("unmerged", timeMs -> Format.TEXT.toMessage(timeMs.toString()));
    }
    countWindows(merged.union(live));
  }

  private static Stream<Long> trackTimes(Pipeline pipeline, String topic) {
    return trackTimes(pipeline, topic, 0);
  }

  private static Stream<Long> trackTimes(Pipeline pipeline, String topic, long disorderMs) {
    return pipeline
        .readFrom(topic)
        .map("parse-" + topic, message -> Long.valueOf(Format.TEXT.readValue(message)), Codecs.LONG)
        .trackEventTime(
            "time-" + topic,
            timeMs -> timeMs,
            Duration.ofMillis(disorderMs),
            Duration.ofMillis(IDLE_TIMEOUT_MS));
  }

  private static Stream<Long> passTimes(Stream<Long> times) {
    return times
        .startNewChain()
        .keyBy(timeMs -> timeMs, KeyType.LONG)
        .process("pass", (timeMs, context) -> context.emit(timeMs), Codecs.LONG);
  }

  private static void countWindows(KeyedStream<Long, Long> times) {
    var counts =
        times
            .window(Windows.tumbling(Duration.ofMillis(100)), timeMs -> timeMs)
            .sendLateTo(LATE)
            .aggregate("count", _ -> 1, Integer::sum, Codecs.INT);
    counts.sinkTo("out", result -> Format.TEXT.toMessage(result.value().toString()));
    counts.getSideOutput(LATE).sinkTo("late", timeMs -> Format.TEXT.toMessage(timeMs.toString()));
  }
}
