package dev.ebb.worker.commit;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.function.Supplier;

/**
 * Detects the end of a wave, in which each of many senders delivers its input of one flush
 * interval. A sender is due an interval after its previous input. The action runs when no further
 * sender is due, or at a timeout after the first input. A straggler then causes another run. An
 * input that is older than usual has used up that much of the timeout.
 */
public final class RoundTrigger implements AutoCloseable {
  /** The timeout is also the least mean time between runs, so this bounds the cost of commits. */
  private static final int TIMEOUTS_PER_INTERVAL = 3;

  private static final double AGE_SMOOTHING = 0.02;

  private final EventLoop loop;
  private final Supplier<Duration> flushInterval;
  private final Runnable action;
  private final DeadlineTimer timer;

  /** The time of each recent sender's latest input, in ascending order. */
  private final LinkedHashMap<Object, Long> inputNanosBySender = new LinkedHashMap<>();

  private boolean hasInput;
  private long timeoutEndNanos;
  private double usualAgeNanos = Double.NaN;
  private long earliestRunNanos;

  public RoundTrigger(EventLoop loop, Supplier<Duration> flushInterval, Runnable action) {
    this.loop = loop;
    this.flushInterval = flushInterval;
    this.action = action;
    timer = new DeadlineTimer(loop, this::runAction);
    earliestRunNanos = loop.getNanoTime();
  }

  /** Returns the longest time for which the first input of a wave waits for the others. */
  static long computeTimeoutNanos(Duration flushInterval) {
    return flushInterval.toNanos() / TIMEOUTS_PER_INTERVAL;
  }

  /** Reports an input. The action never runs within this call. */
  public void onInput(Object sender) {
    onInput(sender, /* ageNanos= */ 0);
  }

  /** Like {@link #onInput(Object)}, for records that entered the cluster {@code ageNanos} ago. */
  void onInput(Object sender, long ageNanos) {
    long nowNanos = loop.getNanoTime();
    if (!hasInput) {
      hasInput = true;
      timeoutEndNanos = nowNanos + getTimeoutNanos();
      inputNanosBySender.values().removeIf(nanos -> getOverdueNanos(nanos) < nowNanos);
    }
    inputNanosBySender.putLast(sender, nowNanos);
    long ownEndNanos = nowNanos + getTimeoutNanos() - measureLatenessNanos(ageNanos);
    timeoutEndNanos = Math.min(timeoutEndNanos, Math.max(ownEndNanos, earliestRunNanos));
    boolean isSenderDue = getDueNanos(inputNanosBySender.firstEntry().getValue()) < timeoutEndNanos;
    timer.setDeadline(isSenderDue ? timeoutEndNanos : earliestRunNanos);
  }

  /** Returns the time until all senders are overdue, which is 0 if no wave is expected. */
  long getNanosUntilOverdue() {
    return inputNanosBySender.isEmpty()
        ? 0
        : Math.max(
            0, getOverdueNanos(inputNanosBySender.lastEntry().getValue()) - loop.getNanoTime());
  }

  /** Cancels the run for the inputs so far, as something else has handled them. */
  void cancelRun() {
    hasInput = false;
    timer.cancel();
  }

  @Override
  public void close() {
    timer.close();
  }

  private void runAction() {
    hasInput = false;
    // A token bucket of size two, so that a single straggler does not wait.
    earliestRunNanos = Math.max(earliestRunNanos + getTimeoutNanos(), loop.getNanoTime());
    action.run();
  }

  private long measureLatenessNanos(long ageNanos) {
    if (Double.isNaN(usualAgeNanos)) {
      usualAgeNanos = (double) ageNanos;
    }
    // A backlog of minutes must not hide the late inputs after it.
    double excessNanos =
        Math.min((double) ageNanos - usualAgeNanos, (double) flushInterval.get().toNanos());
    usualAgeNanos += AGE_SMOOTHING * excessNanos;
    return (long) Math.max(0, excessNanos);
  }

  private long getDueNanos(long inputNanos) {
    return inputNanos + flushInterval.get().toNanos();
  }

  private long getOverdueNanos(long inputNanos) {
    return getDueNanos(inputNanos) + getTimeoutNanos();
  }

  private long getTimeoutNanos() {
    return computeTimeoutNanos(flushInterval.get());
  }
}
