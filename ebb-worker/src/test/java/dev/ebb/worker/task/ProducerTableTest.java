package dev.ebb.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.worker.task.ProducerTable.Verdict;
import dev.ebb.worker.topic.ProducerBatch;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
  private final ProducerTable table = new ProducerTable(TaskSnapshot.EMPTY);

  @Test
  void refusesFirstBatchThatDoesNotStartAtZero() {
    assertThat(table.classify(createBatch(0, 10, 10))).isEqualTo(Verdict.AFTER_GAP);
    assertThat(table.classify(createBatch(0, 0, 10))).isEqualTo(Verdict.NEXT);
  }

  @Test
  void recognizesDuplicatesAndTheirOffsets() {
    admit(createBatch(0, 0, 10));
    admit(createBatch(0, 10, 5));

    assertThat(table.classify(createBatch(0, 10, 5))).isEqualTo(Verdict.DUPLICATE);
    assertThat(table.findOffset(createBatch(0, 10, 5))).isEqualTo(10);
    assertThat(table.classify(createBatch(0, 10, 6)))
        .as("partly new records")
        .isEqualTo(Verdict.AFTER_GAP);
    assertThat(table.classify(createBatch(0, 16, 1))).isEqualTo(Verdict.AFTER_GAP);
  }

  @Test
  void restartsSequenceInNewEpochAndFencesOldOne() {
    admit(createBatch(0, 0, 10));
    assertThat(table.classify(createBatch(1, 10, 1))).isEqualTo(Verdict.AFTER_GAP);
    admit(createBatch(1, 0, 1));

    assertThat(table.findOffset(createBatch(1, 0, 1))).isEqualTo(10);
    assertThat(table.classify(createBatch(0, 10, 1))).isEqualTo(Verdict.STALE_EPOCH);
  }

  @Test
  void recognizesBatchesThatAreSentAgainUnderNewEpochs() {
    admit(createBatch(0, 0, 10, 'a'));
    admit(createBatch(0, 10, 5, 'b'));
    admit(createBatch(0, 15, 3, 'c'));
    admit(createBatch(0, 18, 2, 'd'));

    admit(createBatch(1, 0, 5, 'b'), Verdict.RENUMBERED);
    admit(createBatch(1, 5, 3, 'c'), Verdict.RENUMBERED);
    assertThat(table.classify(createBatch(1, 5, 3, 'c'))).isEqualTo(Verdict.DUPLICATE);
    admit(createBatch(2, 0, 3, 'c'), Verdict.RENUMBERED);
    admit(createBatch(2, 3, 2, 'd'), Verdict.RENUMBERED);
    admit(createBatch(2, 5, 1, 'e'));

    assertThat(table.findOffset(createBatch(2, 0, 3, 'c'))).isEqualTo(15);
    assertThat(table.findOffset(createBatch(2, 5, 1, 'e'))).isEqualTo(20);
  }

  @Test
  void admitsIdenticalBatchesThatAreNotRetries() {
    admit(createBatch(0, 0, 1, 'a'));
    admit(createBatch(0, 1, 1, 'a'));
    admit(createBatch(0, 2, 1, 'b'));

    admit(createBatch(1, 0, 1, 'a'));
    admit(createBatch(1, 1, 1, 'b'));
  }

  @Test
  void wrapsSequenceAfterMaximum() {
    admit(createBatch(0, 0, Integer.MAX_VALUE - 2));
    admit(createBatch(0, Integer.MAX_VALUE - 2, 5));

    assertThat(table.classify(createBatch(0, Integer.MAX_VALUE - 2, 5)))
        .isEqualTo(Verdict.DUPLICATE);
    assertThat(table.classify(createBatch(0, 2, 1))).isEqualTo(Verdict.NEXT);
  }

  private void admit(ProducerBatch batch) {
    admit(batch, Verdict.NEXT);
  }

  private void admit(ProducerBatch batch, Verdict expected) {
    assertThat(table.classify(batch)).isEqualTo(expected);
    table.advance(new Input.Produced(batch, 0));
  }

  private static ProducerBatch createBatch(int epoch, int baseSequence, int recordCount) {
    return createBatch(epoch, baseSequence, recordCount, ((long) epoch << 32) + baseSequence);
  }

  private static ProducerBatch createBatch(
      int epoch, int baseSequence, int recordCount, long fingerprint) {
    return new ProducerBatch(1, (short) epoch, baseSequence, recordCount, fingerprint, Bytes.EMPTY);
  }
}
