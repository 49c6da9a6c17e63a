package dev.ebb.runtime.eventtime;

import dev.ebb.api.EventTimeSettings;
import org.jspecify.annotations.Nullable;

/**
 * The event times of one producer in one partition. A <em>lag</em> is the age of a batch's latest
 * event time on arrival. The times of batches and the deadlines are {@linkplain ProducerTracker
 * available time}.
 *
 * @param advanceMs when a batch last raised {@code eventTimeMs} as a correct clock would
 * @param holdEndMs until when the watermark waits for it because its records arrive with a lag
 * @param recovery null unless a stall may have left it with a backlog
 */
record ProducerClock(
    long eventTimeMs,
    long minLagMs,
    long lastLagMs,
    long firstBatchMs,
    long lastBatchMs,
    long advanceMs,
    long holdEndMs,
    @Nullable Recovery recovery) {
  /** A producer with a backlog sends its next batch within this time. */
  static final long MAX_BATCH_INTERVAL_MS = 2000;

  /** Covers a producer's linger time and a flush interval. */
  static final long MAX_CURRENT_LAG_MS = 500;

  static final long MIN_RETENTION_MS = 60_000;
  private static final long LONG_RETENTION_MS = 86_400_000;

  /** Less than this is jitter. */
  static final long MIN_GAIN_MS = 100;

  private static final long NEVER = Long.MIN_VALUE / 2;

  /**
   * A batch on its arrival.
   *
   * @param partitionTimeMs the latest event time of all producers
   */
  record Arrival(
      long eventTimeMs, long partitionTimeMs, long nowMs, long availableMs, boolean hasProducerId) {
    long getLagMs() {
      return nowMs - eventTimeMs;
    }

    long getDistanceMs() {
      return partitionTimeMs - eventTimeMs;
    }
  }

  /**
   * The wait for a producer's backlog.
   *
   * @param sendTimeMs the producer has delivered what it sent up to this task time
   * @param lagMs the lag at its last gain on the task's time
   * @param usualLagMs the lag that it has without a backlog, or 0 if that is unknown
   */
  record Recovery(long sendTimeMs, long lagMs, long endMs, long usualLagMs) {}

  /**
   * A first batch holds nothing back, so that a stream of short-lived producers does not. The
   * exception is one that may have waited since {@code stallTimeMs}, unless that is {@link
   * Hold#NO_LIMIT}.
   */
  static ProducerClock create(Arrival batch, EventTimeSettings settings, long stallTimeMs) {
    long timeMs = batch.availableMs;
    long advanceMs = batch.getDistanceMs() <= settings.getMaxAge().toMillis() ? timeMs : NEVER;
    long lagMs = batch.getLagMs();
    long minLagMs = Math.clamp(stallTimeMs - batch.eventTimeMs, 0, lagMs);
    Recovery recovery =
        lagMs - minLagMs > MAX_CURRENT_LAG_MS
            ? new Recovery(
                batch.eventTimeMs, lagMs, timeMs + MAX_BATCH_INTERVAL_MS, /* usualLagMs= */ 0)
            : null;
    return new ProducerClock(
        batch.eventTimeMs,
        minLagMs,
        lagMs,
        timeMs,
        timeMs,
        advanceMs,
        /* holdEndMs= */ 0,
        recovery);
  }

  long getActiveEndMs() {
    return ProducerTracker.computeActiveEndMs(firstBatchMs, lastBatchMs);
  }

  /** Returns until when it holds the partition back. */
  long getWaitEndMs() {
    return recovery == null ? holdEndMs : Math.max(holdEndMs, recovery.endMs);
  }

  /** Returns until when it is active or awaited. */
  long getUseEndMs() {
    return Math.max(getActiveEndMs(), getWaitEndMs());
  }

  /** Returns until when it may be about to send again. */
  long getRecencyEndMs() {
    return Math.max(getUseEndMs(), lastBatchMs + MIN_RETENTION_MS);
  }

  /** A long-lived producer's usual lag must outlast an outage of another partition. */
  long getExpiryMs() {
    boolean isLongLived = lastBatchMs - firstBatchMs > MAX_BATCH_INTERVAL_MS;
    return getRecencyEndMs() + (isLongLived ? LONG_RETENTION_MS : 0);
  }

  /** Returns the first deadline after {@code availableMs}, or the largest long. */
  long findNextDeadlineMs(long availableMs) {
    Recovery pending = findRecovery(availableMs);
    return Math.min(
        holdEndMs > availableMs ? holdEndMs : Long.MAX_VALUE,
        pending == null ? Long.MAX_VALUE : pending.endMs);
  }

  @Nullable Recovery findRecovery(long availableMs) {
    return recovery != null && availableMs < recovery.endMs ? recovery : null;
  }

  /** A producer with a small lag holds nothing back that is older than any such lag. */
  Hold getHold(EventTimeSettings settings, long availableMs, long nowMs) {
    if (availableMs >= getWaitEndMs()) {
      return Hold.NONE;
    }
    Recovery pending = findRecovery(availableMs);
    boolean hasSmallLag = pending == null && lastLagMs <= MAX_CURRENT_LAG_MS;
    long heldMs = hasSmallLag ? Math.max(eventTimeMs, nowMs - MAX_CURRENT_LAG_MS) : eventTimeMs;
    return new Hold(
        hasWrongClock(settings) ? Hold.NO_LIMIT : heldMs,
        pending == null ? Hold.NO_LIMIT : pending.sendTimeMs);
  }

  /** Waits at least until {@code endMs} for what the producer has sent since {@code sendTimeMs}. */
  ProducerClock startRecovery(long sendTimeMs, long endMs, long availableMs) {
    Recovery pending = findRecovery(availableMs);
    var started =
        new Recovery(
            pending == null ? sendTimeMs : pending.sendTimeMs,
            Long.MAX_VALUE,
            pending == null ? endMs : Math.max(endMs, pending.endMs),
            pending == null ? minLagMs : pending.usualLagMs);
    return withRecovery(started);
  }

  ProducerClock limitRecovery(long maxEndMs) {
    return recovery == null || recovery.endMs <= maxEndMs
        ? this
        : withRecovery(
            new Recovery(recovery.sendTimeMs, recovery.lagMs, maxEndMs, recovery.usualLagMs));
  }

  private ProducerClock withRecovery(Recovery updated) {
    return new ProducerClock(
        eventTimeMs, minLagMs, lastLagMs, firstBatchMs, lastBatchMs, advanceMs, holdEndMs, updated);
  }

  ProducerClock addBatch(Arrival batch, EventTimeSettings settings) {
    boolean isAdvance = isAdvancedBy(batch, settings);
    // One disordered batch after a long silence is no sign that the clock stands still.
    long ignoredMs =
        Math.max(0, batch.availableMs - lastBatchMs - settings.getMaxLag().toMillis() / 2);
    return new ProducerClock(
        Math.max(eventTimeMs, batch.eventTimeMs),
        hasWrongClock(settings) ? batch.getLagMs() : Math.min(minLagMs, batch.getLagMs()),
        batch.getLagMs(),
        firstBatchMs,
        batch.availableMs,
        isAdvance ? batch.availableMs : advanceMs + ignoredMs,
        isAdvance ? batch.availableMs + selectHoldMs(batch, settings) : holdEndMs,
        isAdvance && startsBacklog(batch, settings)
            ? createBacklogRecovery(batch)
            : continueRecovery(batch));
  }

  /** A clock is correct if it is near the others or the task's, or gains as a backlog does. */
  boolean isAdvancedBy(Arrival batch, EventTimeSettings settings) {
    return batch.eventTimeMs > eventTimeMs
        && (Math.min(minLagMs, batch.getDistanceMs()) <= settings.getMaxAge().toMillis()
            || gainsOnTaskTime(batch, settings));
  }

  private boolean gainsOnTaskTime(Arrival batch, EventTimeSettings settings) {
    return minLagMs - batch.getLagMs() > getMaxJitterMs(settings);
  }

  /** A current producer's sudden lag shows that another partition has held it back. */
  private boolean startsBacklog(Arrival batch, EventTimeSettings settings) {
    return lastLagMs <= getMaxJitterMs(settings)
        && batch.getLagMs() - lastLagMs > getMaxJitterMs(settings);
  }

  private static long getMaxJitterMs(EventTimeSettings settings) {
    return settings.maxDisorder().toMillis() + MAX_BATCH_INTERVAL_MS;
  }

  private Recovery createBacklogRecovery(Arrival batch) {
    return new Recovery(
        batch.eventTimeMs + minLagMs,
        batch.getLagMs(),
        batch.availableMs + ProducerTracker.MAX_BACKOFF_MS,
        minLagMs);
  }

  private boolean hasWrongClock(EventTimeSettings settings) {
    return lastBatchMs - advanceMs > settings.getMaxLag().toMillis();
  }

  /**
   * Returns how long the watermark waits for the batch after {@code batch}. It need not wait for a
   * current producer, since it never passes the task's time less the maximum disorder.
   */
  private long selectHoldMs(Arrival batch, EventTimeSettings settings) {
    long disorderMs = settings.maxDisorder().toMillis();
    if (batch.getLagMs() <= disorderMs / 2) {
      return 0;
    }
    boolean isBehindOthers = batch.getDistanceMs() > disorderMs + MAX_CURRENT_LAG_MS;
    // One slow batch of a producer that is otherwise current says nothing about its next.
    // A connection's successor has another id, so each reconnect would leave this hold.
    boolean hasLastingLag =
        batch.hasProducerId
            && (minLagMs <= settings.getMaxAge().toMillis() || gainsOnTaskTime(batch, settings))
            // One slow batch of a producer that is otherwise current says nothing about its next.
            && lastLagMs > disorderMs / 2
            && (lastLagMs > MAX_CURRENT_LAG_MS || batch.getLagMs() <= MAX_CURRENT_LAG_MS);
    long holdMs = isBehindOthers || hasLastingLag ? 2 * (batch.availableMs - firstBatchMs) : 0;
    return Math.min(Math.max(holdMs, MAX_BATCH_INTERVAL_MS), settings.idleTimeout().toMillis());
  }

  /**
   * A batch that is not current may come from a connection that the producer has closed since, so
   * it leaves the time for a reconnect.
   */
  private @Nullable Recovery continueRecovery(Arrival batch) {
    Recovery pending = findRecovery(batch.availableMs);
    long lagMs = batch.getLagMs();
    if (pending == null || lagMs <= MAX_CURRENT_LAG_MS) {
      return null;
    }
    long sendTimeMs =
        batch.eventTimeMs > eventTimeMs
            ? batch.eventTimeMs + Math.min(minLagMs, pending.usualLagMs)
            : pending.sendTimeMs + (batch.availableMs - lastBatchMs);
    boolean hasGained = pending.lagMs - lagMs >= MIN_GAIN_MS;
    return new Recovery(
        Math.min(sendTimeMs, batch.nowMs),
        hasGained ? lagMs : pending.lagMs,
        Math.clamp(
            pending.endMs,
            batch.availableMs + (hasGained ? MAX_BATCH_INTERVAL_MS : 0),
            batch.availableMs + ProducerTracker.MAX_BACKOFF_MS),
        pending.usualLagMs);
  }
}
