package dev.ebb.worker.memory;

import dev.ebb.runtime.async.CallBudget;
import dev.ebb.runtime.keyed.StateLimits;
import dev.ebb.runtime.keyed.StateNameBudget;
import dev.ebb.runtime.output.BoundedOutput;

/** Divides a worker's heap budget for queued records and producers among its tasks. */
public final class BufferLimits {
  private static final long WORKER_INBOX_BYTES = 32 << 20;
  private static final long WORKER_OUTBOX_BYTES = 48 << 20;
  private static final long WORKER_BLOCK_OUTPUT_BYTES = 96 << 20;
  private static final long MIN_TASK_BYTES = 256 << 10;

  /** A migration sends both queues during its pause, so they must stay small. */
  private static final long MAX_INBOX_BYTES = 1 << 20;

  private static final long MAX_OUTBOX_BYTES = 4 << 20;

  /** A position takes about 550 bytes, and is part of each snapshot. */
  private static final int WORKER_PRODUCER_COUNT = 32_768;

  private static final int MIN_TASK_PRODUCER_COUNT = 16;

  private final QueueBudget inboxBudget = new QueueBudget(64 << 20);
  private final QueueBudget outboxBudget = new QueueBudget(96 << 20);
  private final QueueBudget forwardingBudget = new QueueBudget(48 << 20);
  private final BlockBudget blockBudget = new BlockBudget(96 << 20);
  private final CallBudget callBudget = new CallBudget();

  /** It leaves heap for the tasks of a failed worker, whose names cannot be refused. */
  private final StateNameBudget nameBudget =
      new StateNameBudget(Runtime.getRuntime().maxMemory() / 4);

  private final ReplayBudget replayBudget = new ReplayBudget();
  private final SampleBudget sampleBudget = new SampleBudget();
  private long maxCallBytes = StateLimits.DEFAULT_MAX_CALL_BYTES;
  private long inboxBytes = MAX_INBOX_BYTES;
  private long outboxBytes = MAX_OUTBOX_BYTES;
  private int residentProducerCount = WORKER_PRODUCER_COUNT;
  private int blockOutputBytes = BoundedOutput.MAX_BLOCK_BYTES;

  /** Lets one call write up to half of a state cache that is large. */
  public void setCacheBytes(long cacheBytes) {
    maxCallBytes = Math.max(StateLimits.DEFAULT_MAX_CALL_BYTES, cacheBytes / 2);
  }

  public long getMaxCallBytes() {
    return maxCallBytes;
  }

  public void setTaskCount(int taskCount) {
    int shareCount = Math.max(1, taskCount);
    sampleBudget.setTaskCount(shareCount);
    residentProducerCount = Math.max(WORKER_PRODUCER_COUNT / shareCount, MIN_TASK_PRODUCER_COUNT);
    inboxBytes = Math.clamp(WORKER_INBOX_BYTES / shareCount, MIN_TASK_BYTES, MAX_INBOX_BYTES);
    outboxBytes = Math.clamp(WORKER_OUTBOX_BYTES / shareCount, MIN_TASK_BYTES, MAX_OUTBOX_BYTES);
    blockOutputBytes =
        Math.clamp(
            WORKER_BLOCK_OUTPUT_BYTES / shareCount,
            (int) MIN_TASK_BYTES,
            BoundedOutput.MAX_BLOCK_BYTES);
  }

  QueueBudget getInboxBudget() {
    return inboxBudget;
  }

  QueueBudget getOutboxBudget() {
    return outboxBudget;
  }

  QueueBudget getForwardingBudget() {
    return forwardingBudget;
  }

  public BlockBudget getBlockBudget() {
    return blockBudget;
  }

  public CallBudget getCallBudget() {
    return callBudget;
  }

  public StateNameBudget getNameBudget() {
    return nameBudget;
  }

  public ReplayBudget getReplayBudget() {
    return replayBudget;
  }

  public SampleBudget getSampleBudget() {
    return sampleBudget;
  }

  /** Returns how many producers' positions a task keeps on the heap. */
  public int getResidentProducerCount() {
    return residentProducerCount;
  }

  public long getInboxBytes() {
    return inboxBytes;
  }

  /** Returns what one block may send. All tasks can be in the middle of such a block at once. */
  public int getBlockOutputBytes() {
    return blockOutputBytes;
  }

  public long getOutboxBytes() {
    return outboxBytes;
  }
}
