package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Pipeline;
import dev.ebb.api.WindowResult;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No watermark passes an output that an earlier stage still holds, and no idle topic holds one. */
class StageSequenceTest {
  private static final int SHARD_COUNT = 2;
  private static final long STEP_MS = 300;
  private static final long WINDOW_MS = 4000;
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  /** Stages on two topics, whose records are their event times. */
  enum Shape {
    EVENTS_WITH_OWN_WINDOW(
        (first, _) -> joinVersions(first, countWindows("total", first, WINDOW_MS))),
    EVENTS_WITH_OTHER_WINDOW(
        (first, second) -> joinVersions(second, countWindows("total", first, WINDOW_MS))),
    SHORT_WITH_LONG_WINDOW(
        (first, _) ->
            joinIntervals(
                countWindows("part", first, 1000), countWindows("total", first, WINDOW_MS))),
    WINDOWS_OF_TWO_TOPICS(
        (first, second) ->
            joinIntervals(
                countWindows("part", second, WINDOW_MS), countWindows("total", first, WINDOW_MS))),
    TIMERS_BEFORE_UNION(
        (first, second) -> countUnion(first.process("sort", new Sorter(), Codecs.LONG), second)),
    TEMPORAL_JOIN_BEFORE_UNION(
        (first, second) ->
            countUnion(
                first
                    .temporalJoin(first.filter("all", _ -> true), time -> time, time -> time)
                    .leftJoin("versions", (time, _) -> time, Codecs.LONG),
                second)),
    LEFT_JOIN_BEFORE_UNION(
        (first, second) ->
            countUnion(
                first
                    .intervalJoin(first.filter("none", _ -> false), time -> time, time -> time)
                    .between(Duration.ZERO, Duration.ofSeconds(2))
                    .leftJoin("pairs", (time, _) -> time, Codecs.LONG),
                second)),
    TWO_WINDOWS_BEFORE_UNION(
        (first, second) ->
            countUnion(
                selectStarts(
                    "total-start",
                    countWindows(
                        "total",
                        selectStarts("part-start", countWindows("part", first, 1000)),
                        WINDOW_MS)),
                second));

    @SuppressWarnings("ImmutableEnumChecker")
    final BiFunction<KeyedStream<Long, Long>, KeyedStream<Long, Long>, KeyedStream<Long, String>>
        definition;

    Shape(
        BiFunction<KeyedStream<Long, Long>, KeyedStream<Long, Long>, KeyedStream<Long, String>>
            definition) {
      this.definition = definition;
    }
  }

  /** Emits each time when the watermark has passed it. */
  private static final class Sorter implements KeyedProcessFunction<Long, Long, Long> {
    @Override
    public boolean usesEventTime() {
      return true;
    }

    @Override
    public void process(Long timeMs, KeyedContext<Long, Long> context) {
      context.setTimer(timeMs + 1);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, Long> context) {
      context.emit(timeMs - 1);
    }
  }

