package dev.ebb.worker.commit;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs an action at a deadline that can be changed. */
final class DeadlineTimer implements AutoCloseable {
  private final EventLoop loop;
  private final Runnable action;
  private @Nullable Cancellable timer;
  private long deadlineNanos;
  private boolean isClosed;

  DeadlineTimer(EventLoop loop, Runnable action) {
    this.loop = loop;
    this.action = action;
  }

  /** Replaces the deadline. One in the past expires after the loop's next poll. */
  void setDeadline(long nanos) {
    if (isClosed || (timer != null && nanos == deadlineNanos)) {
      return;
    }
    cancel();
    deadlineNanos = nanos;
    timer =
        loop.schedule(
            Duration.ofNanos(Math.max(0, nanos - loop.getNanoTime())),
            () -> {
              timer = null;
              action.run();
            });
  }

  void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  @Override
  public void close() {
    isClosed = true;
    cancel();
  }
}
