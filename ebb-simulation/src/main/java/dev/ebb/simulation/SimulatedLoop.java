package dev.ebb.simulation;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.ClusterClock;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** An event loop whose actions are events of the {@link Scheduler}. */
final class SimulatedLoop implements EventLoop {

  /** Timers take time, so that an action that keeps rescheduling itself lets the clock advance. */
  private static final long MIN_TIMER_NANOS = 20_000;

  private static final long PREEMPTION_NANOS = 2_000_000;
  private static final long OFFLOAD_NANOS = 100_000;
  private static final long LOW_PRIORITY_OFFLOAD_NANOS = 500_000;

  private final Scheduler scheduler;
  private final Machine machine;
  private final RandomGenerator random;
  private final Queue<Runnable> readyActions = new ArrayDeque<>();
  private boolean isPaused;
  private boolean isStopped;
  private boolean isBlocked;
  private long busyNanos;

  SimulatedLoop(Scheduler scheduler, Machine machine) {
    this.machine = machine;
    this.scheduler = scheduler;
    random = scheduler.getRandom().split();
  }

  @Override
  public long getNanoTime() {
    long elapsedNanos = machine.drawPreemption() ? PREEMPTION_NANOS : scheduler.getClockReadNanos();
    busyNanos += elapsedNanos;
    return scheduler.advanceClock(elapsedNanos);
  }

  @Override
  public ClusterClock getClusterClock() {
    return machine.getClusterClock();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable action) {
    if (!isStopped) {
      readyActions.add(action);
      scheduler.schedule(0, this::runNext);
    }
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable action) {
    var timer = new Timer();
    timer.start(delay, action);
    return timer;
  }

  @Override
  public Cancellable schedulePeriodically(Duration period, Runnable action) {
    var timer = new Timer();
    timer.startPeriodically(period, action);
    return timer;
  }

  @Override
  public <T> CompletableFuture<T> offload(Callable<T> work) {
    return offload(work, OFFLOAD_NANOS);
  }

  private <T> CompletableFuture<T> offload(Callable<T> work, long minDelayNanos) {
    var future = new CompletableFuture<T>();
    // Two separate delays, so that a crash can come between the effect and its completion.
    executeAfter(
        scheduler.drawDelay(minDelayNanos) + scheduler.drawUpTo(machine.getMaxIoDelayNanos()),
        () -> {
          long delayNanos = scheduler.drawDelay(minDelayNanos);
          var _ = scheduler.takeWorkBlocker(); // A call on a loop may have left one.
          Runnable completion = runWork(work, future);
          var _ = scheduler.takeWorkBlocker().thenRun(() -> executeAfter(delayNanos, completion));
        });
    return future;
  }

  @Override
  public <T> CompletableFuture<T> offloadAtLowPriority(Callable<T> work) {
    return offload(work, LOW_PRIORITY_OFFLOAD_NANOS);
  }

  /** Offloaded work runs at one instant of simulated time. */
  @Override
  public void awaitLatch(CountDownLatch latch, Duration timeout) {}

  @Override
  public long getBusyNanos() {
    return busyNanos;
  }

  /** A blocked loop computes. */
  @Override
  public LongSupplier getCpuTimeSampler() {
    return () -> isBlocked ? scheduler.getNowNanos() : 0;
  }

  void setPaused(boolean newValue) {
    isPaused = newValue;
    readyActions.forEach(_ -> scheduler.schedule(0, this::runNext));
  }

  /** See {@link Machine#blockLoop}. */
  void block(Duration duration) {
    long endNanos = scheduler.getNowNanos() + duration.toNanos();
    isBlocked = true;
    while (isBlocked && !isStopped) {
      isBlocked = scheduler.runNext(endNanos);
    }
    if (isStopped) {
      SimulatedLoop.<RuntimeException>throwUnchecked(new ProcessEnd());
    }
    busyNanos += duration.toNanos();
    scheduler.setRunningHost(machine.getHost());
    setPaused(isPaused);
  }

  void stop() {
    isStopped = true;
    readyActions.clear();
  }

  /** Runs {@code work}, and returns the action that completes {@code future} with its outcome. */
  private static <T> Runnable runWork(Callable<T> work, CompletableFuture<T> future) {
    try {
      T result = work.call();
      return () -> future.complete(result);
    } catch (Exception failure) {
      return () -> future.completeExceptionally(failure);
    }
  }

  private void executeAfter(long delayNanos, Runnable action) {
    scheduler.schedule(delayNanos, () -> execute(action));
  }

  private void runNext() {
    if (isPaused || isBlocked || readyActions.isEmpty()) {
      return;
    }
    scheduler.setRunningHost(machine.getHost());
    try {
      runAction(readyActions.remove());
    } catch (PowerLossError | ProcessEnd _) {
      // The machine has already stopped this loop.
    } catch (RuntimeException failure) {
      machine.handleFailure(failure);
    }
  }

  private static void runAction(Runnable action) throws ProcessEnd {
    action.run();
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void throwUnchecked(Throwable throwable) throws T {
    throw (T) throwable;
  }

  /** Unwinds a blocked action of a process that has ended. No handler of errors catches it. */
  private static final class ProcessEnd extends Throwable {}

  private final class Timer implements Cancellable {
    private boolean isCancelled;

    void start(Duration delay, Runnable action) {
      executeAfter(
          Math.max(delay.toNanos(), MIN_TIMER_NANOS),
          () -> {
            if (!isCancelled) {
              action.run();
            }
          });
    }

    void startPeriodically(Duration period, Runnable action) {
      start(
          period,
          () -> {
            action.run();
            startPeriodically(period, action);
          });
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }
}
