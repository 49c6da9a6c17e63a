package dev.ebb.worker.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.worker.topic.TimestampRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducerDelaysTest {
  private static final long PRODUCER_ID = 7;

  private final ProducerDelays delays = new ProducerDelays();

  /** The producer's clock is 400 ms behind, and its second batch arrives 20 ms after it ended. */
  @ParameterizedTest
  @CsvSource({"100, 0.0, 120", "100, 0.5, 70", "100, 1.0, 20", "60000, 0.0, 20"})
  void countsFromTheSampledRecordUnlessItHasAnEventTime(
      long spanMs, double position, long expectedMs) {
    delays.estimateWaitMs(PRODUCER_ID, 100_400, new TimestampRange(100_000, 100_000), 0);
    var timestamps = new TimestampRange(101_000 - spanMs, 101_000);

    assertThat(delays.estimateWaitMs(PRODUCER_ID, 101_420, timestamps, position))
        .isEqualTo(expectedMs);
  }
}
