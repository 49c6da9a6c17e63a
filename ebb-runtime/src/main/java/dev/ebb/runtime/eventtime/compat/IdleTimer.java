package dev.ebb.runtime.eventtime.compat;

/**
 * How long a partition's ordinary producers have sent nothing. The time adds up in steps of limited
 * length, and without the time of each {@link Stall}.
 */
public record IdleTimer(long idleMs, long lastStepTimeMs) {
  static final IdleTimer UNSTARTED = new IdleTimer(0, 0);

  private static final int STEP_COUNT = 10;

  static IdleTimer start(long nowMs) {
    return new IdleTimer(0, nowMs);
  }

  boolean hasExpired(long timeoutMs) {
    return idleMs >= timeoutMs;
  }

  long getNextStepTimeMs(long timeoutMs) {
    return hasExpired(timeoutMs)
        ? Long.MAX_VALUE
        : lastStepTimeMs + Math.min(getStepMs(timeoutMs), timeoutMs - idleMs);
  }

  IdleTimer advanceTime(long timeoutMs, long nowMs) {
    if (lastStepTimeMs == 0) {
      return start(nowMs);
    }
    return nowMs < getNextStepTimeMs(timeoutMs)
        ? this
        : new IdleTimer(idleMs + Math.min(nowMs - lastStepTimeMs, 2 * getStepMs(timeoutMs)), nowMs);
  }

  IdleTimer applyStall(Stall stall, long timeoutMs, long nowMs) {
    if (lastStepTimeMs == 0 || hasExpired(timeoutMs)) {
      return this;
    }
    return stall.restartsIdleTime()
        ? start(nowMs)
        : new IdleTimer(idleMs, Math.min(lastStepTimeMs + stall.durationMs(), nowMs));
  }

  private static long getStepMs(long timeoutMs) {
    return Math.ceilDiv(timeoutMs, STEP_COUNT);
  }
}
