package dev.ebb.runtime.eventtime;

import dev.ebb.api.EventTimeSettings;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Keeps the devices whose clocks are ahead from making a backlog look current. An event time counts
 * only up to its batch's send time. That is the batch's timestamp, unless the producer has blocked
 * or has taken it from such a device. So in a backlog, the event times of a sender that is known to
 * have fast clocks also count less their lead.
 */
public final class FastClocks {
  /**
   * How far one sender's event times have been ahead of their send times.
   *
   * @param seenTimeMs when the sender last showed half of that, or had a backlog, which hides it
   */
  public record Lead(long durationMs, long seenTimeMs) {}

  private final EventTimeSettings settings;
  private final Map<Long, Lead> leadsBySender;

  FastClocks(EventTimeSettings settings, Map<Long, Lead> leadsBySender) {
    this.settings = settings;
    this.leadsBySender = new TreeMap<>(leadsBySender);
  }

  Map<Long, Lead> takeSnapshot(LongPredicate isKnownSender) {
    leadsBySender.keySet().removeIf(id -> !isKnownSender.test(id));
    return new TreeMap<>(leadsBySender);
  }

  /** {@code isHeldBack} says that a stall may have left the producer with a backlog. */
  void limitProducerTimes(
      BatchSender.Producer batch, BatchTimes times, boolean isHeldBack, long nowMs) {
    long leadMs = limitToTimestamp(batch.id(), batch.timestampMs(), times, isHeldBack, nowMs);
    if (leadMs == 0) {
      return;
    }
    // A stall of another partition shows only in the times of the other devices.
    long medianMs = isHeldBack ? 0 : times.findMedianMs();
    if (times.getLatestMs() - medianMs > settings.maxDisorder().toMillis()) {
      times.limitTimes(Math.max(times.getLatestReadingMs() - leadMs, medianMs));
    }
  }

  /** The source has got the batch's records after {@code caughtUpTimeMs}. */
  void limitSourceTimes(SourceReport batch, BatchTimes times, long caughtUpTimeMs, long nowMs) {
    boolean isBehind = nowMs - caughtUpTimeMs > ProducerClock.MAX_BATCH_INTERVAL_MS;
    long leadMs = limitToTimestamp(batch.id(), batch.maxTimestampMs(), times, isBehind, nowMs);
    if (leadMs > 0) {
      times.limitTimes(Math.max(times.getLatestReadingMs() - leadMs, caughtUpTimeMs));
    }
  }

  /** Returns the sender's lead, or 0. */
  private long limitToTimestamp(
      long senderId, long timestampMs, BatchTimes times, boolean hasBacklog, long nowMs) {
    long maxSkewMs = settings.maxSkew().toMillis();
    boolean isClockReading =
        timestampMs > 0
            && (nowMs - timestampMs <= maxSkewMs
                || times.getEarliestMs() - timestampMs <= maxSkewMs);
    long sendTimeMs = isClockReading ? Math.min(timestampMs, nowMs) : nowMs;
    times.limitTimes(sendTimeMs);
    long leadMs = Math.min(times.getLatestReadingMs() - sendTimeMs, maxSkewMs);
    Lead known = leadsBySender.get(senderId);
    if (known != null && (hasBacklog || 2 * leadMs >= known.durationMs)) {
      known = new Lead(known.durationMs, nowMs);
    }
    if (known != null && nowMs - known.seenTimeMs <= maxSkewMs && leadMs <= known.durationMs) {
      leadsBySender.put(senderId, known);
      return known.durationMs;
    }
    if (leadMs <= ProducerClock.MAX_CURRENT_LAG_MS) {
      leadsBySender.remove(senderId);
      return 0;
    }
    leadsBySender.put(senderId, new Lead(leadMs, nowMs));
    return leadMs;
  }
}
