package dev.ebb.testkit;

import static dev.ebb.testkit.TimedEvent.LATE;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyedStream;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Window;
import dev.ebb.api.WindowUpdate;
import dev.ebb.api.WindowUpdate.Timing;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares each operator in event time with its definition, under cache misses, restarts and
 * postponed timers. Each must also leave no state behind.
 */
@ParameterizedClass
@MethodSource("listSeeds")
class EventTimeModelTest {
  private static final TaskId SOURCE = new TaskId(0, 0);
  private static final long END_MS = 200_000_000;

  /** An event, with the watermark at which it arrives. */
  private record Arrival(TimedEvent event, long watermarkMs) {
    boolean isLeft() {
      return event.name().startsWith("l");
    }

    boolean isLate() {
      return event.timeMs() < watermarkMs;
    }

    boolean hasKeyOf(Arrival other) {
      return event.key().equals(other.event.key());
    }

    long getTimeMs() {
      return event.timeMs();
    }
  }

  private final long seed;
  private final Random random;
  private final List<Arrival> arrivals = new ArrayList<>();
  private final List<String> expected = new ArrayList<>();
  private final Map<String, Set<Window>> updatedWindowsByKey = new HashMap<>();

  EventTimeModelTest(long seed) {
    this.seed = seed;
    random = new Random(Long.hashCode(seed * 0x9E3779B97F4A7C15L));
    long watermarkMs = 1000;
    for (int index = 0; index < 600; index++) {
      watermarkMs += random.nextInt(30) == 0 ? random.nextInt(400) : 0;
      String key = "k" + random.nextInt(1 + random.nextInt(8));
      long timeMs = (watermarkMs + random.nextInt(-150, 600)) / 10 * 10;
      watermarkMs -= watermarkMs % 10; // Many times then equal a bound or the watermark.
      String name = (random.nextBoolean() ? "l" : "r") + index;
      arrivals.add(new Arrival(new TimedEvent(key, timeMs, name), watermarkMs));
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("ebb.differential.seeds", 12));
  }

  @Test
  void joinsIntervals() {
    long lowerMs = 10L * random.nextInt(-20, 10);
    long upperMs = lowerMs + 10L * random.nextInt(20);
    boolean isOuter = seed % 2 == 0;
    for (Arrival left : selectArrivals(each -> each.isLeft() && !each.isLate())) {
      List<Arrival> rights =
          selectArrivals(
              right ->
                  !right.isLeft()
                      && !right.isLate()
                      && right.hasKeyOf(left)
                      && right.getTimeMs() >= left.getTimeMs() + lowerMs
                      && right.getTimeMs() <= left.getTimeMs() + upperMs);
      rights.forEach(right -> expected.add(formatPair(left.event, right.event)));
      if (isOuter && rights.isEmpty()) {
        expected.add(formatPair(left.event, null));
      }
    }

    verifyPipeline(
        events -> {
          var join =
              selectSide(events, "l")
                  .intervalJoin(selectSide(events, "r"), TimedEvent::timeMs, TimedEvent::timeMs)
                  .between(ofMillis(lowerMs), ofMillis(upperMs))
                  .sendLateLeftTo(LATE)
                  .sendLateRightTo(LATE);
          return isOuter
              ? join.leftJoin("join", EventTimeModelTest::formatPair, Codecs.STRING)
              : join.innerJoin("join", EventTimeModelTest::formatPair, Codecs.STRING);
        },
        Arrival::isLate);
  }

