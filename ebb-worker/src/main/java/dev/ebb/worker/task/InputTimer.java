package dev.ebb.worker.task;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.InputSchedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Prompts producers early enough for their requests to arrive, and be processed, before a tick. */
final class InputTimer implements InputSchedule {
  private static final long MIN_REACTION_NANOS = Duration.ofMillis(8).toNanos();

  /** About this share of a loop's work lies between a producer's request and the commit. */
  private static final double INPUT_WORK_SHARE = 0.6;

  private static final double TICK_WEIGHT = 0.05;

  // These steps are in balance at the 99th percentile. A slower request is a whole interval late.
  private static final long STEP_DOWN_NANOS = 10_000;
  private static final long STEP_UP_NANOS = 99 * STEP_DOWN_NANOS;

  private final EventLoop loop;
  private final List<Runnable> actions = new ArrayList<>();
  private long busyNanosAtTick;
  private double meanBusyNanos;
  private long reactionP99Nanos;
  private long leadNanos = MIN_REACTION_NANOS;

  InputTimer(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public long getLeadNanos() {
    return leadNanos;
  }

  @Override
  public void recordReactionTime(long reactionNanos) {
    reactionP99Nanos += reactionNanos > reactionP99Nanos ? STEP_UP_NANOS : -STEP_DOWN_NANOS;
  }

  @Override
  public void whenInputIsDue(Runnable action) {
    actions.add(action);
  }

  /** Starts the interval of {@code intervalNanos} that ends at {@code nextTickNanos}. */
  void startInterval(long intervalNanos, long nextTickNanos) {
    long busyNanos = Math.min(loop.getBusyNanos() - busyNanosAtTick, intervalNanos);
    busyNanosAtTick = loop.getBusyNanos();
    meanBusyNanos += TICK_WEIGHT * (busyNanos - meanBusyNanos);
    // The estimate also falls while there are no samples.
    reactionP99Nanos = Math.clamp(reactionP99Nanos - STEP_DOWN_NANOS, 0, intervalNanos);
    leadNanos =
        Math.max(reactionP99Nanos, MIN_REACTION_NANOS + (long) (INPUT_WORK_SHARE * meanBusyNanos));
    if (!actions.isEmpty()) {
      List<Runnable> dueActions = List.copyOf(actions);
      actions.clear();
      long delayNanos = Math.max(0, nextTickNanos - leadNanos - loop.getNanoTime());
      loop.schedule(Duration.ofNanos(delayNanos), () -> dueActions.forEach(Runnable::run));
    }
  }
}
