package dev.ebb.runtime.operator;

import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * The {@link HeldRecords} of stages that a deploy has removed, or that no longer use event time.
 * They precede the new version's inputs, and become dead letters if their stage is gone.
 */
final class AbandonedRecords {
  private final ArrayDeque<HeldRecords> queues = new ArrayDeque<>();

  AbandonedRecords(ChainContext chain, Operator[] operators) {
    for (String stageName : HeldRecords.listStageNames(chain.state)) {
      if (Arrays.stream(operators)
          .noneMatch(
              operator -> operator.holdsRecords() && operator.stage.name().equals(stageName))) {
        queues.add(new HeldRecords(chain, stageName));
      }
    }
  }

  boolean mayHaveRecords() {
    return !queues.isEmpty();
  }

  /** Releases one record, and returns false if none was left. No record may be in the chain. */
  boolean releaseNextRecord() {
    while (!queues.isEmpty()) {
      HeldRecords queue = queues.getFirst();
      queue.loadBounds();
      if (queue.releaseFirstRecord()) {
        return true;
      }
      queue.deactivateQueue();
      queues.removeFirst();
    }
    return false;
  }
}
