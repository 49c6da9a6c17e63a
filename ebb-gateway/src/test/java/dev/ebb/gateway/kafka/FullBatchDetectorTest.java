package dev.ebb.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FullBatchDetectorTest {
  private static final int DEFAULT_BATCH_BYTES = 16 << 10;

  private final FullBatchDetector detector = new FullBatchDetector();

  @BeforeEach
  void startBackoff() {
    addBatch(DEFAULT_BATCH_BYTES, 0);
    addBatch(100, 1);
  }

  @Test
  void ignoresOneLargeBatchPerIntervalDuringTheBackoff() {
    assertThat(addBatch(DEFAULT_BATCH_BYTES, 100)).isZero();
    assertThat(addBatch(DEFAULT_BATCH_BYTES, 200)).isZero();
  }

  @Test
  void endsTheBackoffAtABurstOfLargeBatches() {
    addBatch(DEFAULT_BATCH_BYTES, 100);

    assertThat(addBatch(DEFAULT_BATCH_BYTES, 101)).isEqualTo(1);
    assertThat(addBatch(DEFAULT_BATCH_BYTES, 200)).isEqualTo(2);
  }

  private long addBatch(int batchBytes, long timeMs) {
    return detector.countFullRequests(batchBytes, Duration.ofMillis(timeMs).toNanos());
  }
}
