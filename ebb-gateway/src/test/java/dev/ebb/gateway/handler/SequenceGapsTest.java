package dev.ebb.gateway.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.worker.topic.ProduceResult;
import org.junit.jupiter.api.Test;

class SequenceGapsTest {
  private static final SequenceGaps.Sender SENDER = new SequenceGaps.Sender(1, "input", 0);

  private final SequenceGaps gaps = new SequenceGaps();

  @Test
  void failsOnlyTheSixthBatchInARowAfterTheSameGap() {
    assertFiveBatchesAreRetriable(new ProduceResult.AfterGap(10));
    gaps.translateResult(SENDER, new ProduceResult.Refused(), null);
    assertFiveBatchesAreRetriable(new ProduceResult.AfterGap(10));

    var laterGap = new ProduceResult.AfterGap(20);
    assertFiveBatchesAreRetriable(laterGap);
    assertThat(gaps.translateResult(SENDER, laterGap, null)).isEqualTo(laterGap);
  }

  private void assertFiveBatchesAreRetriable(ProduceResult.AfterGap result) {
    for (int index = 0; index < 5; index++) {
      assertThat(gaps.translateResult(SENDER, result, null)).isEqualTo(new ProduceResult.Refused());
    }
  }
}
