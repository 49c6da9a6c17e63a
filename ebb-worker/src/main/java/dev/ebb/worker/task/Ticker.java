package dev.ebb.worker.task;

import dev.ebb.cluster.control.TickSchedule;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.InputSchedule;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a worker's ticks, at the times of the cluster's {@link TickSchedule}. */
public final class Ticker implements AutoCloseable {

  /** About the time that a commit and a producer's reaction take. */
  private static final long MIN_EXTRA_TICK_SPACING_NANOS = Duration.ofMillis(15).toNanos();

  private final EventLoop loop;
  private final Supplier<TickSchedule> schedule;
  private final Runnable action;
  private final InputTimer inputTimer;
  private @Nullable Cancellable timer;
  private Cancellable extraTickTimer = () -> {};
  private long tickNanos;

  public Ticker(EventLoop loop, Supplier<TickSchedule> schedule, Runnable action) {
    this.loop = loop;
    this.schedule = schedule;
    this.action = action;
    inputTimer = new InputTimer(loop);
  }

  public boolean isStarted() {
    return timer != null;
  }

  public void start() {
    tickNanos = loop.getNanoTime();
    scheduleTick();
  }

  public InputSchedule getInputSchedule() {
    return inputTimer;
  }

  @Override
  public void close() {
    extraTickTimer.cancel();
    if (timer != null) {
      timer.cancel();
    }
  }

  private void runTick() {

    scheduleTick();
    long intervalNanos = schedule.get().intervalNanos();
    inputTimer.startInterval(intervalNanos, tickNanos);
    long tickCount =
        Math.clamp(
            intervalNanos / MIN_EXTRA_TICK_SPACING_NANOS, 1, inputTimer.takeRequestedTickCount());
    scheduleExtraTicks(tickCount - 1, Duration.ofNanos(intervalNanos / tickCount));
    action.run();
  }

  private void scheduleExtraTicks(long count, Duration spacing) {
    extraTickTimer.cancel();
    if (count > 0) {
      extraTickTimer =
          loop.schedule(
              spacing,
              () -> {
                scheduleExtraTicks(count - 1, spacing);
                action.run();
              });
    }
  }

  private void scheduleTick() {
    TickSchedule current = schedule.get();
    long nowNanos = loop.getNanoTime();
    // A small shift of the schedule must not repeat the last tick.
    long minDelayNanos = Math.max(0, tickNanos + current.intervalNanos() / 4 - nowNanos);
    tickNanos = current.findPhaseNanos(0, nowNanos + minDelayNanos);
    timer = loop.schedule(Duration.ofNanos(tickNanos - nowNanos), this::runTick);
  }
}
