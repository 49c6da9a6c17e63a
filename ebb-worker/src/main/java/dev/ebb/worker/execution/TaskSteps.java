package dev.ebb.worker.execution;

import dev.ebb.worker.format.LogRecord;
import java.util.function.BooleanSupplier;

/** The steps of a task that the scheduler and the group commit start. */
public interface TaskSteps {
  /** Takes a step of the first block, which must be runnable. */
  void executeBlock(BooleanSupplier shouldYield);

  /** See {@link LoggedTask#takeLogRecord}. */
  LogRecord takeLogRecord(long maxDeferredBytes, boolean canDeferSlices);

  /** See {@link LoggedTask#releaseOutputs}. */
  void releaseOutputs(long endBlockNumber);
}
