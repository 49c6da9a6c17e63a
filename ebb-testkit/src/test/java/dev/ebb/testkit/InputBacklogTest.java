package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Partition 0 starts an hour behind, and partition 1 is current. The maximum skew is 5 minutes. */
class InputBacklogTest {
  private static final OutputTag<Long> LATE = new OutputTag<>("late", Codecs.LONG);
  private static final long HOUR_MS = 3_600_000;

  private final ManualCluster cluster = new ManualCluster(2, InputBacklogTest::defineStages);
  private long backlogMs = cluster.timeMs - HOUR_MS;

  @Test
  void waitsForBacklogAfterOutage() {
    sendBacklog(4, 3000);
    cluster.stallTasks(20_000);
    sendBacklog(30, 3000);
    assertThat(cluster.getTexts("late")).isEmpty();
  }

  @Test
  void skipsSlowClockDespiteOutages() {
    sendBacklog(4, 1000);
    for (int outage = 0; outage < 2; outage++) {
      cluster.stallTasks(20_000);
      backlogMs += 20_000;
      sendBacklog(15, 1000);
      assertWindowsAreCurrent();
    }
  }

  @Test
  void ignoresCurrentRecordInFirstBatchUntilBacklogEnds() {
    sendTimes(0, backlogMs - 9000, cluster.timeMs, backlogMs);
    sendBacklog(20, 3000);
    cluster.restartTasks();
    cluster.stallTasks(20_000);
    sendBacklog(20, 3000);
    assertThat(cluster.getTexts("late")).isEmpty();
    sendCurrentRecords(22);
    assertWindowsAreCurrent();
  }

  @Test
  void closesWindowsSoonAfterBacklogEndsWithCurrentRecords() {
    sendBacklog(20, 3000);
    sendCurrentRecords(2);
    cluster.advanceTime(1500);
    assertThat(getLatestWindowEndMs()).isGreaterThan(cluster.timeMs - 6000);
  }

  @Test
  void closesWindowsAtIdleTimeoutAfterBacklogEndsWithOneCurrentRecord() {
    sendBacklog(20, 3000);
    long endMs = cluster.timeMs;
    sendTimes(0, endMs);
    cluster.advanceTime(10_500);
    assertThat(getLatestWindowEndMs()).isGreaterThan(endMs - 2500);
  }

  @Test
  void waitsForBacklogThatPausesAfterCurrentRecord() {
    sendBacklog(20, 3000);
    sendTimes(0, cluster.timeMs);
    cluster.advanceTime(9000);
    sendBacklog(20, 3000);
    assertThat(cluster.getTexts("late")).isEmpty();
  }

  @Test
  void closesWindowsDuringOverloadAfterBacklog() {
    sendBacklog(5, 3000);
    for (int round = 0; round < 6; round++) {
      cluster.stallTasks(1000);
      sendCurrentRecords(1);
    }
    // The wait for unknown producers after each stall lasts for two rounds.
    assertThat(getLatestWindowEndMs()).isGreaterThanOrEqualTo(cluster.timeMs - 4000);
  }

  @Test
  void doesNotWaitForSlowClocksBesideCurrentRecords() {
    sendTimes(0, backlogMs - HOUR_MS); // The next device's clock then seems to gain.
    for (int round = 0; round < 12; round++) {
      sendBacklog(1, 1000);
      sendTimes(0, cluster.timeMs);
    }
    assertWindowsAreCurrent();
  }

  private void assertWindowsAreCurrent() {
    assertThat(getLatestWindowEndMs()).isGreaterThan(cluster.timeMs - 3000);
  }

  private long getLatestWindowEndMs() {
    return Long.parseLong(cluster.getTexts("ends").getLast());
  }

  private void sendBacklog(int seconds, long stepMs) {
    for (int round = 0; round < seconds; round++) {
      backlogMs += stepMs;
      sendTimes(0, backlogMs);
      sendTimes(1, cluster.timeMs);
      cluster.advanceTime(1000);
    }
  }

  private void sendCurrentRecords(int seconds) {
    backlogMs = cluster.timeMs - 1000;
    sendBacklog(seconds, 1000);
  }

  private void sendTimes(int partition, long... timesMs) {
    cluster.sendTexts(
        new TaskId(0, partition), LongStream.of(timesMs).mapToObj(Long::toString).toList());
  }

  private static void defineStages(Pipeline pipeline) {
    var counts =
        pipeline
            .readFrom("in")
            .map("parse", message -> Long.valueOf(Format.TEXT.readValue(message)), Codecs.LONG)
            .trackEventTime(
                "time",
                timeMs -> timeMs,
                Duration.ZERO,
                Duration.ofSeconds(10),
                Duration.ofMinutes(5))
            .keyBy(_ -> 0L, KeyType.LONG)
            .window(Windows.tumbling(Duration.ofSeconds(1)), timeMs -> timeMs)
            .sendLateTo(LATE)
            .aggregate("count", _ -> 1, Integer::sum, Codecs.INT);
    counts.sinkTo("ends", count -> Format.TEXT.toMessage(Long.toString(count.window().endMs())));
    counts.getSideOutput(LATE).sinkTo("late", timeMs -> Format.TEXT.toMessage(timeMs.toString()));
  }
}
