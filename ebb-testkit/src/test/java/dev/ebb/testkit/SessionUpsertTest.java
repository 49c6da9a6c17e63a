package dev.ebb.testkit;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Window;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader deletes each update's replaced windows, and then upserts it. */
class SessionUpsertTest {
  private static final long GAP_MS = 30;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void rowsEqualTheSessionsOfAllRecordsSoFar(int seed) {
    var random = new Random(seed);
    List<Long> timesMs = random.longs(120, 0, 2000).boxed().toList();
    var rows = new HashMap<String, Long>();
    try (TestDriver driver = TestDriver.startStages(SessionUpsertTest::definePipeline)) {
      for (int count = 1; count <= timesMs.size(); count++) {
        driver.sendText("in", timesMs.get(count - 1).toString());
        if (random.nextInt(4) == 0) {
          driver.advanceTime(ofMillis(100));
          driver.takeTexts("out").forEach(change -> applyChange(change, rows));

          assertThat(rows).isEqualTo(countSessions(timesMs.subList(0, count)));
        }
      }
    }
  }

  private static void applyChange(String change, Map<String, Long> rows) {
    String[] parts = change.split(": ", -1);
    if (parts.length == 1) {
      assertThat(rows.remove(change)).as("the replaced %s", change).isNotNull();
    } else {
      rows.put(parts[0], Long.parseLong(parts[1]));
    }
  }

  private static Map<String, Long> countSessions(List<Long> timesMs) {
    List<Long> sorted = timesMs.stream().sorted().toList();
    var counts = new HashMap<String, Long>();
    int firstIndex = 0;
    for (int index = 0; index < sorted.size(); index++) {
      long endMs = sorted.get(index) + GAP_MS;
      if (index + 1 == sorted.size() || sorted.get(index + 1) >= endMs) {
        counts.put(new Window(sorted.get(firstIndex), endMs).toString(), index + 1L - firstIndex);
        firstIndex = index + 1;
      }
    }
    return counts;
  }

  /** The updates cross a handoff, so that their codec is used. */
  private static void definePipeline(Pipeline pipeline) {
    pipeline
        .readFrom("in")
        .map("parse", message -> Long.parseLong(Format.TEXT.readValue(message)), Codecs.LONG)
        .trackEventTime("time", timeMs -> timeMs, ofMillis(1000), Duration.ofHours(1))
        .keyBy(_ -> "visitor", KeyType.STRING)
        .window(Windows.session(ofMillis(GAP_MS)), timeMs -> timeMs)
        .allowLateness(Duration.ofHours(1))
        .emitEvery(ofMillis(50))
        .aggregate("count", _ -> 1L, Long::sum, Codecs.LONG)
        .keyBy(_ -> 0, KeyType.INT)
        .<String>process(
            "to-changes",
            (update, context) -> {
              update.replacedWindows().forEach(window -> context.emit(window.toString()));
              context.emit(update.window() + ": " + update.value());
            },
            Codecs.STRING)
        .sinkTo("out", Format.TEXT::toMessage);
  }
}
