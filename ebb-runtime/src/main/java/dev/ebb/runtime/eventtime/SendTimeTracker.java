package dev.ebb.runtime.eventtime;

import dev.ebb.api.EventTimeSettings;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Decides up to which task time a partition has all that its producers had to send. A {@link
 * ProducerTracker} waits for their return after a stall, with the records' timestamps in place of
 * event times. Their {@link SendClock}s then follow the backlogs.
 */
public final class SendTimeTracker {
  private static final EventTimeSettings SETTINGS =
      EventTimeSettings.of(Duration.ZERO, Duration.ofMinutes(1));

  /** The Java client and {@code ebb produce} give up after this time without an answer. */
  private static final long MAX_FIRST_BATCH_DELAY_MS = 120_000;

  /** A worker that its clients cannot reach is fenced within this time. */
  static final long MAX_DETECTION_TIME_MS = 5000;

  /**
   * The stored form.
   *
   * @param silenceEndMs until when the silence after {@code lastBatchMs} may be an undetected fault
   */
  public record State(
      ProducerTracker.State producers,
      Map<Long, SendClock> clocksById,
      long lastBatchMs,
      long silenceEndMs) {
    public static final State INITIAL = new State(ProducerTracker.State.INITIAL, Map.of(), 0, 0);

    /** Returns the state of a new shard, which any producer of {@code oldShards} may reach. */
    public static State mergeShards(List<State> oldShards) {
      List<SendClock> clocks =
          oldShards.stream().flatMap(old -> old.clocksById.values().stream()).toList();
      long lastArrivalMs =
          clocks.stream().mapToLong(SendClock::arrivalTimeMs).max().orElse(Hold.NO_LIMIT);
      long lagMs = findMaxLagMs(clocks, lastArrivalMs);
      var hold = new Hold(/* eventTimeMs= */ 0, lastArrivalMs - lagMs);
      return new State(ProducerTracker.State.awaitProducers(hold), Map.of(), 0, 0);
    }
  }

  private final ProducerTracker producers;
  private final NavigableMap<Long, SendClock> clocksById;
  private long lastBatchMs;
  private long silenceEndMs;
  private long nowMs;

  public SendTimeTracker(State state, long nowMs) {
    this.nowMs = nowMs;
    // Unlike a window, a join delays no output by waiting, and could not report a late record.
    producers =
        new ProducerTracker(SETTINGS, /* expectsUnknownProducers= */ true, state.producers, nowMs);
    clocksById = new TreeMap<>(state.clocksById);
    lastBatchMs = state.lastBatchMs;
    silenceEndMs = state.silenceEndMs;
  }

  /** Call it at the end of each block. */
  public State takeSnapshot() {
    ProducerTracker.State producerState = producers.takeSnapshot();
    clocksById.keySet().retainAll(producerState.clocksById().keySet());
    return new State(producerState, new LinkedHashMap<>(clocksById), lastBatchMs, silenceEndMs);
  }

  public void advanceTime(long timeMs) {
    nowMs = timeMs;
    producers.advanceTime(timeMs);
  }

  /** Call it first in its block. */
  public void applyStall(IngressStall observed) {
    IngressStall stall =
        observed.kind() == IngressStall.Kind.DISCONNECTION
            ? observed.withStartTime(limitToLastBatch(observed.startTimeMs()))
            : observed;
    producers.applyStall(stall, nowMs);
    // A client that gets no answer, or an error, stays blocked until its next attempt.
    if (stall.kind() != IngressStall.Kind.BACKPRESSURE) {
      long endMs = stall.endTimeMs() + getMaxBackoffMs(stall);
      clocksById.replaceAll(
          (id, clock) ->
              producers.isAwaited(id) ? clock.addStall(stall.startTimeMs(), endMs) : clock);
    }
    addStall(stall.delayedProducerIds(), stall.startTimeMs(), stall.endTimeMs());
    addStall(
        stall.refusedProducerIds(),
        stall.startTimeMs(),
        stall.endTimeMs() + ProducerTracker.MAX_BACKOFF_MS);
  }

