package dev.ebb.worker.commit;

import dev.ebb.cluster.control.TickSchedule;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.InputSchedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a worker's ticks at the times of the cluster's {@link TickSchedule}. Each starts a wave. */
public final class Ticker implements InputSchedule, AutoCloseable {
  private final EventLoop loop;
  private final Supplier<TickSchedule> schedule;
  private final GroupCommit groupCommit;
  private final Runnable action;
  private final List<Runnable> inputActions = new ArrayList<>();
  private @Nullable Cancellable timer;
  private long tickNanos;

  public Ticker(
      EventLoop loop, Supplier<TickSchedule> schedule, GroupCommit groupCommit, Runnable action) {
    this.loop = loop;
    this.schedule = schedule;
    this.action = action;
    this.groupCommit = groupCommit;
  }

  public boolean isStarted() {
    return timer != null;
  }

  public void start() {
    tickNanos = loop.getNanoTime();
    scheduleTick();
  }

  @Override
  public long getStragglerTimeoutNanos() {
    return RoundTrigger.computeTimeoutNanos(Duration.ofNanos(schedule.get().intervalNanos()));
  }

  @Override
  public void onUrgentRequest(Object connection) {
    groupCommit.onUrgentRequest(connection);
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
    scheduleTick();
    List<Runnable> dueActions = List.copyOf(inputActions);
    inputActions.clear();
    dueActions.forEach(Runnable::run);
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
