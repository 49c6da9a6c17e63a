package dev.ebb.worker.warmup;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * Admits the first handovers to a new JVM in steps. Each brings connections, code to compile and a
 * short backlog, and all at once would saturate the worker for seconds.
 */
final class HandoverRamp {
  private static final int STEP_COUNT = 4;

  /** A handover and the redirects of its producers take about this long. */
  private static final Duration STEP_DURATION = Duration.ofMillis(400);

  /** A backlog prolongs a step to at most this multiple, since the sources may be overloaded. */
  private static final int MAX_STEP_FACTOR = 3;

  private final EventLoop loop;
  private final BooleanSupplier hasBacklog;
  private final ArrayDeque<Runnable> waiters = new ArrayDeque<>();
  private int stepSize;
  private boolean isInStep;

  HandoverRamp(EventLoop loop, BooleanSupplier hasBacklog) {
    this.loop = loop;
    this.hasBacklog = hasBacklog;
  }

  /** Runs {@code handover} in its step, and never within this call. */
  void addHandover(Runnable handover) {
    waiters.add(handover);
    stepSize = Math.max(stepSize, Math.ceilDiv(waiters.size(), STEP_COUNT));
    if (!isInStep) {
      isInStep = true;
      loop.execute(this::startStep);
    }
  }

  private void startStep() {
    isInStep = !waiters.isEmpty();
    if (isInStep) {
      for (int index = 0; index < stepSize && !waiters.isEmpty(); index++) {
        waiters.removeFirst().run();
      }
      awaitStepEnd(/* factor= */ 1);
    }
  }

  private void awaitStepEnd(int factor) {
    loop.schedule(
        STEP_DURATION,
        () -> {
          if (factor < MAX_STEP_FACTOR && hasBacklog.getAsBoolean()) {
            awaitStepEnd(factor + 1);
          } else {
            startStep();
          }
        });
  }
}