  public void addBatch(BatchSender.Producer batch) {
    SendClock clock = clocksById.get(batch.id());
    clocksById.put(
        batch.id(),
        clock == null
            ? SendClock.create(batch, estimateFirstSendTimeMs(), nowMs)
            : clock.addBatch(batch, nowMs));
    long timestampMs = batch.timestampMs() < 0 ? nowMs : Math.min(batch.timestampMs(), nowMs);
    producers.recordPath(batch);
    producers.addBatch(batch.id(), timestampMs, nowMs);
    if (nowMs > lastBatchMs) {
      boolean isStreaming =
          nowMs - lastBatchMs <= ProducerClock.MAX_BATCH_INTERVAL_MS
              && batch.id() != BatchSender.Producer.IN_PROCESS_ID;
      silenceEndMs = isStreaming ? nowMs + MAX_DETECTION_TIME_MS : 0;
      lastBatchMs = nowMs;
    }
  }

  public long getSendTimeMs() {
    return Math.min(getTimeBeforeFaultsMs(), findEarliestBacklogMs());
  }

  /**
   * Like {@link #getSendTimeMs}, but by the timestamps alone. Those of a blocked producer keep
   * rising, so this time also advances under a lasting overload.
   */
  public long getTimestampMs() {
    return Math.min(getTimeBeforeFaultsMs(), producers.getHold().sendTimeMs());
  }

  /** See {@link ProducerTracker#getUpdateTimeMs}. */
  public long getUpdateTimeMs() {
    return producers.getUpdateTimeMs();
  }

  private long findEarliestBacklogMs() {
    long sendTimeMs = Math.min(nowMs, producers.getHold().sendTimeMs());
    for (Map.Entry<Long, SendClock> entry : clocksById.entrySet()) {
      SendClock clock = entry.getValue();
      sendTimeMs =
          Math.min(
              sendTimeMs,
              producers.isAwaited(entry.getKey())
                  ? clock.getSendTimeMs()
                  : nowMs - clock.getLagMs(nowMs));
    }
    return sendTimeMs;
  }

  /** Returns a time that precedes any fault which is still undetected. */
  private long getTimeBeforeFaultsMs() {
    return Math.min(limitToLastBatch(nowMs), producers.getForwarderHold().sendTimeMs());
  }

  private long limitToLastBatch(long timeMs) {
    return timeMs < silenceEndMs ? Math.min(timeMs, lastBatchMs) : timeMs;
  }

  /** A new producer may continue the backlog of another, as in a series of commands. */
  private long estimateFirstSendTimeMs() {
    long lagMs = findMaxLagMs(clocksById.values(), nowMs);
    return Math.max(findEarliestBacklogMs(), nowMs - lagMs - MAX_FIRST_BATCH_DELAY_MS);
  }

  private static long findMaxLagMs(Collection<SendClock> clocks, long timeMs) {
    return clocks.stream().mapToLong(clock -> clock.getLagMs(timeMs)).max().orElse(0);
  }

  private void addStall(List<Long> producerIds, long startMs, long endMs) {
    for (long id : producerIds) {
      clocksById.computeIfPresent(id, (_, clock) -> clock.addStall(startMs, endMs));
    }
  }

  static long getMaxBackoffMs(IngressStall stall) {
    if (stall.kind() == IngressStall.Kind.DISCONNECTION
        || stall.refusedProducerIds().contains(IngressStall.MISDIRECTED_PRODUCERS_ID)) {
      return ProducerTracker.RECONNECT_TIMEOUT_MS;
    }
    boolean isMigration = stall.durationMs() == 0;
    long backoffMs =
        isMigration
            ? ProducerClock.MAX_BATCH_INTERVAL_MS
            : Math.min(2 * stall.durationMs(), ProducerTracker.RECONNECT_TIMEOUT_MS);
    return Math.max(
        backoffMs, stall.hasRefusedActiveProducers() ? ProducerTracker.MAX_BACKOFF_MS : 0);
  }
}
