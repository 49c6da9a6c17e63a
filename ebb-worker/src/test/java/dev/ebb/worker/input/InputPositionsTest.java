package dev.ebb.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.keyed.TaskStates;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.input.InputPositions.Verdict;
import org.junit.jupiter.api.Test;

class InputPositionsTest {
  private final InputPositions positions =
      new InputPositions(TaskSnapshot.EMPTY, new StoredProducers(TaskStates.openEmptyState()));

  @Test
  void admitsASliceAfterAGapOnlyAtADiscontinuity() {
    long skipped = Discontinuity.skipAhead(0);
    assertThat(positions.classify(createSlice(5), true)).isEqualTo(Verdict.AFTER_GAP);
    assertThat(positions.classify(createSlice(skipped), false)).isEqualTo(Verdict.AFTER_GAP);
    assertThat(positions.classify(createSlice(skipped), true)).isEqualTo(Verdict.NEXT);

    positions.skipAhead();
    assertThat(positions.classify(createSlice(5), false)).isEqualTo(Verdict.AFTER_GAP);
    assertThat(positions.classify(createSlice(5), true)).isEqualTo(Verdict.NEXT);
  }

  private static Input.Slice createSlice(long sequence) {
    return new Input.Slice(new TaskId(0, 0), new TaskId(1, 0), sequence, 1, 1, 0, Bytes.EMPTY);
  }
}
