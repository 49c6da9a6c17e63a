package dev.ebb.worker.memory;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the sum of one kind of queue over a worker's tasks. A task's own limit does not, since it
 * is exceeded by a whole record, which may have 16 MiB.
 *
 * <p>A chain below its share may always continue. So no task waits for the queue of an earlier
 * chain, which may be waiting for that task.
 */
final class QueueBudget {
  private final long maxBytes;
  private final Int2LongOpenHashMap bytesByChain = new Int2LongOpenHashMap();

  /** In the order in which they began to wait, so that each gets its turn. */
  private final Set<Account> waitingAccounts = new LinkedHashSet<>();

  private long totalBytes;

  QueueBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** {@code onRoom} runs when a task that has called {@link Account#awaitRoom} may continue. */
  Account openAccount(int chain, Runnable onRoom) {
    bytesByChain.putIfAbsent(chain, 0);
    return new Account(chain, onRoom);
  }

  /** One task's queue. */
  final class Account {
    private final int chain;
    private final Runnable onRoom;
    private long queuedBytes;

    private Account(int chain, Runnable onRoom) {
      this.chain = chain;
      this.onRoom = onRoom;
    }

    boolean hasRoom() {
      return isBelow(maxBytes);
    }

    /** Work that has begun may exceed the budget, but not without bound. */
    boolean hasReserve() {
      return isBelow(2 * maxBytes);
    }

    private boolean isBelow(long limitBytes) {
      return totalBytes < limitBytes || bytesByChain.get(chain) < limitBytes / bytesByChain.size();
    }

    /** The task keeps its rank among the waiting ones until {@link #stopWaiting}. */
    void awaitRoom() {
      waitingAccounts.add(this);
    }

    void stopWaiting() {
      if (!waitingAccounts.isEmpty()) {
        waitingAccounts.remove(this);
      }
    }

    void setQueuedBytes(long byteCount) {
      long difference = byteCount - queuedBytes;
      if (difference == 0) {
        return;
      }
      queuedBytes = byteCount;
      totalBytes += difference;
      bytesByChain.addTo(chain, difference);
      if (difference < 0 && !waitingAccounts.isEmpty()) {
        List<Account> ready = waitingAccounts.stream().filter(Account::hasReserve).toList();
        ready.forEach(account -> account.onRoom.run());
      }
    }
  }
}
