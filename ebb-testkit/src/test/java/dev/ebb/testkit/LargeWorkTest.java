package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Context;
import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.WindowResult;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work with 40 MB of outputs completes, and no block or batch holds more than a part of them. */
class LargeWorkTest {
  private static final TaskId SOURCE = new TaskId(0, 0);
  private static final int RECORD_COUNT = 4000;
  private static final String PADDING = " ".repeat(10_000);
  private static final long MAX_BLOCK_BYTES = 9 << 20;
  private static final List<String> NUMBERS =
      IntStream.range(0, RECORD_COUNT).mapToObj(Integer::toString).toList();

  /** A key's timer is due that many milliseconds after its record. */
  private record Reminder(boolean isFailing) implements KeyedProcessFunction<Long, Long, String> {
    @Override
    public void process(Long number, KeyedContext<Long, String> context) {
      if (number < 0) {
        context.emit("record");
      } else {
        context.setTimer(context.getTimeMs() + 1 + number);
      }
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, String> context) {
      if (isFailing) {
        throw new IllegalStateException(PADDING);
      }
      context.emit(context.getKey() + PADDING);
    }
  }

  /** A record before time 5,000 sets a timer for that time, and a later one deletes it. */
  private record Timeout(boolean usesEventTime)
      implements KeyedProcessFunction<Long, Long, String> {
    @Override
    public void process(Long timeMs, KeyedContext<Long, String> context) {
      if (timeMs < 5000) {
        context.setTimer(5000);
      } else {
        context.deleteTimer(5000);
      }
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, String> context) {
      context.emit(context.getKey() + PADDING);
    }
  }

  /** Fires at every millisecond since 1970. */
  private record Periodic(boolean usesEventTime)
      implements KeyedProcessFunction<Long, Long, String> {
    @Override
    public void process(Long timeMs, KeyedContext<Long, String> context) {
      context.setTimer(1);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, String> context) {
      context.setTimer(timeMs + 1);
      if (timeMs % 700_000 == 0) {
        context.emit(Long.toString(timeMs));
      }
    }
  }

  @Test
  void firesAllDueEventTimeTimersBeforeLaterRecords() {
    ManualCluster cluster = createEventTimeCluster(new Timeout(/* usesEventTime= */ true));
    var times = new ArrayList<>(NUMBERS);
    times.addAll(Collections.nCopies(512, "11999"));
    cluster.sendTexts(SOURCE, times);
    cluster.sendTexts(SOURCE, List.of("11998")); // It has the key 3998, and follows the watermark.
    cluster.runUntilIdle();

    assertThat(cluster.getTexts("out")).isEqualTo(NUMBERS.subList(0, 3999));
    assertThat(cluster.maxBlockBytes).isLessThan(MAX_BLOCK_BYTES);
  }

  @Test
  void continuesMillionsOfEventTimeTimersInNextBlock() {
    ManualCluster cluster = createEventTimeCluster(new Periodic(/* usesEventTime= */ true));
    cluster.sendTexts(SOURCE, List.of("2100000"));
    cluster.runRound();
    assertThat(cluster.getTexts("out")).containsExactly("700000", "1400000");

    cluster.restartTasks();
    cluster.runUntilIdle();
    assertThat(cluster.getTexts("out")).containsExactly("700000", "1400000", "2100000");
  }

  @Test
  void closesWindowOfManyKeysBeforeNextWindow() {
    var cluster = new ManualCluster(1, LargeWorkTest::defineWindows);
    cluster.sendTexts(SOURCE, NUMBERS);

    cluster.sendTexts(SOURCE, List.of("900000"));
    cluster.restartTasks();
    cluster.advanceTime(1000);

    assertThat(cluster.maxBlockBytes).isLessThan(MAX_BLOCK_BYTES);
    assertThat(cluster.getTexts("out")).isEqualTo(NUMBERS);
    assertThat(cluster.getTexts("totals")).containsExactly(Integer.toString(RECORD_COUNT));
    assertThat(cluster.getTexts(Pipeline.DEAD_LETTER_TOPIC)).isEmpty();
  }

