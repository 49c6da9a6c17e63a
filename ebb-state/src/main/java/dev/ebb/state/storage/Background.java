package dev.ebb.state.storage;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs blocking I/O off the loop and reports back on it. After {@link #close}, reports stop. */
public final class Background {
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(50);
  private static final int MAX_DELAY_DOUBLINGS = 5;

  private final EventLoop loop;
  private boolean isClosed;

  public Background(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code work} at once. Any failure other than an {@link IOException} is a bug. */
  public <T> void run(Callable<T> work, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    report(loop.offload(work), onSuccess, onFailure);
  }

  /** Like {@link #run}, for work that yields the CPU to the loop unless it is urgent. */
  public <T> void runAtPriority(
      boolean isUrgent, Callable<T> work, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    report(isUrgent ? loop.offload(work) : loop.offloadAtLowPriority(work), onSuccess, onFailure);
  }

  /** Runs {@code action} after a delay that grows with {@code failureCount}, which starts at 1. */
  public void scheduleRetry(int failureCount, Runnable action) {
    schedule(
        FIRST_RETRY_DELAY.multipliedBy(1L << Math.min(failureCount - 1, MAX_DELAY_DOUBLINGS)),
        action);
  }

  public Cancellable schedule(Duration delay, Runnable action) {
    return loop.schedule(delay, () -> runUnlessClosed(action));
  }

  /** Returns whether to log a repeated failure: the first, second, fourth and so on. */
  public static boolean shouldLog(int failureCount) {
    return Integer.bitCount(failureCount) == 1;
  }

  public void close() {
    isClosed = true;
  }

  <T> void report(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    loop.whenComplete(
        future,
        result -> runUnlessClosed(() -> onSuccess.accept(result)),
        failure -> runUnlessClosed(() -> onFailure.accept(requireIoFailure(failure))));
  }

  private static IOException requireIoFailure(Throwable failure) {
    return switch (failure) {
      case IOException e -> e;
      case UncheckedIOException e -> new IOException(e);
      default -> throw new IllegalStateException("background work on state failed", failure);
    };
  }

  private void runUnlessClosed(Runnable action) {
    if (!isClosed) {
      action.run();
    }
  }
}
