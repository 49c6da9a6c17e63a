package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The records of a correct clock arrive after a delay. The maximum skew is 5 minutes. */
class DelayedInputTest {
  private static final OutputTag<Long> LATE = new OutputTag<>("late", Codecs.LONG);

  @AutoClose
  private final TestDriver driver =
      TestDriver.configureStages(DelayedInputTest::defineStages)
          .setShardCount(2)
          .setStartTime(Instant.parse("2027-01-01T00:00:00Z"))
          .start();

  @Test
  void waitsForAFeedWithADelayBelowTheMaximumSkew() {
    sendFeeds(Duration.ofMinutes(4));
    assertThat(driver.takeTexts("late")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A constant delay above maxSkew is taken for a slow clock",
      withExceptions = AssertionError.class)
  void waitsForAFeedWithADelayAboveTheMaximumSkew() {
    sendFeeds(Duration.ofMinutes(10));
    assertThat(driver.takeTexts("late")).isEmpty();
  }

  @Test
  void waitsForABacklogThatContainsACurrentRecord() {
    for (int ageMinutes : new int[] {60, 59, 0, 58, 57}) {
      sendRecord(0, Duration.ofMinutes(ageMinutes));
      sendRecord(1, Duration.ZERO);
      driver.advanceTime(Duration.ofSeconds(1));
    }
    assertThat(driver.takeTexts("late")).isEmpty();
  }

  private void sendFeeds(Duration delay) {
    for (int round = 0; round < 100; round++) {
      sendRecord(0, delay);
      sendRecord(1, Duration.ZERO);
      driver.advanceTime(Duration.ofSeconds(1));
    }
  }

  private void sendRecord(int partition, Duration age) {
    driver.sendMessage(
        "in", partition, Format.TEXT.toMessage(Long.toString(driver.getTimeMs() - age.toMillis())));
  }

  private static void defineStages(Pipeline pipeline) {
    var counts =
        pipeline
            .readFrom("in")
            .map("parse", message -> Long.valueOf(Format.TEXT.readValue(message)), Codecs.LONG)
            .trackEventTime("time", timeMs -> timeMs, Duration.ZERO, Duration.ofSeconds(10))
            .keyBy(_ -> 0L, KeyType.LONG)
            .window(Windows.tumbling(Duration.ofSeconds(10)), timeMs -> timeMs)
            .sendLateTo(LATE)
            .aggregate("count", _ -> 1, Integer::sum, Codecs.INT);
    counts.getSideOutput(LATE).sinkTo("late", timeMs -> Format.TEXT.toMessage(timeMs.toString()));
  }
}
