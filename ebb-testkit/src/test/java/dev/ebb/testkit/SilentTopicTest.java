package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Pipeline;
import dev.ebb.api.WindowUpdate;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A current topic falls silent while another stays live. Its stages emit early only what a later
 * stage would lose otherwise. The expected results are those of a run in which no topic turns idle.
 */
class SilentTopicTest {
  private static final int SHARD_COUNT = 2;
  private static final long STEP_MS = 300;
  private static final long LONG_WINDOW_MS = 20_000;
  private static final long RUN_DURATION_MS = 24_000;
  private static final long DELAYED_RECORD_GAP_MS = 4500;
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  /** Stages on the silent topic. Records are event times, and each stage also has a sink. */
  enum FirstStages {
    TUMBLING(times -> countWindows("first", times, createWindows(2000, 2000))),
    SLIDING(times -> countWindows("first", times, createWindows(2000, 500))),
    SESSIONS(times -> countSessions(times.filter("bursts", time -> time % 2000 < 1000))),
    TWO_WINDOWS(
        times ->
            countWindows(
                "second",
                countWindows("first", times, createWindows(1000, 1000)).startNewChain(),
                createWindows(2000, 2000))),
    INNER_JOIN(SilentTopicTest::joinWithItself),
    LEFT_JOIN(
        times ->
            addSink(
                "left",
                times
                    .intervalJoin(times.filter("none", _ -> false), time -> time, time -> time)
                    .between(Duration.ZERO, Duration.ofSeconds(1))
                    .leftJoin("left", (time, _) -> time, Codecs.LONG)));

    @SuppressWarnings("ImmutableEnumChecker")
    final UnaryOperator<KeyedStream<Long, Long>> definition;

    FirstStages(UnaryOperator<KeyedStream<Long, Long>> definition) {
      this.definition = definition;
    }
  }

  /** Gets the silent and the live topic. */
  private interface Stages
      extends BiFunction<KeyedStream<Long, Long>, KeyedStream<Long, Long>, KeyedStream<?, ?>> {}

  /**
   * An interval without current records.
   *
   * @param delayedOffsetsMs the event times of single records that arrive after it, each followed
   *     by another {@code DELAYED_RECORD_GAP_MS} of silence
   */
  private record Silence(
      long startOffsetMs, long durationMs, boolean hasBacklog, List<Long> delayedOffsetsMs) {
    Silence(long startOffsetMs, long durationMs, boolean hasBacklog) {
      this(startOffsetMs, durationMs, hasBacklog, List.of());
    }
  }

  @ParameterizedTest
  @EnumSource
  void keepsBacklogWithinOneWindowOfTheUnion(FirstStages first) {
    Stages stages = uniteInWindows(first, createWindows(LONG_WINDOW_MS, LONG_WINDOW_MS));
    var silence = new Silence(4500, 9000, /* hasBacklog= */ true);

    assertSameResults(stages, silence, new Random(1));
  }

  @ParameterizedTest
  @EnumSource
  void emitsBeforeAWindowOfTheUnionCloses(FirstStages first) {
    var random = new Random(first.name().hashCode());
    for (Windows union : List.of(createWindows(4000, 4000), createWindows(7000, 4000))) {
      for (int run = 0; run < 2; run++) {
        var silence =
            new Silence(
                random.nextLong(3000, 7000), random.nextLong(1500, 9000), /* hasBacklog= */ false);

        assertSameResults(uniteInWindows(first, union), silence, run % 2 == 0 ? null : random);
      }
    }
  }

  /** The delayed record has the time of the last current one, and the union's window ends later. */
  @ParameterizedTest
  @EnumSource
  void emitsWaitingResultsAfterADelayedRecord(FirstStages first) {
    Stages stages = uniteInWindows(first, createWindows(LONG_WINDOW_MS, LONG_WINDOW_MS));
    var silence = new Silence(4500, 12_600, /* hasBacklog= */ false, List.of(4200L));

    assertSameResults(stages, silence, /* faults= */ null);
    assertSameResults(stages, silence, new Random(1));
  }

  /** The live topic has passed the window of both delayed records during the silence. */
  @Test
  void keepsNewWindowOpenForATopicThatResumesWithADelay() {
    Stages stages = uniteInWindows(FirstStages.TUMBLING, createWindows(4000, 4000));
    var silence = new Silence(4500, 9000, /* hasBacklog= */ false, List.of(8100L, 8400L));

    ManualCluster expected = runStages(stages, silence, LONG_TIMEOUT, /* faults= */ null);
    ManualCluster actual = runStages(stages, silence, SHORT_TIMEOUT, /* faults= */ null);

    assertThat(actual.getTexts("first-results"))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(expected.getTexts("first-results"));
  }

  /** The sessions enter the union's window after its end, and within its lateness. */
  @Test
  void emitsBeforeTheLatenessOfTheUnionEnds() {
    Stages stages =
        (silent, live) ->
            addSink(
                "union",
                countWindows("first", silent, Windows.session(Duration.ofMillis(2000)))
                    .union(live)
                    .window(createWindows(10_000, 10_000), time -> time)
                    .allowLateness(Duration.ofSeconds(4))
                    .aggregate("union", _ -> 1L, Long::sum, Codecs.LONG)
                    .filter("late", update -> update.timing() == WindowUpdate.Timing.LATE)
                    .map("start", update -> update.window().startMs(), Codecs.LONG));

    assertSameResults(
        stages, new Silence(10_500, 6000, /* hasBacklog= */ false), /* faults= */ null);
  }

