package dev.ebb.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.worker.task.InputPositions.Verdict;
import dev.ebb.worker.topic.ProducerBatch;
import org.junit.jupiter.api.Test;

class InputPositionsTest {
  private final InputPositions positions = new InputPositions(TaskSnapshot.EMPTY);

  @Test
  void refusesFirstBatchThatDoesNotStartAtZero() {
    assertThat(positions.classify(createBatch(0, 10, 10))).isEqualTo(Verdict.AFTER_GAP);
    assertThat(positions.classify(createBatch(0, 0, 10))).isEqualTo(Verdict.NEXT);
  }

  @Test
  void recognizesDuplicatesAndTheirOffsets() {
    admit(createBatch(0, 0, 10));
    admit(createBatch(0, 10, 5));

    assertThat(positions.classify(createBatch(0, 10, 5))).isEqualTo(Verdict.DUPLICATE);
    assertThat(positions.findOffset(createBatch(0, 10, 5))).isEqualTo(10);
    assertThat(positions.classify(createBatch(0, 10, 6)))
        .as("partly new records")
        .isEqualTo(Verdict.AFTER_GAP);
    assertThat(positions.classify(createBatch(0, 16, 1))).isEqualTo(Verdict.AFTER_GAP);
  }

  @Test
  void restartsSequenceInNewEpochAndFencesOldOne() {
    admit(createBatch(0, 0, 10));
    assertThat(positions.classify(createBatch(1, 10, 1))).isEqualTo(Verdict.AFTER_GAP);
    admit(createBatch(1, 0, 1));

    assertThat(positions.findOffset(createBatch(1, 0, 1))).isEqualTo(10);
    assertThat(positions.classify(createBatch(0, 10, 1))).isEqualTo(Verdict.STALE_EPOCH);
  }

  @Test
  void wrapsSequenceAfterMaximum() {
    admit(createBatch(0, 0, Integer.MAX_VALUE - 2));
    admit(createBatch(0, Integer.MAX_VALUE - 2, 5));

    assertThat(positions.classify(createBatch(0, Integer.MAX_VALUE - 2, 5)))
        .isEqualTo(Verdict.DUPLICATE);
    assertThat(positions.classify(createBatch(0, 2, 1))).isEqualTo(Verdict.NEXT);
  }

  private void admit(ProducerBatch batch) {
    assertThat(positions.classify(batch)).isEqualTo(Verdict.NEXT);
    positions.advance(new Input.Produced(batch, 0));
  }

  private static ProducerBatch createBatch(int epoch, int baseSequence, int recordCount) {
    return new ProducerBatch(1, (short) epoch, baseSequence, recordCount, Bytes.EMPTY);
  }
}
