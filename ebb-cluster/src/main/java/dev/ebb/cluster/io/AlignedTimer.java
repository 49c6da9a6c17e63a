package dev.ebb.cluster.io;

import java.time.Duration;

/**
 * Runs an action at the multiples of a period on its loop's clock. A node's permanent timers are of
 * this kind, so that they share a wake-up, and its messages to the leader share a packet.
 */
public final class AlignedTimer implements Cancellable {
  private final EventLoop loop;
  private final Duration period;
  private final Runnable action;
  private Cancellable nextRun;

  public AlignedTimer(EventLoop loop, Duration period, Runnable action) {
    this.loop = loop;
    this.period = period;
    this.action = action;
    nextRun = scheduleOnce(loop, period, this::runAction);
  }

  /** Runs {@code action} at the multiple of {@code period} that is nearest to a period from now. */
  public static Cancellable scheduleOnce(EventLoop loop, Duration period, Runnable action) {
    long halfNanos = period.toNanos() / 2;
    long delayNanos = halfNanos + Math.floorMod(-loop.getNanoTime() - halfNanos, period.toNanos());
    return loop.schedule(Duration.ofNanos(delayNanos), action);
  }

  @Override
  public void cancel() {
    nextRun.cancel();
  }

  private void runAction() {
    nextRun = scheduleOnce(loop, period, this::runAction);
    action.run();
  }
}