  @Test
  void joinsVersions() {
    for (int key = 0; key < 8; key++) {
      arrivals.add(
          new Arrival(new TimedEvent("k" + key, 50_000, "r0"), arrivals.getLast().watermarkMs));
    }
    boolean isOuter = seed % 2 == 0;
    Predicate<TimedEvent> isDeletion = version -> version.name().endsWith("0");
    for (Arrival left : selectArrivals(each -> each.isLeft() && !each.isLate())) {
      TimedEvent version =
          selectArrivals(
                  right ->
                      !right.isLeft()
                          && right.hasKeyOf(left)
                          && right.getTimeMs() <= left.getTimeMs()
                          && right.watermarkMs <= left.getTimeMs())
              .reversed()
              .stream()
              .map(Arrival::event)
              .max(Comparator.comparingLong(TimedEvent::timeMs))
              .filter(isDeletion.negate())
              .orElse(null);
      if (isOuter || version != null) {
        expected.add(formatPair(left.event, version));
      }
    }

    verifyPipeline(
        events -> {
          var join =
              selectSide(events, "l")
                  .temporalJoin(selectSide(events, "r"), TimedEvent::timeMs, TimedEvent::timeMs)
                  .deleteWhen(isDeletion)
                  .sendLateTo(LATE);
          return isOuter
              ? join.leftJoin("join", EventTimeModelTest::formatPair, Codecs.STRING)
              : join.innerJoin("join", EventTimeModelTest::formatPair, Codecs.STRING);
        },
        arrival -> arrival.isLeft() && arrival.isLate());
  }

  @Test
  void deduplicatesInEventTime() {
    long withinMs = 10L * random.nextInt(1, 12);
    var emitted = new ArrayList<Arrival>();
    var late = new ArrayList<Arrival>();
    for (Arrival arrival : arrivals) {
      boolean isDuplicate =
          emitted.stream()
              .anyMatch(
                  first ->
                      first.hasKeyOf(arrival)
                          && first.isLeft() == arrival.isLeft()
                          && Math.abs(first.getTimeMs() - arrival.getTimeMs()) < withinMs
                          && first.getTimeMs() + 2 * withinMs >= arrival.watermarkMs);
      if (!isDuplicate) {
        (arrival.getTimeMs() + withinMs <= arrival.watermarkMs ? late : emitted).add(arrival);
      }
    }
    emitted.forEach(arrival -> expected.add(arrival.event.toString()));

    verifyPipeline(
        events ->
            events
                .deduplicate(ofMillis(withinMs))
                .byId(event -> event.name().substring(0, 1), Codecs.STRING)
                .inEventTime(TimedEvent::timeMs)
                .sendLateTo(LATE)
                .keepFirst("unique"),
        late::contains);
  }

  @Test
  void updatesWindowsWithinLateness() {
    long latenessMs = 10L * random.nextInt(12);
    long slideMs = 10L * random.nextInt(1, 8);
    Windows windows =
        seed % 2 == 0
            ? new Windows.Sessions(slideMs)
            : new Windows.Sliding(slideMs + 10L * random.nextInt(10), slideMs);
    Predicate<Arrival> isLate =
        arrival ->
            (windows instanceof Windows.Sessions
                        ? arrival.getTimeMs() + 1
                        : listWindows(windows, arrival.getTimeMs()).getLast().endMs())
                    + latenessMs
                <= arrival.watermarkMs;
    var countsByKey = new HashMap<String, Map<Window, Long>>();
    long watermarkMs = 0;
    for (Arrival arrival : selectArrivals(isLate.negate())) {
      expectOnTimeUpdates(countsByKey, watermarkMs, arrival.watermarkMs);
      watermarkMs = arrival.watermarkMs;
      var counts = countsByKey.computeIfAbsent(arrival.event.key(), _ -> new HashMap<>());
      for (Window own : listWindows(windows, arrival.getTimeMs())) {
        Window window = windows instanceof Windows.Sessions ? mergeSessions(counts, own) : own;
        long count = counts.merge(window, 1L, Long::sum);
        if (window.endMs() <= watermarkMs) {
          expectUpdate(arrival.event.key(), window, count, Timing.LATE);
        }
      }
    }
    expectOnTimeUpdates(countsByKey, watermarkMs, END_MS);

    verifyPipeline(
        events ->
            events
                .window(windows, TimedEvent::timeMs)
                .allowLateness(ofMillis(latenessMs))
                .sendLateTo(LATE)
                .aggregate("count", _ -> 1L, Long::sum, Codecs.LONG),
        isLate);
  }

  private void expectOnTimeUpdates(
      Map<String, Map<Window, Long>> countsByKey, long previousMs, long watermarkMs) {
    countsByKey.forEach(
        (key, counts) ->
            counts.forEach(
                (window, count) -> {
                  if (window.endMs() > previousMs && window.endMs() <= watermarkMs) {
                    expectUpdate(key, window, count, Timing.ON_TIME);
                  }
                }));
  }

