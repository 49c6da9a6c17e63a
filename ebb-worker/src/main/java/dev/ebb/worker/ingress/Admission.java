package dev.ebb.worker.ingress;

import dev.ebb.state.TaskStore;
import dev.ebb.state.UploadBacklog;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.execution.BlockExecutor;
import dev.ebb.worker.execution.TaskCalls;
import dev.ebb.worker.execution.TaskLog;
import dev.ebb.worker.execution.TaskTurns;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.BacklogLimit;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.input.InputSpill;
import dev.ebb.worker.memory.TaskQueues;
import dev.ebb.worker.output.Outbox;

/**
 * A task's backpressure: decides whether it has capacity for inputs, and adds them to its inbox.
 */
public final class Admission {
  private final TaskContext task;
  private final BlockExecutor executor;
  private final TaskTurns turns;
  private final TaskLog log;
  private final Inbox inbox;
  private final InputSpill spill;
  private final Outbox outbox;
  private final TaskQueues queues;
  private final TaskStore store;
  private final TaskCalls calls;
  private final BacklogLimit backlogLimit;
  private final WriteEstimator writes = new WriteEstimator();

  private long admittedBytes;

  Admission(
      TaskContext task,
      BlockExecutor executor,
      TaskTurns turns,
      TaskLog log,
      TaskCalls calls,
      BacklogLimit backlogLimit) {
    this.task = task;
    this.executor = executor;
    this.turns = turns;
    this.log = log;
    this.calls = calls;
    this.backlogLimit = backlogLimit;
    inbox = task.inbox();
    spill = task.spill();
    outbox = task.outbox();
    queues = task.queues();
    store = task.store();
  }

  public void recordThroughput(long recordCount, long executionNanos) {
    backlogLimit.recordThroughput(recordCount, executionNanos);
    writes.addSample(recordCount, store.getWrittenBytes());
  }

  /**
   * Unfinished work and queued calls precede new inputs, unless the task waits for tasks of the
   * same chain: these may be waiting for this one in turn.
   */
  boolean hasCapacity() {
    return canOpenBlock()
        && queues.allowsInput()
        && !isAwaitingUploads()
        && (!(executor.isFinishingWork() || isAwaitingCalls()) || outbox.blocksIngress());
  }

  /** See {@link InputSpill#isActive}. */
  boolean isSpilling() {
    return spill.isActive();
  }

  /** Returns whether nothing is queued or throttled that a tick would have to act on. */
  boolean isIdle() {
    return inbox.peekUnprocessed() == null
        && !executor.hasUnfinishedWork()
        && !(outbox.isThrottling() && outbox.getSizeBytes() > 0)
        && !outbox.isRetainingSlices()
        && backlogLimit.isWindowOpen();
  }

  private boolean isAwaitingCalls() {
    return calls.isBacklogged() && !isSpilling();
  }

  boolean canOpenBlock() {
    return task.lifecycle().isRunning()
        && !outbox.isRetainingSlices()
        && !isInboxFull()
        && (isSpilling() || !outbox.isCongested())
        && task.worker().groupCommit().hasCapacity();
  }

  boolean isInboxFull() {
    if (isSpilling()) {
      return spill.isFull();
    }
    return inbox.getSizeBytes() >= task.worker().limits().getInboxBytes()
        || backlogLimit.isReachedBy(inbox.getRecordCount())
        || wouldInboxFillUploadBacklog();
  }

  boolean isIngressQueueFull() {
    return !queues.allowsIngress()
        || (task.worker().metrics().isSaturated()
            && backlogLimit.isIngressLimitReachedBy(inbox.getRecordCount()));
  }

  /** Small records can write much, and throttled senders offer all that they have at once. */
  private boolean wouldInboxFillUploadBacklog() {
    long expectedBytes = writes.estimateBytes(inbox.getRecordCount());
    return expectedBytes > 0 && store.wouldFillUploadBacklog(expectedBytes);
  }

  /** This holds back inputs and timers, but not the outputs that are queued already. */
  public boolean isAwaitingUploads() {
    return store.getUploadBacklog() == UploadBacklog.FULL;
  }

  void admitBatch(Input.Produced batch) {
    addInput(batch, task.loop().getWallTimeMs());
    task.worker().groupCommit().onBatchAdmitted(log, Block.getSizeBytes(batch));
    turns.scheduleIfRunnable();
  }

  /** The caller must report {@code input} to the group commit. */
  void addInput(Input input, long nowMs) {
    task.sleep().wakeUp();
    task.positions().advance(input);
    admittedBytes += input.payload().length();
    inbox.add(input, nowMs);
    queues.updateSizes();
  }

  /** Returns the bytes admitted since the last call. */
  public long takeAdmittedBytes() {
    long byteCount = admittedBytes;
    admittedBytes = 0;
    return byteCount;
  }
}