  @Test
  void closesWindowOfManyKeysWithinOneCallOfDriver() {
    try (TestDriver driver = TestDriver.startStages(LargeWorkTest::defineWindows)) {
      NUMBERS.forEach(number -> driver.sendText("in", number));

      driver.sendText("in", "900000");

      assertThat(driver.takeMessages("out")).hasSize(RECORD_COUNT);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesOverdueTimersBeforeRecord(boolean isFailing) {
    var cluster =
        new ManualCluster(
            1,
            pipeline ->
                readNumbers(pipeline, "in")
                    .keyBy(number -> number, KeyType.LONG)
                    .process("remind", new Reminder(isFailing), Codecs.STRING)
                    .sinkTo("out", Format.TEXT::toMessage));
    cluster.sendTexts(SOURCE, NUMBERS);

    cluster.timeMs += 60_000;
    cluster.sendTexts(SOURCE, List.of("-1"));
    cluster.restartTasks();
    cluster.runUntilIdle();

    var texts = new ArrayList<>(cluster.getTexts(Pipeline.DEAD_LETTER_TOPIC));
    texts.addAll(cluster.getTexts("out"));
    assertThat(cluster.maxBlockBytes).isLessThan(MAX_BLOCK_BYTES);
    assertThat(texts.removeLast()).isEqualTo("record");
    assertThat(texts).isEqualTo(NUMBERS);
    // Only the count of the error remains.
    assertThat(cluster.getStateEntryCount()).isEqualTo(isFailing ? 1 : 0);
    assertThat(cluster.listUsedTables()).isSubsetOf("counters/");
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 19})
  void passesOnPairsOfWideJoinInMidBatch(long shortIndex) {
    var unreadCount = new AtomicInteger();
    var maxUnreadCount = new AtomicInteger();
    var cluster =
        new ManualCluster(
            1,
            pipeline -> {
              KeyedStream<Long, Long> left =
                  readNumbers(pipeline, "in").keyBy(_ -> 0L, KeyType.LONG);
              left.join(
                      "pair",
                      readNumbers(pipeline, "right").keyBy(_ -> 0L, KeyType.LONG),
                      Duration.ofHours(1),
                      (first, second) -> {
                        maxUnreadCount.accumulateAndGet(unreadCount.incrementAndGet(), Math::max);
                        return (20 * second + first) + (first == shortIndex ? "" : PADDING);
                      },
                      Codecs.STRING)
                  .sinkTo(
                      "out",
                      text -> {
                        unreadCount.decrementAndGet();
                        return Format.TEXT.toMessage(text);
                      });
            });
    cluster.sendTexts(SOURCE, NUMBERS.subList(0, 20));
    cluster.runUntilIdle();

    cluster.sendTexts(new TaskId(1, 0), NUMBERS.subList(0, RECORD_COUNT / 20));
    cluster.runUntilIdle();

    assertThat(cluster.getTexts("out")).isEqualTo(NUMBERS);
    assertThat(maxUnreadCount.get() * PADDING.length()).isLessThan(5 << 20);
    assertThat(cluster.maxBlockBytes).isLessThan(MAX_BLOCK_BYTES);
  }

  @Test
  void sendsQueuedHandoffsWithVersionThatEncodedThem() {
    Consumer<Pipeline> definition =
        pipeline ->
            readNumbers(pipeline, "in")
                .flatMap(
                    "pad",
                    (Long number, Context<String> context) -> context.emit(number + PADDING),
                    Codecs.STRING)
                .startNewChain()
                .map("strip", String::strip, Codecs.STRING)
                .sinkTo("out", Format.TEXT::toMessage);
    var cluster = new ManualCluster(1, definition);
    var target = new TaskId(1, 0);
    cluster.pausedTasks.add(target);
    cluster.sendTexts(SOURCE, NUMBERS.subList(0, RECORD_COUNT - 1));
    assertThat(cluster.getInbox(target)).hasSizeLessThan(RECORD_COUNT / 2);

    cluster.deployVersion(definition);
    cluster.sendTexts(SOURCE, List.of(NUMBERS.getLast()));
    cluster.runUntilIdle();

    List<ManualCluster.Handoff> handoffs = cluster.getInbox(target);
    assertThat(handoffs.subList(0, RECORD_COUNT - 1)).allMatch(handoff -> handoff.version() == 1);
    assertThat(handoffs.getLast().version()).isEqualTo(2);
    cluster.pausedTasks.clear();
    cluster.runUntilIdle();
    assertThat(cluster.getTexts("out")).isEqualTo(NUMBERS);
  }

  private static ManualCluster createEventTimeCluster(
      KeyedProcessFunction<Long, Long, String> function) {
    return new ManualCluster(
        1,
        pipeline ->
            readNumbers(pipeline, "in")
                .trackEventTime("time", timeMs -> timeMs, Duration.ZERO, Duration.ofHours(1))
                .keyBy(timeMs -> timeMs % RECORD_COUNT, KeyType.LONG)
                .process("timers", function, Codecs.STRING)
                .sinkTo("out", Format.TEXT::toMessage));
  }

  private static void defineWindows(Pipeline pipeline) {
    Windows windows = Windows.tumbling(Duration.ofMinutes(1));
    var counts =
        readNumbers(pipeline, "in")
            .trackEventTime("time", number -> number, Duration.ZERO, Duration.ofHours(1))
            .keyBy(number -> number, KeyType.LONG)
            .window(windows, number -> number)
            .aggregate("count", _ -> 1, Integer::sum, Codecs.INT);
    counts.sinkTo("out", result -> Format.TEXT.toMessage(result.key() + PADDING));
    counts
        .keyBy(_ -> 0L, KeyType.LONG)
        .window(windows, result -> result.window().startMs())
        .aggregate("total", WindowResult::value, Integer::sum, Codecs.INT)
        .sinkTo("totals", LargeWorkTest::formatValue);
  }

  private static Message formatValue(WindowResult<Long, Integer> result) {
    return Format.TEXT.toMessage(result.value().toString());
  }

  private static Stream<Long> readNumbers(Pipeline pipeline, String topic) {
    return pipeline
        .readFrom(topic)
        .map(
            "parse-" + topic, message -> Long.valueOf(Format.TEXT.readValue(message)), Codecs.LONG);
  }
}
