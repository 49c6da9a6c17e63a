package dev.ebb.worker.scheduler;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Pauses the tasks of a worker with very slow calls during a handover, each step of which would
 * otherwise wait for one such call. Any task may have the next, so all of them wait.
 */
public final class HandoverPriority {
  private static final long SLOW_TURN_NANOS = Duration.ofMillis(200).toNanos();

  /** One slow turn may be due to a garbage collection, so it takes two within this time. */
  private static final long WINDOW_NANOS = Duration.ofSeconds(5).toNanos();

  private final EventLoop loop;
  private final Runnable onReleased;
  private final Set<Object> handovers = new HashSet<>();
  private long lastSlowTurnNanos;
  private long slowUntilNanos;

  HandoverPriority(EventLoop loop, Runnable onReleased) {
    this.loop = loop;
    this.onReleased = onReleased;
    slowUntilNanos = loop.getNanoTime();
    lastSlowTurnNanos = slowUntilNanos - WINDOW_NANOS;
  }

  /** Counts a handover until the result is cancelled, or for at most {@code timeout}. */
  public Cancellable addHandover(Duration timeout) {
    var handover = new Object();
    handovers.add(handover);
    Runnable release =
        () -> {
          if (handovers.remove(handover)) {
            onReleased.run();
          }
        };
    loop.schedule(timeout, release);
    return release::run;
  }

  void recordTurn(long durationNanos) {
    if (durationNanos >= SLOW_TURN_NANOS) {
      long nowNanos = loop.getNanoTime();
      if (nowNanos - durationNanos - lastSlowTurnNanos < WINDOW_NANOS) {
        slowUntilNanos = nowNanos + WINDOW_NANOS;
      }
      lastSlowTurnNanos = nowNanos;
    }
  }

  boolean isPausingTasks() {
    return !handovers.isEmpty() && loop.getNanoTime() - slowUntilNanos < 0;
  }
}
