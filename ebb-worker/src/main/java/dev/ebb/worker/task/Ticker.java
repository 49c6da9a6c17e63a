package dev.ebb.worker.task;

import dev.ebb.cluster.control.TickSchedule;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.InputSchedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a worker's ticks, at the times of the cluster's {@link TickSchedule}. */
public final class Ticker implements InputSchedule, AutoCloseable {
  /** About this share of a loop's work lies between a producer's request and the commit. */
  private static final double INPUT_WORK_SHARE = 0.6;

  private static final double TICK_WEIGHT = 0.05;

  private final EventLoop loop;
  private final Supplier<TickSchedule> schedule;
  private final Runnable action;
  private final List<Runnable> inputActions = new ArrayList<>();
  private @Nullable Cancellable timer;
  private long tickNanos;
  private long busyNanosAtTick;
  private double meanBusyShare;

  public Ticker(EventLoop loop, Supplier<TickSchedule> schedule, Runnable action) {
    this.loop = loop;
    this.schedule = schedule;
    this.action = action;
  }

  public boolean isStarted() {
    return timer != null;
  }

  public void start() {
    tickNanos = loop.getNanoTime();
    scheduleTick();
  }

  @Override
  public void whenInputIsDue(Runnable inputAction) {
    inputActions.add(inputAction);
  }

  @Override
  public void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void runTick() {
    long busyNanos = loop.getBusyNanos();
    double busyShare = (double) (busyNanos - busyNanosAtTick) / schedule.get().intervalNanos();
    meanBusyShare += TICK_WEIGHT * (Math.min(busyShare, 1) - meanBusyShare);
    busyNanosAtTick = busyNanos;
    scheduleTick();
    scheduleInputActions();
    action.run();
  }

  private void scheduleInputActions() {
    if (inputActions.isEmpty()) {
      return;
    }
    List<Runnable> actions = List.copyOf(inputActions);
    inputActions.clear();
    long workNanos = (long) (INPUT_WORK_SHARE * meanBusyShare * schedule.get().intervalNanos());
    long delayNanos = tickNanos - workNanos - REACTION_TIME.toNanos() - loop.getNanoTime();
    loop.schedule(Duration.ofNanos(Math.max(0, delayNanos)), () -> actions.forEach(Runnable::run));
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
