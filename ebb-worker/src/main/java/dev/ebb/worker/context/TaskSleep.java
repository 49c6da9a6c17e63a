package dev.ebb.worker.context;

import java.util.function.LongConsumer;

/** The time until which ticks skip an idle task. */
public final class TaskSleep {
  /** It is 0 while the task is awake. */
  private long endMs;

  private long skippedTickMs;
  private LongConsumer idleTimeListener = _ -> {};

  /** {@code listener} receives the time of the last skipped tick when the task wakes up. */
  public void observeIdleTime(LongConsumer listener) {
    idleTimeListener = listener;
  }

  public boolean isAsleep() {
    return endMs != 0;
  }

  public void sleepUntil(long timeMs) {
    endMs = Math.max(1, timeMs);
  }

  /** Ends a sleep at {@code timeMs} at the latest. */
  public void limitSleep(long timeMs) {
    endMs = Math.min(endMs, Math.max(1, timeMs));
  }

  /** Returns false if the task needs the tick at {@code nowMs}. */
  public boolean trySkipTick(long nowMs) {
    if (nowMs >= endMs) {
      return false;
    }
    skippedTickMs = nowMs;
    return true;
  }

  /** It must precede every change that a tick may have to act on. */
  public void wakeUp() {
    if (endMs != 0) {
      endMs = 0;
      if (skippedTickMs != 0) {
        idleTimeListener.accept(skippedTickMs);
        skippedTickMs = 0;
      }
    }
  }
}
