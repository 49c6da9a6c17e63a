package dev.ebb.simulated.ordered;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.Window;
import dev.ebb.api.WindowResult;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Windows, a join and lookups, and the outputs that they have in a run without faults. */
final class OrderedWorkload {
  static final String ROW_TOPIC = "rows";
  static final long WINDOW_MS = 1000;

  private static final Duration JOIN_INTERVAL = Duration.ofSeconds(2);
  private static final int GROUP_COUNT = 5;
  private static final Windows.Sliding SLIDING_WINDOWS =
      new Windows.Sliding(2 * WINDOW_MS, WINDOW_MS / 2);
  private static final long FAST_CLOCK_LEAD_MS = 40_000;

  private final EventTimeSettings settings;
  private final boolean joinsTrackedStreams;
  private final Map<String, Long> sumsByWindow = new TreeMap<>();
  private final Set<String> expectedOutputs = new LinkedHashSet<>();
  private final Set<String> actualOutputs = new HashSet<>();
  private final OrderedOperators operators = new OrderedOperators();
  private int restoreCount;
  private long endTimeMs = Long.MAX_VALUE;

  OrderedWorkload(EventTimeSettings settings, boolean joinsTrackedStreams) {
    this.settings = settings;
    this.joinsTrackedStreams = joinsTrackedStreams;
  }

  static String getTopic(int feed) {
    return feed % 2 == 0 ? "left" : "right";
  }

  /** Returns a pipeline that runs {@code onParse} within each call of its first stages. */
  Pipeline createPipeline(Runnable onParse) {
    var pipeline = new Pipeline();
    Stream<Reading> left = readTopic(pipeline, getTopic(0), onParse);
    Stream<Reading> right = readTopic(pipeline, getTopic(1), onParse);
    Stream<Reading> trackedLeft = left.trackEventTime("left-time", this::readDeviceClock, settings);
    Stream<Reading> trackedRight =
        right.trackEventTime("right-time", this::readDeviceClock, settings);
    KeyedStream<Integer, WindowResult<Integer, Long>> sums =
        trackedLeft
            .union(trackedRight)
            .keyBy(OrderedWorkload::getGroup, KeyType.INT)
            .window(Windows.tumbling(Duration.ofMillis(WINDOW_MS)), Reading::eventTimeMs)
            .aggregate("sum", Reading::getId, Long::sum, Codecs.LONG);
    sums.sinkTo("windows", OrderedWorkload::formatSum);
    sums.window(SLIDING_WINDOWS, sum -> sum.window().startMs())
        .aggregate("moving-sum", WindowResult::value, Long::sum, Codecs.LONG)
        .sinkTo("sliding-windows", OrderedWorkload::formatSum);
    keyByPair(joinsTrackedStreams ? trackedLeft : left)
        .join(
            "join",
            keyByPair(joinsTrackedStreams ? trackedRight : right),
            JOIN_INTERVAL,
            (first, _) -> describePair(first),
            Codecs.STRING)
        .sinkTo("pairs", Format.TEXT::toMessage);
    if (joinsTrackedStreams) {
      OrderedOperators.defineStages(trackedLeft, trackedRight, settings.maxDisorder());
    }
    var table =
        pipeline
            .readFrom(ROW_TOPIC)
            .map("parse-row", message -> Long.valueOf(Format.TEXT.readValue(message)), Codecs.LONG)
            .keyBy(row -> row, KeyType.LONG)
            .toTable("table", row -> row, Codecs.LONG);
    left.<Map<Long, Long>, String>lookUp(
            "look-up",
            table,
            (reading, rows, context) ->
                context.emit(describeLookup(reading, rows.containsKey(reading.row()))),
            Codecs.STRING)
        .sinkTo("lookups", Format.TEXT::toMessage);
    return pipeline;
  }

  void addSentReading(Reading reading) {
    if (reading.eventTimeMs() >= endTimeMs) {
      return;
    }
    if (joinsTrackedStreams) {
      operators.addSentReading(reading);
    }
    long startMs = reading.eventTimeMs() - reading.eventTimeMs() % WINDOW_MS;
    addToSum(new Window(startMs, startMs + WINDOW_MS), reading);
    long sizeMs = SLIDING_WINDOWS.sizeMs();
    for (long firstMs = startMs; firstMs + sizeMs > startMs; firstMs -= SLIDING_WINDOWS.slideMs()) {
      if (firstMs + sizeMs <= endTimeMs) {
        addToSum(new Window(firstMs, firstMs + sizeMs), reading);
      }
    }
    if (reading.feed() % 2 == 0) {
      expectedOutputs.add(describePair(reading));
      expectedOutputs.add(describeLookup(reading, /* isFound= */ true));
    }
  }

  /** Expects no outputs of the event times from {@code timeMs} on, at which a window must start. */
  void setEndTime(long timeMs) {
    endTimeMs = timeMs;
  }

  void addOutput(String topic, Message message) {
    require(
        !topic.equals(Pipeline.DEAD_LETTER_TOPIC), "unexpected dead letter %s", message.headers());
    String output = Format.TEXT.readValue(message);
    require(actualOutputs.add(output), "the output '%s' arrived twice", output);
  }

  /** Prepares for a restored cluster, which has the earlier outputs again. */
  void recordRestore() {
    actualOutputs.clear();
    restoreCount++;
  }

  int getRestoreCount() {
    return restoreCount;
  }

  /** Call it once all readings before the end time have been sent. */
  Set<String> findMissingOutputs() {
    sumsByWindow.forEach((window, sum) -> expectedOutputs.add(window + sum));
    sumsByWindow.clear();
    expectedOutputs.addAll(operators.takeExpectedOutputs());
    expectedOutputs.removeIf(actualOutputs::contains);
    return expectedOutputs;
  }

  /** With every second disorder, a few readings show the watermark a clock that is ahead. */
  private long readDeviceClock(Reading reading) {
    boolean isFast = settings.maxDisorder().toSeconds() % 2 == 0 && reading.getId() % 11 == 0;
    return reading.eventTimeMs() + (isFast ? FAST_CLOCK_LEAD_MS : 0);
  }

  private void addToSum(Window window, Reading reading) {
    sumsByWindow.merge(describeWindow(window, getGroup(reading)), reading.getId(), Long::sum);
  }

  private static Stream<Reading> readTopic(Pipeline pipeline, String topic, Runnable onParse) {
    return pipeline
        .readFrom(topic)
        .map(
            "parse-" + topic,
            message -> {
              onParse.run();
              return Reading.fromMessage(message);
            },
            Reading.CODEC);
  }

  private static KeyedStream<Long, Reading> keyByPair(Stream<Reading> readings) {
    return readings.keyBy(Reading::getPairId, KeyType.LONG);
  }

  private static int getGroup(Reading reading) {
    return reading.feed() % GROUP_COUNT;
  }

  private static Message formatSum(WindowResult<Integer, Long> sum) {
    return Format.TEXT.toMessage(describeWindow(sum.window(), sum.key()) + sum.value());
  }

  private static String describeWindow(Window window, int group) {
    return window + " of group " + group + ": ";
  }

  private static String describePair(Reading reading) {
    return "pair " + reading.getPairId();
  }

  private static String describeLookup(Reading reading, boolean isFound) {
    return "lookup " + reading.getId() + ": " + isFound;
  }
}
