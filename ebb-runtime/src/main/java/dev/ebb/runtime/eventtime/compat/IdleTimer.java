package dev.ebb.runtime.eventtime.compat;

/** How long a partition's ordinary producers had sent nothing. */
public record IdleTimer(long idleMs, long lastStepTimeMs) {
  static final IdleTimer UNSTARTED = new IdleTimer(0, 0);
}
