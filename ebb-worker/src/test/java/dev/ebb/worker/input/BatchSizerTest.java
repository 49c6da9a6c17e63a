package dev.ebb.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BatchSizerTest {
  private static final long BLOCK_INTERVAL_MS = 50;

  private final BatchSizer sizer = new BatchSizer();
  private long nowMs;

  @Test
  void batchesAreLargeOnlyWhileSerialReadsWouldTakeLong() {
    sizer.setNanosPerRecord(4_000);

    assertThat(runBlocks(1, 1, 20)).isEqualTo(160);
    assertThat(runBlocks(1, 8, 20)).isEqualTo(5_000);
    assertThat(runBlocks(100, 1, 20)).isEqualTo(5_000);
    assertThat(runBlocks(8, 0, 0)).isEqualTo(160);
  }

  @Test
  void fewFastReadsKeepSmallBatchesAndManyDoNot() {
    sizer.setNanosPerRecord(4_000);

    assertThat(runBlocks(100, 3, 2)).isEqualTo(160);
    assertThat(runBlocks(100, 30, 2)).isEqualTo(5_000);
  }

  @Test
  void largeBatchesEndSoonAfterOneLongWait() {
    sizer.setNanosPerRecord(4_000);

    assertThat(runBlocks(1, 100, 60_000)).isEqualTo(5_000);
    assertThat(runBlocks(25, 0, 0)).isEqualTo(160);
  }

  @Test
  void costlyRecordsKeepSmallBatches() {
    sizer.setNanosPerRecord(1_000_000);

    assertThat(runBlocks(10, 8, 20)).isEqualTo(20);
  }

  /** Runs blocks that each wait once, and returns the batch size of the block after them. */
  private int runBlocks(int blockCount, int readCount, long waitMs) {
    int batchSize = 0;
    for (int block = 0; block < blockCount; block++) {
      sizer.recordWaitForReads(readCount, Duration.ofMillis(waitMs).toNanos());
      nowMs += BLOCK_INTERVAL_MS;
      batchSize = sizer.chooseBatchSize(nowMs);
    }
    return batchSize;
  }
}