  /** With the long timeout, no partition turns idle. */
  @ParameterizedTest
  @EnumSource
  void givesSameResultsWhetherOrNotPausedTopicsTurnIdle(Shape shape) {
    for (int seed = 0; seed < 4; seed++) {
      List<String> expected = runWithPauses(shape, LONG_TIMEOUT, seed);

      assertThat(expected).isNotEmpty().doesNotContain("dead letter");
      assertThat(runWithPauses(shape, SHORT_TIMEOUT, seed)).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = ".*(OWN|LONG)_WINDOW")
  void keepsEmittingWhileOneTopicStaysIdle(Shape shape) {
    ManualCluster cluster = createCluster(shape, SHORT_TIMEOUT);
    sendCurrentTimes(cluster, 1000, 0, 1);
    sendCurrentTimes(cluster, 3 * WINDOW_MS, 1);
    int resultCount = cluster.getTexts("out").size();

    sendCurrentTimes(cluster, 2 * WINDOW_MS, 1);

    assertThat(cluster.getTexts("out")).hasSizeGreaterThan(resultCount);
    assertThat(cluster.getTexts(Pipeline.DEAD_LETTER_TOPIC)).isEmpty();
  }

  /** The second partition of the first topic has no records. */
  @Test
  void waitsForOtherPartitionsOnlyByTheTimeoutOfTheirTopic() {
    var cluster =
        new ManualCluster(
            SHARD_COUNT,
            pipeline -> {
              KeyedStream<Long, Long> first = trackTimes(pipeline, "first", SHORT_TIMEOUT);
              KeyedStream<Long, Long> second = trackTimes(pipeline, "second", LONG_TIMEOUT);
              countWindows("count", first, 1000).sinkTo("out", _ -> Format.TEXT.toMessage(""));
              countWindows("other", second, 1000)
                  .sinkTo("other-out", _ -> Format.TEXT.toMessage(""));
            });
    cluster.advanceTime(STEP_MS);

    for (int step = 0; step < 20; step++) {
      cluster.sendTexts(new TaskId(0, 0), List.of(Long.toString(cluster.timeMs)));
      cluster.advanceTime(STEP_MS);
    }

    assertThat(cluster.getTexts("out")).isNotEmpty();
  }

  @Test
  void waitsForRarelyWrittenInputOfJoinOnlyByItsOwnTimeout() {
    var cluster =
        new ManualCluster(
            SHARD_COUNT,
            pipeline ->
                trackTimes(pipeline, "first", LONG_TIMEOUT)
                    .temporalJoin(
                        trackTimes(pipeline, "second", SHORT_TIMEOUT), time -> time, time -> time)
                    .leftJoin("join", (time, _) -> time.toString(), Codecs.STRING)
                    .sinkTo("out", Format.TEXT::toMessage));
    sendCurrentTimes(cluster, STEP_MS, 0, 1);
    cluster.timeMs += LONG_TIMEOUT.toMillis() - 2 * STEP_MS;
    sendCurrentTimes(cluster, 3000, 0);

    cluster.sendTexts(new TaskId(1, 0), List.of(Long.toString(cluster.timeMs)));
    sendCurrentTimes(cluster, 3000, 0);
    String text = Long.toString(cluster.timeMs);
    sendCurrentTimes(cluster, 3000, 0);

    assertThat(cluster.getTexts("out")).contains(text);
  }

  /** The uploads end within windows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsPeriodicUploadsWhoseResultsAreJoinedWithLiveTopic(boolean hasSecondWindow) {
    ManualCluster cluster = createJoinedCounts(hasSecondWindow);
    long firstMs = cluster.timeMs;
    for (int upload = 0; upload < 6; upload++) {
      cluster.restartTasks();
      uploadAfterPause(cluster, 19 * STEP_MS);
    }
    long endMs = cluster.timeMs;

    assertThat(sumCountsUntil(cluster, endMs)).isEqualTo(SHARD_COUNT * (endMs - firstMs) / STEP_MS);
  }

  /** Only the window that was open during the pause has closed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsBacklogOfCurrentTopicBeyondItsOpenWindow(boolean hasSecondWindow) {
    ManualCluster cluster = createJoinedCounts(hasSecondWindow);
    long firstMs = cluster.timeMs;
    sendCurrentTimes(
        cluster, 3 * WINDOW_MS - Math.floorMod(firstMs, WINDOW_MS) - STEP_MS + 1, 0, 1);
    uploadAfterPause(cluster, 50 * STEP_MS);
    long endMs = cluster.timeMs;

    assertThat(sumCountsUntil(cluster, endMs))
        .isGreaterThanOrEqualTo(SHARD_COUNT * ((endMs - firstMs) / STEP_MS - 1));
  }

  @Test
  @ExpectedToFail(
      value = "A current topic that falls silent looks as if it had paused, so its window closes",
      withExceptions = AssertionError.class)
  void countsBacklogOfCurrentTopicWithinItsOpenWindow() {
    ManualCluster cluster = createJoinedCounts(/* hasSecondWindow= */ true);
    long firstMs = cluster.timeMs;
    sendCurrentTimes(cluster, 2 * WINDOW_MS - Math.floorMod(firstMs, WINDOW_MS) + STEP_MS, 0, 1);
    uploadAfterPause(cluster, 50 * STEP_MS);
    long endMs = cluster.timeMs;

