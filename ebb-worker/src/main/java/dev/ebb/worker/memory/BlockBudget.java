package dev.ebb.worker.memory;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Bounds the records that a worker's tasks hold between their turns, in the middle of their blocks.
 * One call may emit 128 MiB, and its task may then lose its turn or wait for the store. Beyond the
 * budget, one task of each chain with such records continues its block, and none begins one. Other
 * chains go on, since a holder can wait without a timeout, as for a schema registry.
 */
public final class BlockBudget {
  /** Smaller holdings are usual, and must not delay other tasks during an outage of the store. */
  private static final long MIN_COUNTED_BYTES = 256 << 10;

  private final long maxBytes;
  private final Set<Account> holders = new LinkedHashSet<>();
  private final Set<Account> waitingAccounts = new LinkedHashSet<>();
  private long totalBytes;

  BlockBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Opens the account of a task.
   *
   * @param isRunnable whether the task could take a step if this budget allowed it
   * @param isWaitingForStore whether its block waits for the state store
   * @param onRoom runs when a task whose step was refused may ask again
   */
  public Account openAccount(
      int chain, BooleanSupplier isRunnable, BooleanSupplier isWaitingForStore, Runnable onRoom) {
    return new Account(chain, isRunnable, isWaitingForStore, onRoom);
  }

  /** One task's block in progress. */
  public final class Account {
    private final int chain;
    private final BooleanSupplier isRunnable;
    private final BooleanSupplier isWaitingForStore;
    private final Runnable onRoom;
    private long heldBytes;

    private Account(
        int chain, BooleanSupplier isRunnable, BooleanSupplier isWaitingForStore, Runnable onRoom) {
      this.chain = chain;
      this.isRunnable = isRunnable;
      this.isWaitingForStore = isWaitingForStore;
      this.onRoom = onRoom;
    }

    public boolean isHolder() {
      return heldBytes > 0;
    }

    /** Returns whether the task, which is runnable otherwise, may take a step. */
    public boolean requestStep(boolean isInBlock) {
      if (totalBytes < maxBytes || isNext(isInBlock)) {
        return true;
      }
      waitingAccounts.add(this);
      return false;
    }

    /** Call it at the end of each turn, after which another task may be the next to continue. */
    public void setHeldBytes(long byteCount) {
      long countedBytes = byteCount < MIN_COUNTED_BYTES ? 0 : byteCount;
      totalBytes += countedBytes - heldBytes;
      if (countedBytes > 0) {
        holders.add(this);
      } else if (heldBytes > 0) {
        holders.remove(this);
      }
      heldBytes = countedBytes;
      if (!waitingAccounts.isEmpty() && (heldBytes == 0 || !isRunnable.getAsBoolean())) {
        List<Account> waiting = List.copyOf(waitingAccounts);
        waitingAccounts.clear();
        waiting.forEach(account -> account.onRoom.run());
      }
    }

    /**
     * While the holders wait for reads, others continue, as they may have the memory that those
     * reads need. That ends at twice the budget, since each of them may grow. Any other wait may be
     * for a later task, as in the {@link ReplayBudget}, so it never holds that task back.
     */
    private boolean isNext(boolean isInBlock) {
      for (Account holder : holders) {
        if (holder.chain != chain) {
          continue;
        }
        if (holder.equals(this)) {
          return true;
        }
        if (!isInBlock
            || holder.isRunnable.getAsBoolean()
            || (totalBytes >= 2 * maxBytes && holder.isWaitingForStore.getAsBoolean())) {
          return false;
        }
      }
      return true;
    }
  }
}
