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
    var backlog = new Backlog();
    backlog.recordRefusal(0);
    backlog.recordAcknowledgement(bytesPerSecond);
    backlog.recordRefusal(Duration.ofSeconds(1).toNanos());

    assertThat(backlog.isTargetOverloaded(/* pendingBytes= */ 1000))
        .as(description)
        .isEqualTo(isOverloaded);
  }
}