  /** An update replaces the smaller windows within it whose results a reader still has. */
  private void expectUpdate(String key, Window window, long count, Timing timing) {
    Set<Window> stored = updatedWindowsByKey.computeIfAbsent(key, _ -> new HashSet<>());
    List<Window> replaced =
        stored.stream()
            .filter(
                other ->
                    !other.equals(window)
                        && window.startMs() <= other.startMs()
                        && other.endMs() <= window.endMs())
            .sorted(Comparator.comparingLong(Window::startMs))
            .toList();
    replaced.forEach(stored::remove);
    stored.add(window);
    expected.add(new WindowUpdate<>(key, window, count, timing, replaced).toString());
  }

  private static List<Window> listWindows(Windows windows, long timeMs) {
    return switch (windows) {
      case Windows.Sessions(long gapMs) -> List.of(new Window(timeMs, timeMs + gapMs));
      case Windows.Sliding(long sizeMs, long slideMs) ->
          LongStream.iterate(
                  timeMs / slideMs * slideMs,
                  startMs -> startMs + sizeMs > timeMs,
                  startMs -> startMs - slideMs)
              .mapToObj(startMs -> new Window(startMs, startMs + sizeMs))
              .toList();
    };
  }

  private static Window mergeSessions(Map<Window, Long> counts, Window own) {
    Window merged = own;
    long total = 0;
    for (Window other : List.copyOf(counts.keySet())) {
      if (other.startMs() < own.endMs() && own.startMs() < other.endMs()) {
        total += counts.remove(other);
        merged =
            new Window(
                Math.min(merged.startMs(), other.startMs()),
                Math.max(merged.endMs(), other.endMs()));
      }
    }
    counts.put(merged, total);
    return merged;
  }

  private void verifyPipeline(
      Function<KeyedStream<String, TimedEvent>, KeyedStream<String, ?>> definition,
      Predicate<Arrival> isLate) {
    var cluster =
        new ManualCluster(
            1,
            pipeline ->
                TimedEvent.sinkResults(definition.apply(TimedEvent.readTopic(pipeline, "in"))));
    cluster.faults = new Random(seed);
    cluster.maxEventTimeCalls = seed % 3 == 0 ? OptionalInt.of(3) : OptionalInt.empty();
    for (long watermarkMs : arrivals.stream().map(Arrival::watermarkMs).distinct().toList()) {
      cluster.sendTexts(SOURCE, List.of(TimedEvent.formatWatermark(watermarkMs)));
      cluster.runUntilIdle();
      cluster.sendTexts(
          SOURCE,
          selectArrivals(arrival -> arrival.watermarkMs == watermarkMs).stream()
              .map(arrival -> arrival.event.toString())
              .toList());
      cluster.runUntilIdle();
    }
    cluster.sendTexts(SOURCE, List.of(TimedEvent.formatWatermark(END_MS)));
    cluster.runUntilIdle();

    assertThat(cluster.getTexts(Pipeline.DEAD_LETTER_TOPIC)).isEmpty();
    assertThat(cluster.getTexts("late"))
        .containsExactlyInAnyOrderElementsOf(
            selectArrivals(isLate).stream().map(late -> late.event.name()).toList());
    assertThat(cluster.getTexts("out").stream().sorted())
        .isNotEmpty()
        .isEqualTo(expected.stream().sorted().toList());
    assertThat(cluster.listUsedTables())
        .noneMatch(name -> name.matches("values|.*(sorted|map|timer).*"));
  }

  private List<Arrival> selectArrivals(Predicate<Arrival> predicate) {
    return arrivals.stream().filter(predicate).toList();
  }

  private static KeyedStream<String, TimedEvent> selectSide(
      KeyedStream<String, TimedEvent> events, String side) {
    return events.filter(side, event -> event.name().startsWith(side));
  }

  private static String formatPair(TimedEvent left, @Nullable TimedEvent right) {
    return left + "/" + right;
  }
}