    assertThat(sumCountsUntil(cluster, endMs)).isEqualTo(SHARD_COUNT * (endMs - firstMs) / STEP_MS);
  }

  @Test
  void keepsJoiningLiveTopicBetweenPeriodicUploads() {
    ManualCluster cluster = createJoinedCounts(/* hasSecondWindow= */ true);
    uploadAfterPause(cluster, 19 * STEP_MS);

    sendCurrentTimes(cluster, 4 * WINDOW_MS, 1);

    long lastJoinedMs = Long.parseLong(cluster.getTexts("out").getLast().split(" ", 2)[0]);
    assertThat(cluster.timeMs - lastJoinedMs).isLessThan(2 * WINDOW_MS);
  }

  @Test
  void keepsJoiningLaggingTopicWhenTheOtherTurnsIdle() {
    assertThat(measureJoinLagMs()).isLessThan(2 * WINDOW_MS);
  }

  @ParameterizedTest
  @MethodSource("listFirstWindows")
  void feedsResultsIntoSlidingWindowsThatAreNoShorter(Windows first) {
    for (long sizeMs : new long[] {1200, 1500, 2400}) {
      for (long slideMs : new long[] {200, 500, 600}) {
        var next = new Windows.Sliding(sizeMs, slideMs);
        assertThat(countLateResults(first, next)).as("%s", next).isZero();
      }
    }
  }

  static List<Windows> listFirstWindows() {
    return List.of(
        new Windows.Sliding(600, 600),
        new Windows.Sliding(1200, 1200),
        new Windows.Sliding(900, 300),
        new Windows.Sessions(250));
  }

  /** The first topic's counts go to a topic, and are the versions of a join with the second. */
  private static ManualCluster createJoinedCounts(boolean hasSecondWindow) {
    return new ManualCluster(
        SHARD_COUNT,
        pipeline -> {
          KeyedStream<Long, Long> uploads = trackTimes(pipeline, "first", SHORT_TIMEOUT);
          KeyedStream<Long, Long> live = trackTimes(pipeline, "second", SHORT_TIMEOUT);
          var counts = countWindows("count", uploads, 1000);
          if (hasSecondWindow) {
            counts =
                counts
                    .startNewChain()
                    .window(
                        Windows.tumbling(Duration.ofMillis(WINDOW_MS)),
                        count -> count.window().startMs())
                    .aggregate("total", WindowResult::value, Long::sum, Codecs.LONG);
          }
          counts.sinkTo("counts", count -> Format.TEXT.toMessage(count.value().toString()));
          joinVersions(live, counts).sinkTo("out", Format.TEXT::toMessage);
        });
  }

  /** The first topic is silent for {@code durationMs}, and then sends the times of that period. */
  private static void uploadAfterPause(ManualCluster cluster, long durationMs) {
    long startMs = cluster.timeMs;
    sendCurrentTimes(cluster, durationMs, 1);
    for (long timeMs = startMs; timeMs < cluster.timeMs; timeMs += STEP_MS) {
      sendToAllPartitions(cluster, 0, timeMs);
      cluster.runUntilIdle();
    }
  }

  /** Closes the windows of the first topic up to {@code endMs}, and returns their total. */
  private static long sumCountsUntil(ManualCluster cluster, long endMs) {
    cluster.timeMs = endMs + 2 * WINDOW_MS;
    sendToAllPartitions(cluster, 0, cluster.timeMs);
    cluster.advanceTime(3 * SHORT_TIMEOUT.toMillis());
    return cluster.getTexts("counts").stream().mapToLong(Long::parseLong).sum();
  }

  /**
   * Returns the age of the last joined record, 15 s after the topic of the versions has stopped.
   * The other topic stays active, lags by {@code WINDOW_MS}, and has an idle timeout of 30 s.
   */
  private static long measureJoinLagMs() {
    var cluster =
        new ManualCluster(
            SHARD_COUNT,
            pipeline -> {
              KeyedStream<Long, Long> rates = trackTimes(pipeline, "first", SHORT_TIMEOUT);
              trackTimes(pipeline, "second", Duration.ofSeconds(30))
                  .temporalJoin(
                      countWindows("count", rates, 1000),
                      time -> time,
                      count -> count.window().startMs())
                  .leftJoin("join", (time, _) -> time.toString(), Codecs.STRING)
                  .sinkTo("out", Format.TEXT::toMessage);
            });
    long stopMs = cluster.timeMs + 35_000; // The hold at the start has ended by then.
    while (cluster.timeMs < stopMs + 15_000) {
      if (cluster.timeMs < stopMs) {
        sendToAllPartitions(cluster, 0, cluster.timeMs);
      }
      sendToAllPartitions(cluster, 1, cluster.timeMs - WINDOW_MS);
      cluster.advanceTime(STEP_MS);
    }
    return cluster.timeMs - Long.parseLong(cluster.getTexts("out").getLast());
  }

  private static void sendToAllPartitions(ManualCluster cluster, int chain, long timeMs) {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      cluster.sendTexts(new TaskId(chain, shard), List.of(Long.toString(timeMs)));
    }
  }

  private static int countLateResults(Windows first, Windows next) {
    var cluster =
        new ManualCluster(
            1,
            pipeline ->
                trackTimes(pipeline, "first", SHORT_TIMEOUT)
                    .window(first, time -> time)
                    .aggregate("part", _ -> 1L, Long::sum, Codecs.LONG)
                    .window(next, part -> part.window().startMs())
                    .aggregate("total", WindowResult::value, Long::sum, Codecs.LONG)
                    .sinkTo("out", _ -> Format.TEXT.toMessage("")));
    // Each session has four records, and lasts 550 ms.
    for (long timeMs = 10_000; timeMs < 20_000; timeMs += timeMs % 700 == 500 ? 400 : 100) {
      cluster.sendTexts(new TaskId(0, 0), List.of(Long.toString(timeMs)));
      cluster.runUntilIdle();
    }
    return cluster.getTexts(Pipeline.DEAD_LETTER_TOPIC).size();
  }

  /** Returns the sorted outputs of two ordered, current topics that pause, alone and together. */
  private static List<String> runWithPauses(Shape shape, Duration idleTimeout, long seed) {
    ManualCluster cluster = createCluster(shape, idleTimeout);
    cluster.faults = seed % 2 == 0 ? null : new Random(seed);
    var random = new Random(seed);
    for (int phase = 0; phase < 5; phase++) {
      sendCurrentTimes(cluster, random.nextLong(STEP_MS, WINDOW_MS), 0, 1);
      int choice = random.nextInt(4);
      sendCurrentTimes(
          cluster,
          random.nextLong(STEP_MS, 2 * WINDOW_MS),
          choice == 3 ? new int[0] : new int[] {Math.min(choice, 1)});
    }
    sendCurrentTimes(cluster, 3 * WINDOW_MS, 0, 1);
    List<String> outputs = cluster.getTexts("out");
    cluster.getTexts(Pipeline.DEAD_LETTER_TOPIC).forEach(_ -> outputs.add("dead letter"));
    return outputs.stream().sorted().toList();
  }

  private static ManualCluster createCluster(Shape shape, Duration idleTimeout) {
    return new ManualCluster(
        SHARD_COUNT,
        pipeline -> {
          KeyedStream<Long, Long> first = trackTimes(pipeline, "first", idleTimeout);
          KeyedStream<Long, Long> second = trackTimes(pipeline, "second", idleTimeout);
          KeyedStream<Long, Long> passed = second.filter("pass", _ -> true);
          passed.sinkTo("copies", time -> Format.TEXT.toMessage(time.toString()));
          shape
              .definition
              .apply(first.filter("first-pass", _ -> true), passed)
              .sinkTo("out", Format.TEXT::toMessage);
        });
  }

  private static void sendCurrentTimes(ManualCluster cluster, long durationMs, int... chains) {
    for (long endMs = cluster.timeMs + durationMs; cluster.timeMs < endMs; ) {
      for (int chain : chains) {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
          cluster.sendTexts(
              new TaskId(chain, shard), List.of(Long.toString(cluster.timeMs + shard)));
        }
      }
      cluster.advanceTime(STEP_MS);
    }
  }

  private static KeyedStream<Long, Long> trackTimes(
      Pipeline pipeline, String topic, Duration idleTimeout) {
    return pipeline
        .readFrom(topic)
        .map("parse-" + topic, message -> Long.valueOf(Format.TEXT.readValue(message)), Codecs.LONG)
        .trackEventTime("time-" + topic, time -> time, Duration.ofMillis(10), idleTimeout)
        .keyBy(time -> time % 2, KeyType.LONG);
  }

  private static KeyedStream<Long, WindowResult<Long, Long>> countWindows(
      String name, KeyedStream<Long, Long> times, long sizeMs) {
    return times
        .window(Windows.tumbling(Duration.ofMillis(sizeMs)), time -> time)
        .aggregate(name, _ -> 1L, Long::sum, Codecs.LONG);
  }

  private static KeyedStream<Long, Long> selectStarts(
      String name, KeyedStream<Long, WindowResult<Long, Long>> results) {
    return results.map(name, result -> result.window().startMs(), Codecs.LONG);
  }

  private static KeyedStream<Long, String> countUnion(
      KeyedStream<Long, Long> delayed, KeyedStream<Long, Long> other) {
    return countWindows("union", delayed.union(other), 1000)
        .map("format", Object::toString, Codecs.STRING);
  }

  private static KeyedStream<Long, String> joinVersions(
      KeyedStream<Long, Long> times, KeyedStream<Long, WindowResult<Long, Long>> totals) {
    return times
        .temporalJoin(totals, time -> time, total -> total.window().startMs())
        .leftJoin("join", (time, total) -> time + " " + total, Codecs.STRING);
  }

  private static KeyedStream<Long, String> joinIntervals(
      KeyedStream<Long, WindowResult<Long, Long>> parts,
      KeyedStream<Long, WindowResult<Long, Long>> totals) {
    return parts
        .intervalJoin(totals, part -> part.window().startMs(), total -> total.window().startMs())
        .between(Duration.ofMillis(1 - WINDOW_MS), Duration.ZERO)
        .leftJoin("join", (part, total) -> part + " " + total, Codecs.STRING);
  }
}
