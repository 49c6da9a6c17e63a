package dev.ebb.cluster.background;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Paces all work of a worker that no record waits for. A low thread priority is not enough: on a
 * small VM, most of a byte's cost falls on the kernel and the hypervisor.
 *
 * <p>A {@link BackgroundJob} submits short steps, each with an estimate of its CPU time. They start
 * in order of priority while no task is runnable, at the rate of the budget: the share of a core
 * that the worker leaves unused. Beside runnable tasks they get only {@link #RESERVED_SHARE}. A
 * step whose deadline has passed starts regardless, and so does every step on a worker without
 * tasks.
 */
public final class BackgroundScheduler implements AutoCloseable {
  /** The least budget, which the planner leaves free on every worker. */
  public static final double RESERVED_SHARE = 0.05;

  /** Background work fills a worker up to this load, beyond which records would queue. */
  private static final double MAX_LOAD = 0.7;

  /** From here on, the load no longer shows by how much the budget is too large. */
  private static final double SATURATED_LOAD = 0.95;

  /** Overdue steps delay the others by at most this long after the last of them. */
  private static final long MAX_DEBT_NANOS = Duration.ofSeconds(1).toNanos();

  static final long IDLE_POLL_NANOS = Duration.ofMillis(2).toNanos();

  /** What the worker's tasks need of its loop. */
  public enum Foreground {
    NO_TASKS,
    IDLE,
    RUNNABLE
  }

  /** The kinds of background work, most important first. */
  public enum Priority {
    /** Bounds the replay after a failure, and holds the locks that migrations wait for. */
    CHECKPOINT,
    MIGRATION,
    /** Spares a standby its misses, in case it is promoted. */
    PREFETCH,
    WARM_UP,
    MERGE,
    /** Only saves later reads, such as a download. */
    CACHING,

    /** Copies runs to a further disk, in case the object store fails. */
    REPLICATION;

    /** Returns whether such work only prepares for a move or a failure. */
    private boolean isOptional() {
      return this == PREFETCH || this == WARM_UP || this == REPLICATION;
    }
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
  private final TransferQueue transfers;
  private Supplier<Foreground> foreground = () -> Foreground.IDLE;
  private Cancellable timer = () -> {};
  private double budgetShare = MAX_LOAD;
  private double workerLoad;
  private long nextStartNanos;

  /** The time of the next step at {@link #RESERVED_SHARE}. */
  private long reservedStartNanos;

  /** How long the steps of this interval have waited for runnable tasks. */
  private long intervalWaitNanos;

  private long intervalStartNanos;
  private long intervalCostNanos;
  private long stepCount;
  private boolean isClosed;

  public BackgroundScheduler(EventLoop loop) {
    this.loop = loop;
    originNanos = loop.getNanoTime();
    transfers = new TransferQueue(loop, this);
  }

  /** Sets what is asked before each step. */
  public void setForeground(Supplier<Foreground> supplier) {
    foreground = supplier;
  }

  public boolean hasRunnableTasks() {
    return foreground.get() == Foreground.RUNNABLE;
  }

  public TransferQueue getTransfers() {
    return transfers;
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
    workerLoad = load;
    long intervalNanos = Math.max(nowNanos - intervalStartNanos, 1);
    double usedShare =
        (double) intervalCostNanos
            / Math.max(intervalNanos - intervalWaitNanos, intervalNanos / 2 + 1);
    // A half step converges even where steps cost thrice their estimates.
    double nextShare = load >= SATURATED_LOAD ? 0 : usedShare + (MAX_LOAD - load) / 2;
    budgetShare = Math.max(nextShare, RESERVED_SHARE);
    intervalStartNanos = nowNanos;
    intervalCostNanos = 0;
    intervalWaitNanos = 0;
  }

  /** Returns the latest argument of {@link #setWorkerLoad}. */
  public double getWorkerLoad() {
    return workerLoad;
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

  boolean isClosed() {
    return isClosed;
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

  /** Delays the next step. */
  void addCost(long costNanos) {
    if (foreground.get() != Foreground.NO_TASKS) {
      nextStartNanos = postponeStart(nextStartNanos, costNanos / budgetShare);
      reservedStartNanos = postponeStart(reservedStartNanos, costNanos / RESERVED_SHARE);
      intervalCostNanos += costNanos;
      restartTimer();
    }
  }

  private long postponeStart(long startNanos, double delayNanos) {
    long nowNanos = getElapsedNanos();
    return Math.min(Math.max(startNanos, nowNanos) + (long) delayNanos, nowNanos + MAX_DEBT_NANOS);
  }

  private void runNextStep() {
    long nowNanos = getElapsedNanos();
    Step step = chooseStep(nowNanos);
    if (step == null) {
      nextStartNanos = nowNanos + IDLE_POLL_NANOS;
      intervalWaitNanos += IDLE_POLL_NANOS;
      restartTimer();
      return;
    }
    reservedStartNanos = Math.min(reservedStartNanos, nowNanos);
    addCost(step.costNanos);
    removeStep(step);
    step.action.run();
  }

  /** Returns null if all steps must wait for the runnable tasks. */
  private @Nullable Step chooseStep(long nowNanos) {
    if (stepsByDeadline.getFirst().deadlineNanos <= nowNanos) {
      return stepsByDeadline.getFirst();
    }
    if (!hasRunnableTasks()) {
      return stepsByPriority.getFirst();
    }
    return nowNanos < reservedStartNanos
        ? null
        : stepsByPriority.stream()
            .filter(step -> !step.priority.isOptional())
            .findFirst()
            .orElse(null);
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
