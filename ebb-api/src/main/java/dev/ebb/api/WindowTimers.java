package dev.ebb.api;

/** The calls of {@link Stage.WindowTimerContext}, for any context. */
final class WindowTimers {
  private WindowTimers() {}

  static void shareTimer(KeyedContext<?, ?> context, long timeMs) {
    if (context instanceof Stage.WindowTimerContext timers) {
      timers.shareTimer(timeMs);
    }
  }

  /** The caller must then set the timer at {@code toMs}. */
  static void moveTimer(KeyedContext<?, ?> context, long fromMs, long toMs) {
    if (context instanceof Stage.WindowTimerContext timers) {
      timers.moveTimer(fromMs, toMs);
    } else {
      context.deleteTimer(fromMs);
    }
  }
}
