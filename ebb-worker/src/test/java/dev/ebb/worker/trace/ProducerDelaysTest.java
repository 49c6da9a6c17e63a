package dev.ebb.worker.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.worker.topic.TimestampRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducerDelaysTest {
  private static final long PRODUCER_ID = 7;

  private final ProducerDelays delays = new ProducerDelays();

  @Test
  void countsALongBatchOnlyFromAProducerWhoseBatchesWereShort() {
    for (long timeMs = 0; timeMs < 3000; timeMs += 100) {
      delays.estimateWaitMs(1, timeMs, new TimestampRange(timeMs - 100, timeMs), 0);
      delays.estimateWaitMs(2, timeMs, new TimestampRange(timeMs - 9000, timeMs), 0);
    }
    var afterPause = new TimestampRange(3000, 23_000);

    assertThat(delays.estimateWaitMs(1, 23_000, afterPause, 0)).isEqualTo(20_000);
    assertThat(delays.estimateWaitMs(2, 23_000, afterPause, 0)).isZero();
  }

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
