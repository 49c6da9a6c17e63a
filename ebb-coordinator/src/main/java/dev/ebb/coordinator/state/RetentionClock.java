package dev.ebb.coordinator.state;

import java.util.ArrayList;
import java.util.List;

/**
 * The cluster's clock for decisions that delete data. It advances with the uptime, which is the
 * time for which the cluster has had a leader. It ignores a forward jump of the workers' clocks,
 * which downtime looks like too, until the jump has lasted for the retention in question. By then,
 * everything from before the jump has expired anyway.
 *
 * @param periods ascending in both fields
 */
public record RetentionClock(List<Period> periods) {
  static final RetentionClock EMPTY = new RetentionClock(List.of());

  /** A smaller step extends the last period, so that jitter and drift add few periods. */
  private static final long MIN_JUMP_MS = 1000;

  /** Until the uptime {@code endMs}, the slowest clock was {@code offsetMs} ahead of the uptime. */
  public record Period(long offsetMs, long endMs) {}

  public long getUptimeMs() {
    return periods.isEmpty() ? 0 : periods.getLast().endMs;
  }

  /**
   * Returns the time of the last sample without the forward jumps of the last {@code retentionMs},
   * or 0 before the first sample.
   */
  public long getTimeMs(long retentionMs) {
    return periods.stream()
        .filter(period -> getUptimeMs() - period.endMs <= retentionMs)
        .findFirst()
        .map(period -> getUptimeMs() + period.offsetMs)
        .orElse(0L);
  }

  RetentionClock addSample(long uptimeMs, long offsetMs) {
    var updated = new ArrayList<>(periods);
    long minOffsetMs = offsetMs;
    while (!updated.isEmpty() && updated.getLast().offsetMs > minOffsetMs - MIN_JUMP_MS) {
      minOffsetMs = Math.min(minOffsetMs, updated.removeLast().offsetMs);
    }
    updated.add(new Period(minOffsetMs, Math.max(uptimeMs, getUptimeMs())));
    return new RetentionClock(List.copyOf(updated));
  }
}
