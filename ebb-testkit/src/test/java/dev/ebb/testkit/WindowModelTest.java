package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sums the event times of sliding windows, which share panes. */
class WindowModelTest {
  private static final TaskId SOURCE = new TaskId(0, 0);
  private static final int KEY_COUNT = 3;
  private static final int DISORDER_MS = 300;
  private static final List<String> STATE_TABLES = List.of("values", "expiring-map/sum/windows");

  static LongStream listSeeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesSumOfEachWindow(long seed) {
    var random = new Random(seed);
    long slideMs = 1 + random.nextInt(20);
    long sizeMs = slideMs * (1 + random.nextInt(6)) + (seed % 4 < 2 ? 0 : random.nextLong(slideMs));
    var cluster = new ManualCluster(1, definePipeline(sizeMs, slideMs, Long::sum));
    cluster.faults = new Random(seed);
    var sums = new TreeMap<String, Long>();
    long latestMs = DISORDER_MS;
    for (int round = 0; round < 20; round++) {
      latestMs += random.nextInt(random.nextInt(5) == 0 ? 1000 : 50);
      List<Long> times =
          random.longs(random.nextInt(100), latestMs - DISORDER_MS + 1, latestMs).boxed().toList();
      for (long timeMs : times) {
        for (long startMs = timeMs / slideMs * slideMs;
            startMs + sizeMs > timeMs;
            startMs -= slideMs) {
          sums.merge(timeMs % KEY_COUNT + "@" + startMs, timeMs, Long::sum);
        }
      }
      cluster.sendTexts(SOURCE, times.stream().map(String::valueOf).toList());
      cluster.runRound();
    }
    closeWindows(cluster);

    var expected = new ArrayList<String>();
    sums.forEach((window, sum) -> expected.add(window + "=" + sum));
    assertThat(cluster.getTexts("sums").stream().sorted())
        .isEqualTo(expected.stream().sorted().toList());
    assertThat(cluster.getTexts(Pipeline.DEAD_LETTER_TOPIC)).isEmpty();
    assertThat(cluster.listUsedTables()).doesNotContainAnyElementsOf(STATE_TABLES);
  }

  @Test
  void continuesAfterFailedWindowsAndReplaysThem() {
    BinaryOperator<Long> failingMerger =
        (_, _) -> {
          throw new ArithmeticException();
        };
    var cluster = new ManualCluster(1, definePipeline(90, 30, failingMerger));
    closeWindows(cluster, "300", "330");
    assertThat(cluster.getTexts("sums")).containsExactly("0@240=300", "0@330=330");
    assertThat(cluster.getTexts(Pipeline.DEAD_LETTER_TOPIC)).hasSize(2);
    assertThat(cluster.listUsedTables()).containsAll(STATE_TABLES);

    cluster.deployVersion(definePipeline(90, 30, Long::sum));
    cluster.replayDeadLetters();

    assertThat(cluster.getTexts("sums"))
        .containsExactly("0@240=300", "0@330=330", "0@270=630", "0@300=630");
    assertThat(cluster.listUsedTables()).doesNotContainAnyElementsOf(STATE_TABLES);
  }

  /** The last time only advances the watermark. */
  private static void closeWindows(ManualCluster cluster, String... earlierTimes) {
    cluster.sendTexts(SOURCE, List.of(earlierTimes));
    for (int round = 0; round < 3; round++) {
      cluster.sendTexts(SOURCE, List.of("100000"));
      cluster.runRound();
    }
  }

  private static Consumer<Pipeline> definePipeline(
      long sizeMs, long slideMs, BinaryOperator<Long> merger) {
    return pipeline ->
        pipeline
            .readFrom("in")
            .map("parse", message -> Long.valueOf(Format.TEXT.readValue(message)), Codecs.LONG)
            .trackEventTime(
                "time", time -> time, Duration.ofMillis(DISORDER_MS), Duration.ofMinutes(1))
            .filter("skip-last", time -> time < 100_000)
            .keyBy(time -> time % KEY_COUNT, KeyType.LONG)
            .window(new Windows.Sliding(sizeMs, slideMs), time -> time)
            .aggregate("sum", time -> time, merger, Codecs.LONG)
            .sinkTo(
                "sums",
                result ->
                    Format.TEXT.toMessage(
                        result.key() + "@" + result.window().startMs() + "=" + result.value()));
  }
}
