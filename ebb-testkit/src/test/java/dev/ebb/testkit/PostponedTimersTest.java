package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records arrive while a stage's due event-time timers take several blocks. */
class PostponedTimersTest {
  private static final TaskId SOURCE = new TaskId(0, 0);
  private static final int KEY_COUNT = 5;
  private static final long PERIOD_MS = 10;

  /** Emits the time of each timer, and with each record that of the key's last timer. */
  private record Meter(boolean usesEventTime) implements KeyedProcessFunction<Long, Long, Long> {
    static final ValueState.Descriptor<Long> LAST_TIMER =
        new ValueState.Descriptor<>("last", Codecs.LONG, -1L);

    @Override
    public void process(Long timeMs, KeyedContext<Long, Long> context) {
      ValueState<Long> lastTimer = context.getState(LAST_TIMER);
      if (lastTimer.get() < 0) {
        lastTimer.set(0L);
        context.setTimer(timeMs + PERIOD_MS);
      }
      long watermarkMs = usesEventTime ? context.getWatermarkMs() : 0;
      context.emit(REPORTS, timeMs + " after " + lastTimer.get() + " at " + watermarkMs);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, Long> context) {
      if (usesEventTime) {
        context.getState(LAST_TIMER).set(timeMs);
        context.setTimer(timeMs + PERIOD_MS);
        context.emit(timeMs);
      }
    }
  }

  private static final OutputTag<String> REPORTS = new OutputTag<>("reports", Codecs.STRING);

  @Test
  void givesSameResultsAsWithoutPostponement() {
    for (int seed = 0; seed < 8; seed++) {
      ManualCluster expected = runRandomInput(seed, OptionalInt.empty());
      ManualCluster actual = runRandomInput(seed, OptionalInt.of(5 + 17 * seed));

      assertThat(actual.getTexts("reports")).hasSize(60).isEqualTo(expected.getTexts("reports"));
      assertThat(actual.getTexts("counts")).isNotEmpty().isEqualTo(expected.getTexts("counts"));
      assertThat(actual.getTexts(Pipeline.DEAD_LETTER_TOPIC)).isEmpty();
      assertThat(actual.blockSummaries).hasSizeGreaterThan(expected.blockSummaries.size());
      assertThat(actual.getStateEntryCount()).isEqualTo(expected.getStateEntryCount());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesRecordsWhenDeployEndsEndlessTimers(boolean keepsStage) {
    var cluster = new ManualCluster(1, definePipeline("meter", /* usesEventTime= */ true));
    cluster.maxEventTimeCalls = OptionalInt.of(100);
    cluster.sendTexts(SOURCE, List.of("0", "1700000000000"));
    cluster.sendTexts(SOURCE, List.of("1700000000001", "1700000000002"));
    assertThat(cluster.getTexts("reports")).hasSize(2);

    cluster.deployVersion(definePipeline(keepsStage ? "meter" : "other", false));
    cluster.runUntilIdle();

    assertThat(cluster.getTexts("reports").stream().skip(2))
        .isEqualTo(
            keepsStage
                ? List.of("1700000000001 after 0 at 0", "1700000000002 after 0 at 0")
                : List.of());
    assertThat(cluster.getTexts(Pipeline.DEAD_LETTER_TOPIC)).hasSize(keepsStage ? 0 : 2);
  }

  /** With a limit, the task also has cache misses, restarts and replays of logged effects. */
  private static ManualCluster runRandomInput(int seed, OptionalInt maxCallCount) {
    var cluster = new ManualCluster(1, definePipeline("meter", /* usesEventTime= */ true));
    cluster.maxEventTimeCalls = maxCallCount;
    cluster.faults = maxCallCount.isPresent() ? new Random(seed) : null;
    var random = new Random(seed);
    long timeMs = 0;
    for (int block = 0; block < 20; block++) {
      timeMs += 3 + random.nextInt(600);
      long firstMs = timeMs;
      cluster.sendTexts(
          SOURCE, IntStream.range(0, 3).mapToObj(index -> Long.toString(firstMs + index)).toList());
    }
    cluster.runUntilIdle();
    cluster.advanceTime(1000);
    return cluster;
  }

  private static Consumer<Pipeline> definePipeline(String stageName, boolean usesEventTime) {
    return pipeline -> {
      var ticks =
          pipeline
              .readFrom("in")
              .map("parse", message -> Long.valueOf(Format.TEXT.readValue(message)), Codecs.LONG)
              .trackEventTime("time", timeMs -> timeMs, Duration.ZERO, Duration.ofHours(1))
              .keyBy(timeMs -> timeMs % KEY_COUNT, KeyType.LONG)
              .process(stageName, new Meter(usesEventTime), Codecs.LONG);
      ticks.getSideOutput(REPORTS).sinkTo("reports", Format.TEXT::toMessage);
      ticks
          .keyBy(_ -> 0L, KeyType.LONG)
          .window(Windows.tumbling(Duration.ofMillis(100)), timeMs -> timeMs)
          .aggregate("count", _ -> 1, Integer::sum, Codecs.INT)
          .sinkTo("counts", result -> Format.TEXT.toMessage(result.value().toString()));
    };
  }
}
