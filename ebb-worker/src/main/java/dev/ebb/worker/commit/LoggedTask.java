package dev.ebb.worker.commit;

import dev.ebb.cluster.TaskId;
import dev.ebb.worker.format.LogRecord;

/** What the group commit needs of a task, to seal, log and release its blocks. */
public interface LoggedTask {
  TaskId getId();

  long getNextBlockNumber();

  void sealBlock();

  /** Seals the block, and runs it before those of the tasks that were runnable already. */
  void sealBlockWithPriority();

  boolean canProcess();

  boolean isWaitingForStore();

  boolean hasUnprocessedBlockBefore(long endBlockNumber);

  boolean hasUnloggedBlocks();

  boolean hasUnloggedSliceBefore(long endBlockNumber);

  /** Takes the blocks and checksums to log. Unprocessed inputs may wait for a later record. */
  LogRecord takeLogRecord(long maxDeferredBytes, boolean canDeferSlices);

  /** Returns the size of the producers' batches that the latest record has left out. */
  long getDeferredBatchBytes();

  /** Reports that the blocks before {@code endBlockNumber} are durable, with their checksums. */
  void releaseOutputs(long endBlockNumber);
}
