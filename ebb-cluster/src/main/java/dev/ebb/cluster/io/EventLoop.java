package dev.ebb.cluster.io;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A single thread and its clock. A component belongs to one loop and needs no locks. An exception
 * that escapes an action is a bug, and stops the node.
 */
public interface EventLoop extends Executor {
  /** Returns monotonic time, for durations. */
  long getNanoTime();

  /** Returns the cluster's time, which jumps only if the clocks of most nodes do. */
  default long getWallTimeMs() {
    return getClusterClock().getTimeMs();
  }

  /** Returns the clock that all loops of this process share. */
  ClusterClock getClusterClock();

  RandomGenerator getRandom();

  /** Runs {@code action} on this loop, in submission order. Any thread may call it. */
  @Override
  void execute(Runnable action);

  /**
   * Runs {@code action} after {@code delay}. Even with a zero delay, pending I/O is served first.
   */
  Cancellable schedule(Duration delay, Runnable action);

  /** Runs {@code action} repeatedly, with {@code period} between the runs. */
  Cancellable schedulePeriodically(Duration period, Runnable action);

  /**
   * Runs blocking {@code work} on another thread at once, and completes the future on this loop.
   * The caller bounds how many calls are outstanding.
   */
  <T> CompletableFuture<T> offload(Callable<T> work);

  /**
   * Like {@link #offload}, for the work that the current message asks for. The thread of that
   * message's connection may run it, and reads no further message meanwhile.
   */
  default <T> CompletableFuture<T> offloadToConnection(Callable<T> work) {
    return offload(work);
  }

  /** Like {@link #offload}, on a thread that gets little CPU time while an event loop is busy. */
  <T> CompletableFuture<T> offloadAtLowPriority(Callable<T> work);

  /**
   * Runs the first of {@code actions} here and the others on further threads, and returns when all
   * have ended. They must share no mutable state, and use only this loop's clocks and {@link
   * #execute}. A loop without further threads runs them one after the other.
   */
  default void runInParallel(List<? extends Runnable> actions) {
    actions.forEach(Runnable::run);
  }

  /** Returns the fraction of the largest possible heap that is in use, garbage included. */
  default double getHeapUsage() {
    return 0;
  }

  /** Runs {@code action} on a stack that is many times the usual size, and waits for it. */
  default void runOnLargeStack(Runnable action) {
    action.run();
  }

  /** Returns a function, for any thread, that gives the calling thread's stack at that time. */
  default Supplier<StackTraceElement[]> getStackSampler() {
    return () -> new StackTraceElement[0];
  }

  /**
   * Returns an action, for any thread, that interrupts the calling thread. An interrupt closes any
   * file channel that this thread uses before the loop's next action.
   */
  default Runnable getInterrupter() {
    return () -> {};
  }

  /** Clears the calling thread's interrupt status, between two parts of offloaded work. */
  default void clearInterrupt() {}

  /**
   * Returns a function, for any thread, that gives the calling thread's CPU time in nanoseconds.
   */
  default LongSupplier getCpuTimeSampler() {
    return () -> 0;
  }

  /**
   * Blocks the caller, which must be offloaded work, until {@code latch} opens or {@code timeout}
   * ends.
   */
  void awaitLatch(CountDownLatch latch, Duration timeout);

  /** Returns the total time that this loop has spent not waiting for work. */
  long getBusyNanos();

  /**
   * Runs one of the two callbacks on this loop when {@code future} completes. Unlike a dependent
   * future, it does not swallow an exception that a callback throws.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The callbacks run outside the dependent future.
  default <T extends @Nullable Object> void whenComplete(
      CompletableFuture<T> future, Consumer<? super T> onSuccess, Consumer<Throwable> onFailure) {
    future.whenComplete(
        (value, failure) ->
            execute(
                () -> {
                  if (failure == null) {
                    onSuccess.accept(value);
                  } else {
                    Throwable cause = failure.getCause();
                    onFailure.accept(
                        failure instanceof CompletionException && cause != null ? cause : failure);
                  }
                }));
  }

  /** Like {@link #whenComplete}, for a future whose failure is a bug. */
  default <T extends @Nullable Object> void whenSucceeded(
      CompletableFuture<T> future, Consumer<? super T> onSuccess) {
    whenComplete(
        future,
        onSuccess,
        failure -> {
          throw new IllegalStateException("unexpected asynchronous failure", failure);
        });
  }
}
