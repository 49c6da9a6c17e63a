package dev.ebb.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogTest {
  @ParameterizedTest(name = "a target that {0}")
  @CsvSource({"is down, 0, false", "catches up, 500, false", "is too slow, 100, true"})
  void comparesTheBacklogWithTheDrainRate(
      String description, long bytesPerSecond, boolean isOverloaded) {
    var backlog = new Backlog(/* followsOutage= */ false);
    backlog.recordRefusal(0, 1000);
    backlog.recordAcknowledgement(bytesPerSecond);
    backlog.recordRefusal(Duration.ofSeconds(1).toNanos(), 1000);

    assertThat(backlog.isTargetOverloaded()).as(description).isEqualTo(isOverloaded);
  }

  @ParameterizedTest(name = "after {0} ms")
  @CsvSource({"500, false", "1000, false", "3000, true"})
  void toleratesABacklogOfFiveSecondsOnlyBriefly(int elapsedMs, boolean isOverloaded) {
    var backlog = new Backlog(/* followsOutage= */ false);
    backlog.recordRefusal(0, 5000);
    backlog.recordAcknowledgement(/* freedBytes= */ elapsedMs);
    backlog.recordRefusal(Duration.ofMillis(elapsedMs).toNanos(), 5000);

    assertThat(backlog.isTargetOverloaded()).isEqualTo(isOverloaded);
  }

  @ParameterizedTest(name = "a recovered target that {0}")
  @CsvSource({
    "starts slowly, 1, 100, false",
    "catches up, 3, 500, false",
    "falls behind, 4, 100, true"
  })
  void ignoresWhatHasQueuedDuringAnOutage(
      String description, int seconds, long bytesPerSecond, boolean isOverloaded) {
    var backlog = new Backlog(/* followsOutage= */ true);
    backlog.recordRefusal(0, 5000);
    backlog.recordAcknowledgement(seconds * bytesPerSecond);
    long arrivedBytes = seconds * 200L;
    backlog.recordRefusal(
        Duration.ofSeconds(seconds).toNanos(), 5000 + arrivedBytes - seconds * bytesPerSecond);

    assertThat(backlog.isTargetOverloaded()).as(description).isEqualTo(isOverloaded);
  }
}
