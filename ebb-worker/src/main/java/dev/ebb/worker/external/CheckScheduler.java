package dev.ebb.worker.external;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Bounds what the checks of a worker's {@link ValueMonitor}s cost their services and its tasks,
 * whatever the number of values and the speed of the services. Use it on the loop.
 */
final class CheckScheduler {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  /** For all workers together, since a hosted registry limits the rate of all its clients. */
  private static final int MAX_CHECKS_PER_SECOND = 20;

  private static final int MAX_BURST_CHECK_COUNT = 20;
  private static final int MAX_RUNNING_CHECK_COUNT = 2;

  /** Tasks wait for at most one part in this many of the time, beyond a burst of a second. */
  private static final int WAIT_TIME_DIVISOR = 20;

  private final EventLoop loop;
  private final IntSupplier workerCount;
  private final Queue<Supplier<CompletableFuture<?>>> queuedChecks = new ArrayDeque<>();
  private int runningCheckCount;
  private int waitCount;
  private boolean hasTimer;
  private double checkTokens = MAX_BURST_CHECK_COUNT;
  private long waitBudgetNanos = SECOND_NANOS;
  private long refillNanos;

  CheckScheduler(EventLoop loop, IntSupplier workerCount) {
    this.loop = loop;
    this.workerCount = workerCount;
    refillNanos = loop.getNanoTime();
  }

  /**
   * Runs {@code check} after the earlier ones. Returns a future that completes with it, or after
   * {@code maxWait}, or as soon as the budget for waits is spent.
   */
  CompletableFuture<Void> submitCheck(Supplier<CompletableFuture<?>> check, Duration maxWait) {
    refillBudgets();
    boolean isDelayedByRate = checkTokens < queuedChecks.size() + 1;
    long waitNanos = isDelayedByRate ? 0 : Math.clamp(waitBudgetNanos, 0, maxWait.toNanos());
    var waitEnd = new CompletableFuture<Void>();
    Runnable endWait =
        () -> {
          if (waitEnd.complete(null)) {
            refillBudgets();
            waitCount--;
          }
        };
    waitCount++;
    loop.schedule(Duration.ofNanos(waitNanos), endWait);
    queuedChecks.add(() -> check.get().whenCompleteAsync((_, _) -> endWait.run(), loop));
    startChecks();
    return waitEnd;
  }

  private void startChecks() {
    refillBudgets();
    while (!queuedChecks.isEmpty()
        && runningCheckCount < MAX_RUNNING_CHECK_COUNT
        && checkTokens >= 1) {
      checkTokens--;
      runningCheckCount++;
      loop.whenComplete(queuedChecks.remove().get(), _ -> finishCheck(), _ -> finishCheck());
    }
    if (!queuedChecks.isEmpty() && checkTokens < 1 && !hasTimer) {
      hasTimer = true;
      loop.schedule(
          Duration.ofNanos(getCheckIntervalNanos()),
          () -> {
            hasTimer = false;
            startChecks();
          });
    }
  }

  private void finishCheck() {
    runningCheckCount--;
    startChecks();
  }

  private void refillBudgets() {
    long elapsedNanos = loop.getNanoTime() - refillNanos;
    refillNanos += elapsedNanos;
    checkTokens =
        Math.min(
            MAX_BURST_CHECK_COUNT, checkTokens + (double) elapsedNanos / getCheckIntervalNanos());
    waitBudgetNanos =
        Math.min(
            SECOND_NANOS,
            waitBudgetNanos
                + elapsedNanos / WAIT_TIME_DIVISOR
                - (waitCount > 0 ? elapsedNanos : 0));
  }

  private long getCheckIntervalNanos() {
    return SECOND_NANOS * Math.max(1, workerCount.getAsInt()) / MAX_CHECKS_PER_SECOND;
  }
}
