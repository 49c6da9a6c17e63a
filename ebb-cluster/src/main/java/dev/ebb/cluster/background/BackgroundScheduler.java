package dev.ebb.cluster.background;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.TreeSet;

/**
 * Paces all work of a worker that no record waits for. A low thread priority is not enough: on a
 * small VM, most of a byte's cost falls on the kernel and the hypervisor.
 *
 * <p>A {@link BackgroundJob} submits short steps, each with an estimate of its CPU time. They start
 * in order of priority, at the rate of the budget: the share of a core that the worker leaves
 * unused, and at least {@link #RESERVED_SHARE}. A step whose deadline has passed starts regardless.
 */
public final class BackgroundScheduler implements AutoCloseable {
  /** The least budget, which the planner leaves free on every worker. */
  public static final double RESERVED_SHARE = 0.05;

  /** Background work fills a worker up to this load, beyond which records would queue. */
  private static final double MAX_LOAD = 0.75;

  /** From here on, the load no longer shows by how much the budget is too large. */
  private static final double SATURATED_LOAD = 0.95;

  /** Overdue steps delay the others by at most this long after the last of them. */
  private static final long MAX_DEBT_NANOS = Duration.ofSeconds(1).toNanos();

  /** The kinds of background work, most important first. */
  public enum Priority {
    /** Bounds the replay after a failure, and holds the locks that migrations wait for. */
    CHECKPOINT,
    MIGRATION,
    WARM_UP,
    MERGE,
    /** Only saves later reads, such as a download. */
    CACHING
  }

  private record Step(
      Priority priority, long deadlineNanos, long sequence, long costNanos, Runnable action) {}

  private static final Comparator<Step> BY_DEADLINE =
      Comparator.comparingLong(Step::deadlineNanos).thenComparingLong(Step::sequence);

  private final EventLoop loop;
  private final long originNanos;
  private final TreeSet<Step> stepsByDeadline = new TreeSet<>(BY_DEADLINE);
  private final TreeSet<Step> stepsByPriority =
      new TreeSet<>(Comparator.comparing(Step::priority).thenComparing(BY_DEADLINE));
  private Cancellable timer = () -> {};
  private double budgetShare = MAX_LOAD;
  private long nextStartNanos;
  private long intervalStartNanos;
  private long intervalCostNanos;
  private long stepCount;
  private boolean isClosed;

  public BackgroundScheduler(EventLoop loop) {
    this.loop = loop;
    originNanos = loop.getNanoTime();
  }

  /** Returns a job without a deadline. It needs no closing. */
  public BackgroundJob createJob(Priority priority) {
    return new BackgroundJob(loop, this, priority);
  }

  /**
   * Adapts the budget, and thereby corrects the estimates for this machine. Call it once a second.
   *
   * @param load the busy fraction of the worker's cores since the last call, whatever the cause
   */
  public void setWorkerLoad(double load) {
    long nowNanos = getElapsedNanos();
    double usedShare = (double) intervalCostNanos / Math.max(nowNanos - intervalStartNanos, 1);
    // A half step converges even where steps cost thrice their estimates.
    double nextShare = load >= SATURATED_LOAD ? 0 : usedShare + (MAX_LOAD - load) / 2;
    budgetShare = Math.max(nextShare, RESERVED_SHARE);
    intervalStartNanos = nowNanos;
    intervalCostNanos = 0;
  }

  /** Returns whether the worker leaves more time unused than the reserved share. */
  public boolean hasSpareTime() {
    return budgetShare > RESERVED_SHARE;
  }

  /** Starts no further step. */
  @Override
  public void close() {
    isClosed = true;
    timer.cancel();
  }

  long getElapsedNanos() {
    return loop.getNanoTime() - originNanos;
  }

  Cancellable submitStep(Priority priority, long deadlineNanos, long costNanos, Runnable action) {
    var step = new Step(priority, deadlineNanos, stepCount++, costNanos, action);
    stepsByDeadline.add(step);
    stepsByPriority.add(step);
    restartTimer();
    return () -> removeStep(step);
  }

  private void runNextStep() {
    long nowNanos = getElapsedNanos();
    Step earliest = stepsByDeadline.getFirst();
    Step step = earliest.deadlineNanos <= nowNanos ? earliest : stepsByPriority.getFirst();
    long debtNanos = Math.max(nextStartNanos - nowNanos, 0) + (long) (step.costNanos / budgetShare);
    nextStartNanos = nowNanos + Math.min(debtNanos, MAX_DEBT_NANOS);
    intervalCostNanos += step.costNanos;
    removeStep(step);
    step.action.run();
  }

  private void removeStep(Step step) {
    stepsByDeadline.remove(step);
    stepsByPriority.remove(step);
    restartTimer();
  }

  private void restartTimer() {
    timer.cancel();
    if (!isClosed && !stepsByDeadline.isEmpty()) {
      long startNanos = Math.min(nextStartNanos, stepsByDeadline.getFirst().deadlineNanos);
      long delayNanos = Math.max(startNanos - getElapsedNanos(), 0);
      timer = loop.schedule(Duration.ofNanos(delayNanos), this::runNextStep);
    }
  }
}
