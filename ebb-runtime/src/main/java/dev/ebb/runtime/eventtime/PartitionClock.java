package dev.ebb.runtime.eventtime;

import dev.ebb.api.EventTimeSettings;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * The latest event time of a partition's ordinary producers. Unlike a connector, they do not say
 * whether they have a backlog, so that is inferred from their event times.
 *
 * @param isStalled whether there has been a stall since their last batch
 */
public record PartitionClock(EventClock clock, boolean isStalled, @Nullable TimeJump jump) {
  public static PartitionClock of(EventClock clock) {
    return new PartitionClock(clock, /* isStalled= */ false, null);
  }

  public long getLatestTimeMs() {
    return Math.max(clock.maxEventTimeMs(), jump == null ? 0 : jump.eventTimeMs());
  }

  /** Returns a time before which {@link #advanceTime} changes nothing. */
  long getUpdateTimeMs() {
    return jump == null ? Long.MAX_VALUE : jump.checkTimeMs();
  }

  public PartitionClock applyStall(
      long durationMs, boolean hasBlockedProducer, long idleTimeoutMs, long nowMs) {
    // Once only current records arrive, a lasting overload must not keep the windows open.
    TimeJump delayed =
        jump != null && endsWithBacklog(jump)
            ? jump.applyStall(durationMs, hasBlockedProducer, idleTimeoutMs, nowMs)
            : jump;
    return new PartitionClock(clock, /* isStalled= */ true, delayed);
  }

  /** Adds the non-empty {@code timesMs} of a batch, in the order of its records. */
  public PartitionClock addBatch(
      LongList timesMs, boolean wasIdle, EventTimeSettings settings, long nowMs) {
    long maxLagMs = settings.getMaxLag().toMillis();
    boolean isStart = wasIdle || !clock.hasRecords();
    long firstMs = Math.max(clock.maxEventTimeMs(), isStart ? timesMs.getLong(0) : 0);
    long backlogMs = firstMs;
    long beforeJumpMs = firstMs;
    long jumpMs = 0;
    for (int index = 0; index < timesMs.size(); index++) {
      long timeMs = timesMs.getLong(index);
      if (timeMs - backlogMs > maxLagMs && nowMs - timeMs <= maxLagMs) {
        jumpMs = Math.max(jumpMs, timeMs);
      } else if (timeMs > backlogMs) {
        backlogMs = timeMs;
        beforeJumpMs = jumpMs == 0 ? timeMs : beforeJumpMs;
      }
    }
    EventClock previous = isStalled ? clock.excludeStall(settings, backlogMs, nowMs) : clock;
    if (jumpMs > 0) {
      EventClock backlog =
          previous
              .addEventTime(firstMs, wasIdle, maxLagMs, nowMs)
              .addEventTime(backlogMs, /* wasIdle= */ false, maxLagMs, nowMs);
      if (jump != null) {
        return new PartitionClock(backlog, /* isStalled= */ false, jump.addEventTime(jumpMs));
      }
      if (backlog.isBacklog(settings)) {
        long maxPeriodMs =
            Math.min(settings.idleTimeout().toMillis(), nowMs - backlog.startTimeMs());
        return new PartitionClock(
            backlog,
            /* isStalled= */ false,
            TimeJump.create(jumpMs, beforeJumpMs, maxPeriodMs, nowMs));
      }
    }
    return new PartitionClock(
        previous.addEventTime(Math.max(backlogMs, jumpMs), wasIdle, maxLagMs, nowMs),
        /* isStalled= */ false,
        jump);
  }

  /**
   * Adopts the jump if its period has ended without a gain of the backlog, and without a pause of
   * it that is shorter than the idle timeout.
   */
  public PartitionClock advanceTime(EventTimeSettings settings, long nowMs) {
    if (jump == null || nowMs < jump.checkTimeMs()) {
      return this;
    }
    long backlogMs = clock.maxEventTimeMs();
    if (backlogMs > jump.requiredTimeMs() && backlogMs < jump.eventTimeMs()) {
      return new PartitionClock(
          clock, isStalled, jump.startPeriod(backlogMs, settings.idleTimeout().toMillis(), nowMs));
    }
    long idleTimeoutMs = settings.idleTimeout().toMillis();
    long silenceMs = nowMs - clock.activityTimeMs();
    // A feed that sends rarely but steadily is never silent for half of the growing periods.
    if (backlogMs < jump.eventTimeMs()
        && endsWithBacklog(jump)
        && 2 * silenceMs >= nowMs - jump.arrivalTimeMs()
        && silenceMs < idleTimeoutMs) {
      return new PartitionClock(
          clock,
          isStalled,
          jump.extendPeriod(backlogMs, clock.activityTimeMs(), idleTimeoutMs, nowMs));
    }
    long maxLagMs = settings.getMaxLag().toMillis();
    return new PartitionClock(
        clock.addEventTime(jump.eventTimeMs(), /* wasIdle= */ false, maxLagMs, nowMs),
        isStalled,
        null);
  }

  /** Returns whether the last batch has advanced the backlog, or has brought {@code pending}. */
  private boolean endsWithBacklog(TimeJump pending) {
    return clock.activityTimeMs() == Math.max(clock.advanceTimeMs(), pending.arrivalTimeMs());
  }
}
