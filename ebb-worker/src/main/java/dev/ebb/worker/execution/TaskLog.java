package dev.ebb.worker.execution;

import dev.ebb.cluster.TaskId;
import dev.ebb.worker.commit.LoggedTask;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.LogRecord;
import dev.ebb.worker.input.Inbox;

/** A task as the group commit sees it: how far its blocks are processed, logged and released. */
public final class TaskLog implements LoggedTask {
  private final Inbox inbox;
  private final BlockExecutor executor;
  private final TaskTurns turns;
  private final TaskSteps steps;
  private long checkpointedBlockNumber = -1;

  public TaskLog(Inbox inbox, BlockExecutor executor, TaskTurns turns, TaskSteps steps) {
    this.inbox = inbox;
    this.executor = executor;
    this.turns = turns;
    this.steps = steps;
  }

  @Override
  public TaskId getId() {
    return turns.getId();
  }

  @Override
  public long getNextBlockNumber() {
    return inbox.getNextBlockNumber();
  }

  public long getLoggedEndBlockNumber() {
    return inbox.getLoggedEndNumber();
  }

  /** Returns the number after the last block that is both processed and durable. */
  public long getReleasedEndBlockNumber() {
    return inbox.getReleasedEndNumber();
  }

  /** Returns false if the task has begun no block that the log lacks. */
  public boolean mayHaveUnloggedState() {
    return inbox.hasUnloggedBlocks() || inbox.getReadyInputCount() > 0;
  }

  /** Records that a committed checkpoint holds the inputs before {@code nextBlockNumber}. */
  public void markCheckpointed(long nextBlockNumber) {
    checkpointedBlockNumber = nextBlockNumber;
  }

  /** Returns whether a committed checkpoint holds every input that the task has admitted. */
  public boolean isCheckpointed() {
    return checkpointedBlockNumber == inbox.getNextBlockNumber();
  }

  @Override
  public void sealBlock() {
    turns.sealBlock();
  }

  @Override
  public void sealBlockWithPriority() {
    turns.sealBlockWithPriority();
  }

  @Override
  public boolean canProcess() {
    return turns.canProcess();
  }

  @Override
  public boolean isWaitingForStore() {
    return executor.isWaitingForStore();
  }

  @Override
  public boolean hasUnprocessedBlockBefore(long endBlockNumber) {
    Block next = inbox.peekUnprocessed();
    return next != null && next.number() < endBlockNumber;
  }

  @Override
  public boolean hasUnloggedBlocks() {
    return inbox.hasUnloggedBlocks();
  }

  @Override
  public boolean hasUnloggedSliceBefore(long endBlockNumber) {
    return inbox.hasUnloggedSliceBefore(endBlockNumber);
  }

  @Override
  public long getDeferredBatchBytes() {
    return inbox.getDeferredBatchBytes();
  }

  @Override
  public LogRecord takeLogRecord(long maxDeferredBytes, boolean canDeferSlices) {
    return steps.takeLogRecord(maxDeferredBytes, canDeferSlices);
  }

  @Override
  public void releaseOutputs(long endBlockNumber) {
    steps.releaseOutputs(endBlockNumber);
  }
}
