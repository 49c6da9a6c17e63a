package dev.ebb.state.engine;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.storage.Background;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that all stores hold for the retries of missed reads: fetches in progress, their
 * blocks, and the values of bulk reads. Beyond it loads wait, except those of one store at a time,
 * since a single transaction may need more.
 *
 * <p>A commit releases a store's bytes. A query never commits, so its bytes are released later, or
 * as soon as others need the room.
 */
final class ReadBudget {
  /** A store may always hold its share of the fetched blocks, load another, and this much more. */
  private static final long SMALL_LOAD_BYTES = 32 << 10;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** How long after its loads a query may still retry, and a transaction. */
  private static final long QUERY_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  private static final long TRANSACTION_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** A store whose queries overlap is never idle. */
  private static final long MAX_QUERY_EXEMPTION_NANOS = Duration.ofSeconds(1).toNanos();

  private record Load(long byteCount, Runnable start) {}

  private final EventLoop loop;
  private final Background background;
  private final long maxBytes;
  private final AtomicLong totalBytes = new AtomicLong();
  private final Set<Account> accounts = new LinkedHashSet<>();
  private final Set<Account> waitingAccounts = new LinkedHashSet<>();
  private @Nullable Account exemptAccount;
  private long exemptionStartNanos;
  private boolean isPolling;

  ReadBudget(EventLoop loop, Background background, long maxBytes) {
    this.loop = loop;
    this.background = background;
    this.maxBytes = maxBytes;
  }

  /**
   * Opens the account of a store.
   *
   * @param isIdle whether no read of the store waits for a load
   * @param releaser drops what the store holds beyond its share
   */
  Account openAccount(BooleanSupplier isIdle, Runnable releaser) {
    var account = new Account(isIdle, releaser);
    accounts.add(account);
    return account;
  }

  long getTotalBytes() {
    return totalBytes.get();
  }

  private void startPolling() {
    if (!isPolling) {
      isPolling = true;
      background.schedule(POLL_INTERVAL, this::poll);
    }
  }

  /** Other threads commit, and so cannot start the waiting loads themselves. */
  private void poll() {
    for (Account account : accounts) {
      if (account.heldBytes > account.shareBytes && account.mustYieldRoom()) {
        account.releaseBytes();
      }
    }
    if (exemptAccount != null && exemptAccount.hasUsedExemption()) {
      exemptAccount = null;
    }
    for (Account account : List.copyOf(waitingAccounts)) {
      account.startAdmittedLoads();
      if (exemptAccount == null && !account.loads.isEmpty()) {
        exemptAccount = account;
        exemptionStartNanos = loop.getNanoTime();
        account.hasReleased = false;
        account.startAdmittedLoads();
        waitingAccounts.remove(account); // Its next exemption follows those of the others.
        if (!account.loads.isEmpty()) {
          waitingAccounts.add(account);
        }
      }
    }
    isPolling = false;
    if (exemptAccount != null || !waitingAccounts.isEmpty()) {
      startPolling();
    }
  }

  /** One store's part. Loads start and end on the loop, and the rest is for the store's thread. */
  final class Account {
    private final BooleanSupplier isIdle;
    private final Runnable releaser;
    private final ArrayDeque<Load> loads = new ArrayDeque<>();
    private long shareBytes;

    /** Includes {@link #loadingBytes}. */
    private long heldBytes;

    private long loadingBytes;
    private long lastLoadNanos;

    private int waitingTransactionCount;

    /** Whether a transaction has been undone or woken since the last commit, and when last. */
    private boolean mayRetry;

    private long retryNanos;
    private boolean hasReleased;
    private boolean isClosed;

    private Account(BooleanSupplier isIdle, Runnable releaser) {
      this.isIdle = isIdle;
      this.releaser = releaser;
    }

    void setShareBytes(long byteCount) {
      shareBytes = byteCount;
    }

    /** Counts bytes that the store now holds, or has dropped if {@code byteCount} is negative. */
    void addBytes(long byteCount) {
      if (!isClosed) {
        heldBytes += byteCount;
        totalBytes.addAndGet(byteCount);
      }
    }

    boolean hasRoom(long byteCount) {
      return totalBytes.get() + byteCount <= maxBytes
          || heldBytes + byteCount <= 2 * shareBytes + SMALL_LOAD_BYTES
          || (equals(exemptAccount) && !hasReleased && loadingBytes < maxBytes / 4);
    }

    /** Runs {@code start} once there is room, which may be at once. {@link #finishLoad} follows. */
    void startLoad(long byteCount, Runnable start) {
      if (isClosed) {
        return;
      }
      loads.add(new Load(byteCount, start));
      startAdmittedLoads();
      if (!loads.isEmpty()) {
        waitingAccounts.add(this);
        startPolling();
      }
    }

    void finishLoad(long byteCount) {
      loadingBytes -= byteCount;
      addBytes(-byteCount);
      lastLoadNanos = loop.getNanoTime();
    }

    void onWaitStarted() {
      waitingTransactionCount++;
    }

    void onWaitEnded() {
      waitingTransactionCount--;
      expectRetry();
    }

    void expectRetry() {
      mayRetry = true;
      retryNanos = loop.getNanoTime();
    }

    /** Call it when the store has released its bytes for a commit. */
    void onCommit() {
      mayRetry = false;
      hasReleased = true;
    }

    void tick() {
      if (heldBytes > 0 && !isRetryExpected() && hasBeenIdleFor(TRANSACTION_TIMEOUT_NANOS)) {
        releaseBytes();
      }
    }

    void close() {
      addBytes(-heldBytes);
      isClosed = true;
      loads.clear();
      accounts.remove(this);
      waitingAccounts.remove(this);
    }

    private void startAdmittedLoads() {
      while (!loads.isEmpty() && hasRoom(loads.getFirst().byteCount)) {
        Load load = loads.removeFirst();
        loadingBytes += load.byteCount;
        addBytes(load.byteCount);
        load.start.run();
      }
      if (loads.isEmpty() && !waitingAccounts.isEmpty()) {
        waitingAccounts.remove(this);
      }
    }

    private boolean hasUsedExemption() {
      return isClosed
          || (loadingBytes == 0
              && (hasReleased || (isIdle.getAsBoolean() && heldBytes <= shareBytes)));
    }

    private boolean mustYieldRoom() {
      return !isRetryExpected()
          && (heldBytes - loadingBytes > maxBytes / 2
              || hasBeenIdleFor(QUERY_TIMEOUT_NANOS)
              || (equals(exemptAccount)
                  && loop.getNanoTime() - exemptionStartNanos > MAX_QUERY_EXEMPTION_NANOS));
    }

    private boolean isRetryExpected() {
      return waitingTransactionCount > 0
          || (mayRetry && loop.getNanoTime() - retryNanos < TRANSACTION_TIMEOUT_NANOS);
    }

    private boolean hasBeenIdleFor(long durationNanos) {
      return isIdle.getAsBoolean() && loop.getNanoTime() - lastLoadNanos >= durationNanos;
    }

    private void releaseBytes() {
      releaser.run();
      hasReleased = true;
    }
  }
}
