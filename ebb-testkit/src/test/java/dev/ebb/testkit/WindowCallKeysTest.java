package dev.ebb.testkit;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.WindowedStream;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two runs stand for a cluster and its restored copy, whose event-time stages get the same records
 * otherwise.
 */
class WindowCallKeysTest {
  private static final TaskId SOURCE = new TaskId(0, 0);
  private static final TaskId WINDOWS = new TaskId(1, 0);

  @ParameterizedTest
  @CsvSource({
    "10, 10, false, 1",
    "10, 5, false, 3",
    "4, 0, false, 1",
    "10, 10, true, 1",
    "10, 5, true, 3",
    "4, 0, true, 1"
  })
  void keysDoNotDependOnTheOrderOfAWindowsRecords(
      long sizeMs, long slideMs, boolean isUpdating, int windowCount) {
    Windows windows =
        slideMs == 0 ? new Windows.Sessions(sizeMs) : new Windows.Sliding(sizeMs, slideMs);
    Function<KeyedStream<Integer, Long>, Stream<?>> stage =
        times -> {
          WindowedStream<Integer, Long> windowed = times.window(windows, timeMs -> timeMs);
          return isUpdating
              ? windowed
                  .allowLateness(ofMillis(5))
                  .aggregate("count", _ -> 1L, Long::sum, Codecs.LONG)
              : windowed.aggregate("count", _ -> 1L, Long::sum, Codecs.LONG);
        };
    List<String> expected = listCallsAfterShuffle(stage, 0);

    assertThat(expected).hasSize(windowCount).doesNotHaveDuplicates();
    for (int seed = 1; seed < 8; seed++) {
      assertThat(listCallsAfterShuffle(stage, seed)).isEqualTo(expected);
    }
  }

  @Test
  void keysDoNotDependOnAWaitForOverdueTimers() {
    List<String> expected = listCallsBehindTimers(OptionalInt.empty());

    assertThat(expected).hasSize(52);
    assertThat(listCallsBehindTimers(OptionalInt.of(2))).isEqualTo(expected);
  }

  private static List<String> listCallsAfterShuffle(
      Function<KeyedStream<Integer, Long>, Stream<?>> stage, int seed) {
    var cluster = new ManualCluster(1, pipeline -> definePipeline(pipeline, stage));
    cluster.pausedTasks.add(WINDOWS);
    cluster.sendTexts(SOURCE, List.of("21", "29", "24", "27"));
    assertThat(cluster.getInbox(WINDOWS)).hasSize(4);
    Collections.shuffle(cluster.getInbox(WINDOWS), new Random(seed));
    cluster.pausedTasks.clear();
    cluster.sendTexts(SOURCE, List.of("1000"));
    cluster.runUntilIdle();
    return cluster.getTexts("out");
  }

  private static List<String> listCallsBehindTimers(OptionalInt maxCallCount) {
    var cluster =
        new ManualCluster(
            1,
            pipeline ->
                definePipeline(
                    pipeline,
                    times ->
                        times
                            .window(new Windows.Sliding(500, 10), timeMs -> timeMs)
                            .aggregate("count", _ -> 1L, Long::sum, Codecs.LONG)
                            .filter(
                                "sample",
                                result ->
                                    result.window().endMs() <= 500
                                        || result.window().endMs() % 200 == 0)));
    cluster.maxEventTimeCalls = maxCallCount;
    for (String timeMs : List.of("5", "1005", "1015", "1025", "5000")) {
      cluster.sendTexts(SOURCE, List.of(timeMs));
    }
    cluster.runUntilIdle();
    return cluster.getTexts("out");
  }

  private static void definePipeline(
      Pipeline pipeline, Function<KeyedStream<Integer, Long>, Stream<?>> stage) {
    KeyedStream<Integer, Long> times =
        pipeline
            .readFrom("in")
            .map("parse", message -> Long.parseLong(Format.TEXT.readValue(message)), Codecs.LONG)
            .trackEventTime("time", timeMs -> timeMs, ofMillis(100), Duration.ofHours(1))
            .startNewChain()
            .keyBy(_ -> 0, KeyType.INT);
    stage
        .apply(times)
        .map("format", Object::toString, Codecs.STRING)
        .keyBy(_ -> 0L, KeyType.LONG)
        .mapAsync(
            "call",
            (text, idempotencyKey) ->
                CompletableFuture.completedFuture(text + " " + idempotencyKey),
            Duration.ofHours(1),
            100,
            Codecs.STRING)
        .sinkTo("out", Format.TEXT::toMessage);
  }
}
