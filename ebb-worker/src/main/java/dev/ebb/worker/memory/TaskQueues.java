package dev.ebb.worker.memory;

import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.output.Outbox;
import java.util.function.BooleanSupplier;

/** Charges a task's inbox and outbox to the {@link QueueBudget}s of its worker. */
public final class TaskQueues {
  private final Inbox inbox;
  private final BooleanSupplier countsInbox;
  private final Outbox outbox;
  private final QueueBudget.Account inputs;
  private final QueueBudget.Account outputs;

  /** The slices within the chain form cycles, so they block only ingress: see {@link Outbox}. */
  private final QueueBudget.Account forwardedRecords;

  private boolean isClosed;

  /**
   * Opens the task's accounts.
   *
   * @param countsInbox false while the task's inputs are a replay's, or wait for an operator
   * @param onRoom runs when a task that {@link #requestStep} has refused may ask again
   */
  public TaskQueues(
      BufferLimits limits,
      int chain,
      Inbox inbox,
      Outbox outbox,
      BooleanSupplier countsInbox,
      Runnable onRoom) {
    this.countsInbox = countsInbox;
    this.inbox = inbox;
    this.outbox = outbox;
    inputs = limits.getInboxBudget().openAccount(chain, onRoom);
    outputs = limits.getOutboxBudget().openAccount(chain, onRoom);
    forwardedRecords = limits.getForwardingBudget().openAccount(chain, onRoom);
  }

  public void updateSizes() {
    if (!isClosed) {
      inputs.setQueuedBytes(countsInbox.getAsBoolean() ? inbox.getSizeBytes() : 0);
      forwardedRecords.setQueuedBytes(outbox.getSizeBytes() - outbox.getDownstreamBytes());
      outputs.setQueuedBytes(outbox.getDownstreamBytes());
    }
  }

  public boolean allowsInput() {
    return inputs.hasRoom();
  }

  public boolean allowsIngress() {
    return forwardedRecords.hasRoom();
  }

  /**
   * Returns whether the task's own outbox, or those of its chain together, keep it from a block.
   */
  public boolean blocksProcessing() {
    return outbox.blocksProcessing() || !outputs.hasRoom();
  }

  /**
   * Returns whether the outboxes of the task's chain have room for its block. A task that waits in
   * the middle of one cannot checkpoint, so that happens only far beyond the budget.
   */
  public boolean requestStep(boolean isInBlock) {
    boolean hasRoom = isInBlock ? outputs.hasReserve() : outputs.hasRoom();
    if (!hasRoom && !isClosed) {
      outputs.awaitRoom();
    }
    return hasRoom;
  }

  public void onBlockFinished() {
    outputs.stopWaiting();
  }

  public void close() {
    isClosed = true;
    outputs.stopWaiting();
    inputs.setQueuedBytes(0);
    forwardedRecords.setQueuedBytes(0);
    outputs.setQueuedBytes(0);
  }
}
