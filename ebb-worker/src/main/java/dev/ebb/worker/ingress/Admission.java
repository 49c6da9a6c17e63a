package dev.ebb.worker.ingress;

import dev.ebb.state.TaskStore;
import dev.ebb.state.UploadBacklog;
import dev.ebb.worker.context.TaskLifecycle;
import dev.ebb.worker.context.TaskServices;
import dev.ebb.worker.execution.TaskCalls;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.BacklogLimit;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.input.InputPositions;
import dev.ebb.worker.memory.TaskQueues;
import dev.ebb.worker.output.Outbox;

/**
 * A task's backpressure: decides whether it has capacity for inputs, and adds them to its inbox.
 */
public final class Admission {
  private final AdmittingTask task;
  private final TaskServices services;
  private final TaskLifecycle lifecycle;
  private final InputPositions positions;
  private final Inbox inbox;
  private final InputSpill spill;
  private final Outbox outbox;
  private final TaskQueues queues;
  private final TaskStore store;
  private final TaskCalls calls;
  private final BacklogLimit backlogLimit;
  private final WriteEstimator writes = new WriteEstimator();
  private boolean hasQueuedOutputs;
  private boolean hasUnfinishedWork;
  private long admittedBytes;

  public Admission(
      AdmittingTask task,
      TaskServices services,
      TaskLifecycle lifecycle,
      InputPositions positions,
      Inbox inbox,
      InputSpill spill,
      Outbox outbox,
      TaskQueues queues,
      TaskStore store,
      TaskCalls calls,
      BacklogLimit backlogLimit) {
    this.task = task;
    this.services = services;
    this.lifecycle = lifecycle;
    this.positions = positions;
    this.inbox = inbox;
    this.spill = spill;
    this.outbox = outbox;
    this.queues = queues;
    this.store = store;
    this.calls = calls;
    this.backlogLimit = backlogLimit;
  }

  /** Takes what the latest executor has reported, or an assumption until one has run a block. */
  public void setPendingWork(boolean hasQueuedOutputs, boolean hasUnfinishedWork) {
    this.hasQueuedOutputs = hasQueuedOutputs;
    this.hasUnfinishedWork = hasUnfinishedWork;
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
        && (!(isFinishingWork() || isAwaitingCalls()) || outbox.blocksIngress());
  }

  /** See {@link InputSpill#isActive}. */
  boolean isSpilling() {
    return spill.isActive();
  }

  /** Returns whether outputs of processed blocks may be waiting in the store. */
  public boolean hasQueuedOutputs() {
    return hasQueuedOutputs;
  }

  public boolean hasUnfinishedWork() {
    return hasUnfinishedWork;
  }

  /** Spilled blocks come before any empty one, so they finish the work themselves. */
  public boolean isFinishingWork() {
    return hasUnfinishedWork && !isSpilling();
  }

  private boolean isAwaitingCalls() {
    return calls.isBacklogged() && !isSpilling();
  }

  public boolean canOpenBlock() {
    return lifecycle.isRunning()
        && !outbox.isRetainingSlices()
        && !isInboxFull()
        && (isSpilling() || !outbox.isCongested())
        && services.groupCommit().hasCapacity();
  }

  boolean isInboxFull() {
    if (isSpilling()) {
      return spill.isFull();
    }
    return inbox.getSizeBytes() >= services.limits().getInboxBytes()
        || backlogLimit.isReachedBy(inbox.getRecordCount())
        || wouldInboxFillUploadBacklog();
  }

  boolean isIngressQueueFull() {
    return !queues.allowsIngress()
        || (services.metrics().isSaturated()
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
    addInput(batch, services.loop().getWallTimeMs());
    services.groupCommit().onBatchAdmitted(task, Block.getSizeBytes(batch));
    task.scheduleIfRunnable();
  }

  /** The caller must report {@code input} to the group commit. */
  void addInput(Input input, long nowMs) {
    task.wakeUp();
    positions.advance(input);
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
