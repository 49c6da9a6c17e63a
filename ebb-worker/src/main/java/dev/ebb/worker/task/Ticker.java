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

  private final EventLoop loop;
  private final Supplier<TickSchedule> schedule;
  private final Runnable action;
  private final InputTimer inputTimer;
  private @Nullable Cancellable timer;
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
    if (timer != null) {
      timer.cancel();
    }
  }

  private void runTick() {

    scheduleTick();
    inputTimer.startInterval(schedule.get().intervalNanos(), tickNanos);
    action.run();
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
