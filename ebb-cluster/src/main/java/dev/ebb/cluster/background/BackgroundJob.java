package dev.ebb.cluster.background;

import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/** A sequence of steps in a {@link BackgroundScheduler}. Costs are estimates of CPU time. */
public final class BackgroundJob {
  /** What a byte costs a small VM to read and send, or to receive and write. */
  public static final long TRANSFER_NANOS_PER_BYTE = 15;

  /** The 5 MB/s that a transfer with a deadline gets, however small the budget is. */
  public static final long MAX_NANOS_PER_BYTE = 200;

  /** A slower transfer would exceed the timeouts of its connection. */
  private static final Duration MAX_TRANSFER_PAUSE = Duration.ofMillis(500);

  static final long NO_DEADLINE = Long.MAX_VALUE;

  private final EventLoop loop;
  private final BackgroundScheduler scheduler;
  private final Priority priority;
  private long deadlineNanos = NO_DEADLINE;
  private long remainingCostNanos;

  BackgroundJob(EventLoop loop, BackgroundScheduler scheduler, Priority priority) {
    this.loop = loop;
    this.scheduler = scheduler;
    this.priority = priority;
  }

  /**
   * Has the further steps, which cost {@code costNanos} in all, start within {@code timeout}. If
   * the budget does not allow that, they exceed it at an even rate. A zero timeout ends the pacing.
   */
  public void setDeadline(Duration timeout, long costNanos) {
    deadlineNanos = scheduler.getElapsedNanos() + timeout.toNanos();
    remainingCostNanos = costNanos;
  }

  /** Like {@link #setDeadline(Duration, long)}, for the rest of the cost that was last given. */
  public void setDeadline(Duration timeout) {
    setDeadline(timeout, remainingCostNanos);
  }

  /** Later runs {@code step} on the loop. {@code costNanos} includes any work that it offloads. */
  public Cancellable submitStep(long costNanos, Runnable step) {
    long stepDeadlineNanos = deadlineNanos;
    if (deadlineNanos != NO_DEADLINE && costNanos < remainingCostNanos) {
      long nowNanos = scheduler.getElapsedNanos();
      double fraction = (double) costNanos / remainingCostNanos;
      stepDeadlineNanos = nowNanos + (long) (fraction * (deadlineNanos - nowNanos));
    }
    remainingCostNanos -= costNanos;
    return scheduler.submitStep(priority, stepDeadlineNanos, costNanos, step);
  }

  /** Blocks offloaded work until it may send or receive {@code byteCount} bytes. */
  public void awaitTransfer(int byteCount) {
    var started = new CountDownLatch(1);
    loop.execute(() -> submitStep(byteCount * TRANSFER_NANOS_PER_BYTE, started::countDown));
    loop.awaitLatch(started, MAX_TRANSFER_PAUSE);
  }
}
