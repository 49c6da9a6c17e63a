package dev.ebb.worker.execution;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs actions that may block, on as few threads as keep up. A switch to another thread costs far
 * more than a call that returns at once, so a <em>runner</em> takes actions until none is left.
 * While actions wait, each check adds twice as many runners as are within an action.
 */
final class CallThreads implements Executor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(1);

  private final EventLoop loop;
  private final Runnable onCheck;
  private final Queue<Runnable> actions = new ConcurrentLinkedQueue<>();
  private final AtomicInteger actionCount = new AtomicInteger();
  private final AtomicInteger unstartedRunnerCount = new AtomicInteger();
  private final AtomicInteger busyRunnerCount = new AtomicInteger();

  /** It decays, so that a burst of blocking actions starts with the runners of the last one. */
  private int runnersPerCheck = 1;

  private volatile boolean isCheckScheduled;

  /** {@code onCheck} runs on the loop, see {@link #expectsCheck}. */
  CallThreads(EventLoop loop, Runnable onCheck) {
    this.loop = loop;
    this.onCheck = onCheck;
  }

  /** Call it on the loop, and then {@link #startRunners}. */
  @Override
  public void execute(Runnable action) {
    actionCount.incrementAndGet();
    actions.add(action);
  }

  void startRunners() {
    int waitingCount = actionCount.get();
    if (waitingCount == 0) {
      return;
    }
    runnersPerCheck = Math.max(Math.ceilDiv(runnersPerCheck, 2), 2 * busyRunnerCount.get());
    // The check precedes the runners, so that their first results can wait for it.
    if (waitingCount > runnersPerCheck && !isCheckScheduled) {
      isCheckScheduled = true;
      var _ = loop.schedule(CHECK_INTERVAL, this::runCheck);
    }
    int addedCount = Math.min(waitingCount, runnersPerCheck) - unstartedRunnerCount.get();
    for (int count = 0; count < addedCount; count++) {
      unstartedRunnerCount.incrementAndGet();
      loop.whenSucceeded(loop.offload(this::runActions), _ -> {});
    }
  }

  /**
   * Returns whether further actions wait and {@code onCheck} will run soon, so that a result need
   * not wake the loop. Any thread may call it.
   */
  boolean expectsCheck() {
    return isCheckScheduled && actionCount.get() > 0;
  }

  private void runCheck() {
    isCheckScheduled = false;
    onCheck.run();
    startRunners();
  }

  private boolean runActions() {
    unstartedRunnerCount.decrementAndGet();
    for (Runnable action = actions.poll(); action != null; action = actions.poll()) {
      actionCount.decrementAndGet();
      busyRunnerCount.incrementAndGet();
      try {
        action.run();
      } finally {
        busyRunnerCount.decrementAndGet();
      }
      loop.clearInterrupt(); // The cancellation of one call must not reach the next.
    }
    return true;
  }
}
