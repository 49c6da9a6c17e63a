package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers fire in the order of their times, also if those have passed when they are set. */
class TimerOrderTest {
  private static final TaskId TASK = new TaskId(0, 0);

  /** More than fit a key's row, or one chunk of the queue. */
  private static final List<Long> SHUFFLED_TIMES =
      LongStream.range(0, 199).mapToObj(index -> 1 + index * 77 % 199).toList();

  private static final List<String> SORTED_TIMES = formatRange(1, 199, 1);

  /** Its records are event times. Each firing timer emits its time. */
  private record Scheduler(
      boolean usesEventTime,
      BiConsumer<Long, KeyedContext<Long, Long>> onRecord,
      BiConsumer<Long, KeyedContext<Long, Long>> afterTimer)
      implements KeyedProcessFunction<Long, Long, Long> {
    @Override
    public void process(Long timeMs, KeyedContext<Long, Long> context) {
      onRecord.accept(timeMs, context);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, Long> context) {
      context.emit(timeMs);
      afterTimer.accept(timeMs, context);
    }
  }

  @Test
  void firesEventTimeSuccessorsWithinOneAdvance() {
    try (TestDriver driver = TestDriver.startStages(defineStages(2, createMeter(300)))) {
      List.of("0", "5", "1000").forEach(text -> driver.sendText("in", text));

      assertThat(driver.takeTexts("out")).isEqualTo(formatRange(10, 305, 5));
    }
  }

  @Test
  void continuesLongEventTimeChainInLaterBlocks() {
    var cluster = new ManualCluster(1, defineStages(2, createMeter(1_500_000)));
    cluster.maxEventTimeCalls = OptionalInt.of(100_000);

    cluster.sendTexts(TASK, List.of("0", "5", "2000000"));
    assertThat(cluster.getTexts("out")).hasSizeLessThan(100_000);
    cluster.restartTasks();
    cluster.runUntilIdle();

    assertThat(cluster.getTexts("out")).isEqualTo(formatRange(10, 1_500_005, 5));
  }

  @Test
  void sendsOutputsOfLongEventTimeChainInSeveralBlocks() {
    var cluster = new ManualCluster(1, defineStages(2, createMeter(1_500_000)));

    cluster.sendTexts(TASK, List.of("0", "5", "2000000"));
    assertThat(cluster.getTexts("out")).hasSizeLessThan(250_000); // 8 MiB.
    cluster.restartTasks();
    cluster.runUntilIdle();

    assertThat(cluster.getTexts("out")).isEqualTo(formatRange(10, 1_500_005, 5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesPastTimersOfOneKeyInOrder(boolean usesEventTime) {
    var scheduler =
        new Scheduler(
            usesEventTime,
            (timeMs, context) -> {
              if (timeMs == 0) {
                SHUFFLED_TIMES.forEach(context::setTimer);
              }
            },
            (_, _) -> {});
    try (TestDriver driver = TestDriver.startStages(defineStages(1, scheduler))) {
      driver.sendText("in", "1000");
      driver.sendText("in", "0");
      driver.sendText("in", "1001");
      driver.advanceTime(Duration.ofMillis(1));

      assertThat(driver.takeTexts("out")).isEqualTo(SORTED_TIMES);
    }
  }

  @Test
  void firesPastTimersOfManyKeysInOrder() {
    var scheduler =
        new Scheduler(false, (timeMs, context) -> context.setTimer(timeMs), (_, _) -> {});
    var cluster = new ManualCluster(1, defineStages(1000, scheduler));

    cluster.sendTexts(TASK, SHUFFLED_TIMES.stream().map(String::valueOf).toList());
    cluster.advanceTime(1);

    assertThat(cluster.getTexts("out")).isEqualTo(SORTED_TIMES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesEarlierTimersThatTimerSetsInOrder(boolean usesEventTime) {
    var scheduler =
        new Scheduler(
            usesEventTime,
            (timeMs, context) -> {
              if (timeMs == 1000) {
                context.setTimer(500);
              }
            },
            (timeMs, context) -> {
              if (timeMs == 500) {
                SHUFFLED_TIMES.forEach(context::setTimer);
              }
            });
    try (TestDriver driver = TestDriver.startStages(defineStages(1, scheduler))) {
      driver.sendText("in", "1000");
      driver.advanceTime(Duration.ofMillis(5));
      driver.sendText("in", "1001");

      assertThat(driver.takeTexts("out"))
          .startsWith("500")
          .endsWith(SORTED_TIMES.toArray(String[]::new))
          .hasSize(200);
    }
  }

  @Test
  void firesTimerThatSetsItselfOncePerBlock() {
    BiConsumer<Long, KeyedContext<Long, Long>> setTimer =
        (timeMs, context) -> context.setTimer(timeMs);
    var cluster = new ManualCluster(1, defineStages(1, new Scheduler(false, setTimer, setTimer)));

    cluster.sendTexts(TASK, List.of("7"));
    cluster.advanceTime(200);

    assertThat(cluster.getTexts("out")).containsExactly("7", "7", "7");
  }

  /** Each record before 10 starts a timer with a period of 10, which ends after {@code endMs}. */
  private static Scheduler createMeter(long endMs) {
    return new Scheduler(
        true,
        (timeMs, context) -> {
          if (timeMs < 10) {
            context.setTimer(timeMs + 10);
          }
        },
        (timeMs, context) -> {
          if (timeMs < endMs) {
            context.setTimer(timeMs + 10);
          }
        });
  }

  private static Consumer<Pipeline> defineStages(int keyCount, Scheduler scheduler) {
    return pipeline ->
        pipeline
            .readFrom("in")
            .map("parse", message -> Long.valueOf(Format.TEXT.readValue(message)), Codecs.LONG)
            .trackEventTime("time", timeMs -> timeMs, Duration.ZERO, Duration.ofHours(1))
            .keyBy(timeMs -> timeMs % keyCount, KeyType.LONG)
            .process("schedule", scheduler, Codecs.LONG)
            .sinkTo("out", timeMs -> Format.TEXT.toMessage(timeMs.toString()));
  }

  private static List<String> formatRange(long first, long last, long step) {
    return LongStream.iterate(first, value -> value <= last, value -> value + step)
        .mapToObj(Long::toString)
        .toList();
  }
}
