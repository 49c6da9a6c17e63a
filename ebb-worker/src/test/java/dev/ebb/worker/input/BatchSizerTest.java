package dev.ebb.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchSizerTest {
  private final BatchSizer sizer = new BatchSizer();

  @Test
  void batchesAreLargeOnlyWhileMostBlocksWaitForReads() {
    sizer.setNanosPerRecord(4_000);

    assertThat(runBlocks(1, 1)).isEqualTo(160);
    assertThat(runBlocks(1, 8)).isEqualTo(5_000);
    assertThat(runBlocks(100, 1)).isEqualTo(5_000);
    assertThat(runBlocks(8, 0)).isEqualTo(160);
  }

  @Test
  void costlyRecordsKeepSmallBatches() {
    sizer.setNanosPerRecord(1_000_000);

    assertThat(runBlocks(10, 8)).isEqualTo(20);
  }

  /** Returns the batch size of the block after them. */
  private int runBlocks(int blockCount, int waitsPerBlock) {
    int batchSize = 0;
    for (int block = 0; block < blockCount; block++) {
      IntStream.range(0, waitsPerBlock).forEach(_ -> sizer.recordWaitForReads());
      batchSize = sizer.chooseBatchSize();
    }
    return batchSize;
  }
}