  /** The timers of an inner join only delete records, so no later stage needs them. */
  @Test
  void pairsBacklogInAnInnerJoinWhoseResultsAreJoinedWithLiveTopic() {
    assertSameResults(
        (silent, live) -> joinVersions(live, joinWithItself(silent)),
        new Silence(4500, 9000, /* hasBacklog= */ true),
        /* faults= */ null);
  }

  private static void assertSameResults(Stages stages, Silence silence, @Nullable Random faults) {
    ManualCluster expected = runStages(stages, silence, LONG_TIMEOUT, /* faults= */ null);
    ManualCluster actual = runStages(stages, silence, SHORT_TIMEOUT, faults);

    assertThat(listResults(expected)).isNotEmpty();
    assertThat(expected.getTexts(Pipeline.DEAD_LETTER_TOPIC)).isEmpty();
    assertThat(actual.getTexts(Pipeline.DEAD_LETTER_TOPIC)).as("%s", silence).isEmpty();
    assertThat(listResults(actual)).as("%s", silence).isEqualTo(listResults(expected));
  }

  private static List<String> listResults(ManualCluster cluster) {
    return cluster.getTextsByTopic().entrySet().stream()
        .filter(topic -> topic.getKey().endsWith("-results"))
        .flatMap(topic -> topic.getValue().stream())
        .sorted()
        .toList();
  }

  private static ManualCluster runStages(
      Stages stages, Silence silence, Duration idleTimeout, @Nullable Random faults) {
    var cluster =
        new ManualCluster(
            SHARD_COUNT,
            pipeline ->
                stages
                    .apply(
                        trackTimes(pipeline, "silent", idleTimeout),
                        trackTimes(pipeline, "live", idleTimeout))
                    .sinkTo("unchecked", _ -> Format.TEXT.toMessage("")));
    cluster.faults = faults;
    sendCurrentTimes(cluster, silence.startOffsetMs, 0, 1);
    long silenceStartMs = cluster.timeMs;
    sendCurrentTimes(cluster, silence.durationMs, 1);
    for (long timeMs = silenceStartMs;
        silence.hasBacklog && timeMs < cluster.timeMs;
        timeMs += STEP_MS) {
      sendTime(cluster, 0, timeMs);
      cluster.runUntilIdle();
    }
    for (long offsetMs : silence.delayedOffsetsMs) {
      cluster.sendTexts(
          new TaskId(0, 0), List.of(Long.toString(ManualCluster.START_MS + offsetMs)));
      sendCurrentTimes(cluster, DELAYED_RECORD_GAP_MS, 1);
    }
    sendCurrentTimes(cluster, ManualCluster.START_MS + RUN_DURATION_MS - cluster.timeMs, 0, 1);
    return cluster;
  }

  private static void sendCurrentTimes(ManualCluster cluster, long durationMs, int... chains) {
    for (long endMs = cluster.timeMs + durationMs; cluster.timeMs < endMs; ) {
      for (int chain : chains) {
        sendTime(cluster, chain, cluster.timeMs);
      }
      cluster.advanceTime(STEP_MS);
    }
  }

  private static void sendTime(ManualCluster cluster, int chain, long timeMs) {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      cluster.sendTexts(new TaskId(chain, shard), List.of(Long.toString(timeMs + shard)));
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

  private static Stages uniteInWindows(FirstStages first, Windows windows) {
    return (silent, live) ->
        countWindows("union", first.definition.apply(silent).union(live), windows);
  }

  private static Windows createWindows(long sizeMs, long slideMs) {
    return Windows.sliding(Duration.ofMillis(sizeMs), Duration.ofMillis(slideMs));
  }

  private static KeyedStream<Long, Long> countSessions(KeyedStream<Long, Long> times) {
    return countWindows("first", times, Windows.session(Duration.ofMillis(2 * STEP_MS)));
  }

  /** Writes the counts to a checked topic, and returns the windows' starts. */
  private static KeyedStream<Long, Long> countWindows(
      String name, KeyedStream<Long, Long> times, Windows windows) {
    return addSink(
            name,
            times.window(windows, time -> time).aggregate(name, _ -> 1L, Long::sum, Codecs.LONG))
        .map(name + "-start", count -> count.window().startMs(), Codecs.LONG);
  }

  private static KeyedStream<Long, Long> joinWithItself(KeyedStream<Long, Long> times) {
    return addSink(
        "inner",
        times
            .intervalJoin(times.filter("all", _ -> true), time -> time, time -> time)
            .between(Duration.ZERO, Duration.ofSeconds(1))
            .innerJoin("inner", (left, _) -> left, Codecs.LONG));
  }

  private static KeyedStream<Long, Long> joinVersions(
      KeyedStream<Long, Long> times, KeyedStream<Long, Long> versions) {
    return times
        .temporalJoin(versions, time -> time, time -> time)
        .leftJoin("versions", (time, _) -> time, Codecs.LONG);
  }

  private static <T> KeyedStream<Long, T> addSink(String name, KeyedStream<Long, T> results) {
    results.sinkTo(name + "-results", result -> Format.TEXT.toMessage(name + " " + result));
    return results;
  }
}
