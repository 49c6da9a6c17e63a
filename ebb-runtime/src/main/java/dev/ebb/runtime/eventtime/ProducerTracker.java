package dev.ebb.runtime.eventtime;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import dev.ebb.cluster.control.TaskProgress;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which records a partition's producers may still have to deliver. After a stall, it waits
 * for each active producer until that has caught up, and for a while for producers that it does not
 * know.
 *
 * <p>Every timeout counts <em>available time</em>: the task's time without its stalls.
 */
public final class ProducerTracker {
  /** Exceeds librdkafka's default {@code reconnect.backoff.max.ms} by a metadata refresh. */
  public static final long MAX_BACKOFF_MS = 12_000;

  static final int MAX_PRODUCER_COUNT = 512;

  /** librdkafka's default {@code socket.timeout.ms}, for which it waits for a silent worker. */
  public static final long MAX_REQUEST_TIMEOUT_MS = 60_000;

  public static final long RECONNECT_TIMEOUT_MS = MAX_REQUEST_TIMEOUT_MS + MAX_BACKOFF_MS;

  /**
   * A producer that one partition has held back may have a backlog for others, which have seen no
   * stall. It gets this long to reach them.
   */
  private static final long MAX_PARTITION_SPREAD_MS = 1000;

  /** A block learns of a forwarder's failure, or of its slow request, within this time. */
  private static final long FORWARDER_DETECTION_TIME_MS = 700;

  /** Rounding their deadlines bounds the number of holds. */
  private static final long DEADLINE_STEP_MS = 250;

  /** No producer stays active for longer without a batch. */
  public static final long MAX_ACTIVE_SILENCE_MS = 600_000;

  private static final long UNSTARTED = -1;

  /**
   * The stored form.
   *
   * @param offsetMs the task's time less the available time, which starts at 0 in the first block
   * @param overflowEndMs until when a producer that did not fit into {@code clocksById} may be
   *     active
   * @param reconnectEndMs until when a client may wait for the owner before the last disconnection
   * @param earlierReconnectEndMs the same for earlier disconnections
   * @param hasSilentOwner whether the last block has prolonged the wait for unknown producers
   * @param waitsByNewId the producers whose first batch the task holds back
   * @param forwardedIds the producers whose last batch has come through a forwarder
   */
  public record State(
      long offsetMs,
      long overflowEndMs,
      long reconnectEndMs,
      long earlierReconnectEndMs,
      Map<Long, ProducerClock> clocksById,
      Map<Long, Hold> holdsByEndMs,
      @Since(Revision.V5) boolean hasSilentOwner,
      @Since(Revision.V5) Map<Long, Wait> waitsByNewId,
      @Since(Revision.V5) List<Long> forwardedIds) {
    public static final State INITIAL =
        new State(
            UNSTARTED,
            0,
            0,
            0,
            Map.of(),
            Map.of(),
            /* hasSilentOwner= */ false,
            Map.of(),
            List.of());

    /**
     * Returns the state of a new shard, which stays at {@code eventTimeMs} while producers
     * reconnect.
     */
    public static State mergeShards(List<State> oldShards, long eventTimeMs) {
      long sendTimeMs =
          oldShards.stream()
              .flatMapToLong(
                  old ->
                      old.clocksById.values().stream()
                          .mapToLong(clock -> clock.lastBatchMs() + old.offsetMs))
              .max()
              .orElse(Hold.NO_LIMIT);
      return awaitProducers(new Hold(eventTimeMs, sendTimeMs));
    }

    static State awaitProducers(Hold hold) {
      return new State(
          UNSTARTED,
          0,
          0,
          0,
          Map.of(),
          Map.of(MAX_BACKOFF_MS, hold),
          /* hasSilentOwner= */ false,
          Map.of(),
          List.of());
    }
  }

  /** A hold that lasts until the available time {@code endMs}. */
  public record Wait(Hold hold, long endMs) {}

  private final EventTimeSettings settings;
  private final boolean expectsUnknownProducers;
  private final NavigableMap<Long, ProducerClock> clocksById;

  /** The waits that belong to no producer. */
  private final NavigableMap<Long, Hold> holdsByEndMs;

  private final NavigableMap<Long, Wait> waitsByNewId;
  private final Set<Long> forwardedIds;

  private long offsetMs;
  private long overflowEndMs;
  private long reconnectEndMs;
  private long earlierReconnectEndMs;
  private long nowMs;
  private boolean isStarting;
  private boolean hadSilentOwner;
  private boolean hasSilentOwner;

  /** {@code expectsUnknownProducers} makes it always wait as long for those as for active ones. */
  ProducerTracker(
      EventTimeSettings settings, boolean expectsUnknownProducers, State state, long nowMs) {
    this.expectsUnknownProducers = expectsUnknownProducers;
    this.settings = settings;
    this.nowMs = nowMs;
    clocksById = new TreeMap<>(state.clocksById);
    holdsByEndMs = new TreeMap<>(state.holdsByEndMs);
    waitsByNewId = new TreeMap<>(state.waitsByNewId);
    forwardedIds = new TreeSet<>(state.forwardedIds);
    offsetMs = state.offsetMs == UNSTARTED ? nowMs : state.offsetMs;
    overflowEndMs = state.overflowEndMs;
    reconnectEndMs = state.reconnectEndMs;
    earlierReconnectEndMs = state.earlierReconnectEndMs;
    isStarting = state.offsetMs == UNSTARTED;
    hadSilentOwner = state.hasSilentOwner;
  }

  /** Returns until when a producer is active: the longer it has sent, the longer it may pause. */
  public static long computeActiveEndMs(long firstBatchMs, long lastBatchMs) {
    long lifetimeMs = lastBatchMs - firstBatchMs;
    return lifetimeMs == 0
        ? lastBatchMs
        : lastBatchMs
            + Math.clamp(
                2 * lifetimeMs, ProducerClock.MAX_BATCH_INTERVAL_MS, MAX_ACTIVE_SILENCE_MS);
  }

  /** Ends a block: forgets what has expired, and returns the rest. */
  public State takeSnapshot() {
    isStarting = false;
    hadSilentOwner = hasSilentOwner;
    hasSilentOwner = false;
    long availableMs = getAvailableMs();
    clocksById.values().removeIf(clock -> availableMs >= clock.getExpiryMs());
    holdsByEndMs.headMap(availableMs, /* inclusive= */ true).clear();
    waitsByNewId.values().removeIf(wait -> availableMs >= wait.endMs);
    forwardedIds.retainAll(clocksById.keySet());
    return new State(
        offsetMs,
        overflowEndMs,
        reconnectEndMs,
        earlierReconnectEndMs,
        new LinkedHashMap<>(clocksById),
        new LinkedHashMap<>(holdsByEndMs),
        hadSilentOwner,
        new LinkedHashMap<>(waitsByNewId),
        List.copyOf(forwardedIds));
  }

  public void advanceTime(long timeMs) {
    nowMs = timeMs;
  }

  long getAvailableMs() {
    return nowMs - offsetMs;
  }

  /** Returns the task time at which {@code availableMs} is reached, if nothing stalls. */
  long toTaskTimeMs(long availableMs) {
    return availableMs == Long.MAX_VALUE ? Long.MAX_VALUE : availableMs + offsetMs;
  }

  /** Call it first in its block. {@code partitionTimeMs} is the latest event time so far. */
  public void applyStall(IngressStall stall, long partitionTimeMs) {
    offsetMs += isStarting ? 0 : stall.durationMs();
    var hold = new Hold(partitionTimeMs, stall.startTimeMs());
    switch (stall.kind()) {
      case BACKPRESSURE -> {}
      case PAUSE -> waitAfterPause(stall, hold);
      case DISCONNECTION -> waitAfterDisconnection(hold);
    }
    if (stall.resetDelayMs() > 0) {
      shortenWaits(stall.resetDelayMs());
    }
    if (stall.delayedProducerIds().contains(IngressStall.UNKNOWN_PRODUCER_ID)) {
      hasSilentOwner = true;
      // The holds that have just ended count too, since their deadline may have caused the block.
      addHold(mergeHoldsAfter(Long.MIN_VALUE), MAX_BACKOFF_MS);
    }
    stall
        .delayedProducerIds()
        .forEach(id -> waitForProducer(id, hold, ProducerClock.MAX_BATCH_INTERVAL_MS));
    for (long id : stall.refusedProducerIds()) {
      if (id == IngressStall.ACTIVE_PRODUCERS_ID && stall.hasRefusedActiveProducers()) {
        waitForActiveProducers(hold, MAX_BACKOFF_MS);
        // The unknown producers of an earlier stall may be in a backoff for this owner too.
        Hold pending = mergeStallHolds();
        addHold(pending, pending.equals(Hold.NONE) ? 0 : MAX_BACKOFF_MS);
      } else if (id == IngressStall.MISDIRECTED_PRODUCERS_ID) {
        waitForActiveProducers(hold, RECONNECT_TIMEOUT_MS);
      } else {
        waitForProducer(id, hold, MAX_BACKOFF_MS);
      }
    }
  }

  /**
   * Adds a batch whose latest event time is {@code eventTimeMs}, and returns whether that has
   * advanced a correct clock.
   */
  public boolean addBatch(long producerId, long eventTimeMs, long partitionTimeMs) {
    long availableMs = getAvailableMs();
    var batch =
        new ProducerClock.Arrival(
            eventTimeMs,
            partitionTimeMs,
            nowMs,
            availableMs,
            producerId < BatchSender.Producer.MIN_CONNECTION_ID);
    ProducerClock previous = clocksById.get(producerId);
    if (previous == null) {
      evictIfFull();
      waitsByNewId.remove(producerId);
      clocksById.put(
          producerId, ProducerClock.create(batch, settings, mergeStallHolds().sendTimeMs()));
      return false;
    }
    if (previous.findRecovery(availableMs) != null) {
      Hold hold = previous.getHold(settings, availableMs, nowMs);
      addHold(hold, Math.min(MAX_PARTITION_SPREAD_MS, nowMs - hold.sendTimeMs()));
    }
    clocksById.put(producerId, previous.addBatch(batch, settings));
    return previous.isAdvancedBy(batch, settings);
  }

  /** Call it with each batch. */
  void recordPath(BatchSender.Producer batch) {
    if (batch.isForwarded()) {
      forwardedIds.add(batch.id());
    } else {
      forwardedIds.remove(batch.id());
    }
  }

  /** Returns the limits for the active producers whose forwarders may have failed unnoticed. */
  Hold getForwarderHold() {
    long delayMs = getForwarderDelayMs();
    if (delayMs <= 0) {
      return Hold.NONE;
    }
    Hold merged = Hold.NONE;
    for (long id : forwardedIds) {
      ProducerClock clock = clocksById.get(id);
      if (clock != null && getAvailableMs() < clock.getActiveEndMs()) {
        merged =
            merged.mergeHold(
                new Hold(Math.max(clock.eventTimeMs(), nowMs - delayMs), nowMs - delayMs));
      }
    }
    return merged;
  }

  /** Half of the disorder covers the detection. A producer with a higher lag has its own hold. */
  private long getForwarderDelayMs() {
    return FORWARDER_DETECTION_TIME_MS - settings.maxDisorder().toMillis() / 2;
  }

  public Hold getHold() {
    long availableMs = getAvailableMs();
    Hold merged = mergeHoldsAfter(availableMs);
    for (ProducerClock clock : clocksById.values()) {
      merged = merged.mergeHold(clock.getHold(settings, availableMs, nowMs));
    }
    return merged;
  }

  /** Returns whether a stall may have left the producer with a backlog that it has not sent. */
  boolean isAwaited(long producerId) {
    ProducerClock clock = clocksById.get(producerId);
    return clock != null && clock.findRecovery(getAvailableMs()) != null;
  }

  /** Describes the wait after a stall at the task time {@code timeMs}, if there is one. */
  TaskProgress.@Nullable Recovery describeRecovery(long timeMs) {
    long sendTimeMs = getHold().sendTimeMs();
    if (sendTimeMs == Hold.NO_LIMIT) {
      return null;
    }
    List<ProducerClock.Recovery> recoveries = listRecoveries();
    long endMs =
        recoveries.stream()
            .mapToLong(ProducerClock.Recovery::endMs)
            .reduce(holdsByEndMs.isEmpty() ? 0 : holdsByEndMs.lastKey(), Math::max);
    return new TaskProgress.Recovery(
        recoveries.size(), timeMs - sendTimeMs, Math.max(0, toTaskTimeMs(endMs) - timeMs));
  }

  /**
   * Returns the task time of the next deadline. The end of all activity is one too: a failover
   * counts as a stall from the last block on, and must not wait for producers that ended long ago.
   */
  public long getUpdateTimeMs() {
    long availableMs = getAvailableMs();
    Long holdEndMs = holdsByEndMs.higherKey(availableMs);
    long deadlineMs = holdEndMs == null ? Long.MAX_VALUE : holdEndMs;
    long activeEndMs = overflowEndMs;
    for (ProducerClock clock : clocksById.values()) {
      deadlineMs = Math.min(deadlineMs, clock.findNextDeadlineMs(availableMs));
      activeEndMs = Math.max(activeEndMs, clock.getActiveEndMs());
    }
    return toTaskTimeMs(activeEndMs > availableMs ? Math.min(deadlineMs, activeEndMs) : deadlineMs);
  }

  /** Also covers when a current producer stops holding {@code partitionTimeMs} back. */
  long getUpdateTimeMs(long partitionTimeMs) {
    long updateTimeMs = getUpdateTimeMs();
    long releaseTimeMs = partitionTimeMs + ProducerClock.MAX_CURRENT_LAG_MS;
    if (nowMs < releaseTimeMs && getHold().eventTimeMs() < partitionTimeMs) {
      updateTimeMs = Math.min(releaseTimeMs, updateTimeMs);
    }
    return getForwarderHold().eventTimeMs() < partitionTimeMs
        ? Math.min(partitionTimeMs + getForwarderDelayMs(), updateTimeMs)
        : updateTimeMs;
  }

  /** Clients and TCP double their backoffs, so the next attempt follows within twice the pause. */
  private void waitAfterPause(IngressStall stall, Hold hold) {
    long backoffMs =
        stall.durationMs() == 0
            ? 0
            : Math.min(2 * (nowMs - stall.startTimeMs()), RECONNECT_TIMEOUT_MS);
    waitForActiveProducers(hold, ProducerClock.MAX_BATCH_INTERVAL_MS + backoffMs);
    addHold(hold, mayHaveUnknownProducer() ? backoffMs : Math.min(backoffMs, MAX_BACKOFF_MS));
  }

  private void waitForActiveProducers(Hold hold, long timeoutMs) {
    long availableMs = getAvailableMs();
    long maxSilenceMs = Math.max(settings.idleTimeout().toMillis(), MAX_BACKOFF_MS);
    long endMs = availableMs + timeoutMs;
    // Pauses can recur for as long as an overload lasts, so they wait for no idle producer.
    clocksById.replaceAll(
        (_, clock) ->
            availableMs < Math.min(clock.getActiveEndMs(), clock.lastBatchMs() + maxSilenceMs)
                ? clock.startRecovery(hold.sendTimeMs(), endMs, availableMs)
                : clock);
  }

  /** All waits start again, since their producers may have reached only the previous owner. */
  private void waitAfterDisconnection(Hold stallHold) {
    long availableMs = getAvailableMs();
    earlierReconnectEndMs = reconnectEndMs;
    reconnectEndMs = availableMs + RECONNECT_TIMEOUT_MS;
    Hold hold = stallHold.mergeHold(mergeHoldsAfter(availableMs));
    clocksById.replaceAll(
        (_, clock) ->
            availableMs < clock.getUseEndMs()
                ? clock.startRecovery(
                    stallHold.sendTimeMs(), availableMs + RECONNECT_TIMEOUT_MS, availableMs)
                : clock);
    addHold(hold, mayHaveUnknownProducer() ? RECONNECT_TIMEOUT_MS : MAX_BACKOFF_MS);
    if (hadSilentOwner) {
      // This owner may not know the silent one, and so cannot watch it.
      addHold(hold, earlierReconnectEndMs - availableMs);
    }
    if (listRecoveries().isEmpty()) {
      // No producer's return will show that the clients have given up on the previous owner.
      addHold(
          new Hold(Hold.NO_LIMIT, hold.sendTimeMs()),
          Math.clamp(settings.idleTimeout().toMillis(), MAX_BACKOFF_MS, MAX_REQUEST_TIMEOUT_MS));
    }
  }

  private boolean mayHaveUnknownProducer() {
    return expectsUnknownProducers || getAvailableMs() < overflowEndMs;
  }

  /** A client learns of a reset with its next retransmission, and then needs one backoff. */
  private void shortenWaits(long resetDelayMs) {
    reconnectEndMs = earlierReconnectEndMs;
    long endMs = Math.max(reconnectEndMs, getAvailableMs() + resetDelayMs + MAX_BACKOFF_MS);
    clocksById.replaceAll((_, clock) -> clock.limitRecovery(endMs));
    Collection<Hold> longerHolds = holdsByEndMs.tailMap(endMs, /* inclusive= */ false).values();
    List<Hold> shortened = List.copyOf(longerHolds);
    longerHolds.clear();
    shortened.forEach(hold -> holdsByEndMs.merge(endMs, hold, Hold::mergeHold));
  }

  private void waitForProducer(long id, Hold hold, long timeoutMs) {
    long availableMs = getAvailableMs();
    ProducerClock clock = clocksById.get(id);
    if (clock == null) {
      waitForNewProducer(id, hold, timeoutMs);
    } else {
      clocksById.put(
          id, clock.startRecovery(hold.sendTimeMs(), availableMs + timeoutMs, availableMs));
    }
  }

  /** Its batch is as old as at its first stall, however far the other producers have got since. */
  private void waitForNewProducer(long id, Hold hold, long timeoutMs) {
    var wait = new Wait(hold, getAvailableMs() + timeoutMs);
    if (id != IngressStall.UNKNOWN_PRODUCER_ID
        && (waitsByNewId.size() < MAX_PRODUCER_COUNT || waitsByNewId.containsKey(id))) {
      wait =
          waitsByNewId.merge(
              id,
              wait,
              (earlier, later) ->
                  new Wait(
                      earlier.hold.mergeHold(later.hold), Math.max(earlier.endMs, later.endMs)));
    }
    addHold(wait.hold, timeoutMs);
  }

  private List<ProducerClock.Recovery> listRecoveries() {
    return clocksById.values().stream()
        .map(clock -> clock.findRecovery(getAvailableMs()))
        .filter(Objects::nonNull)
        .toList();
  }

  private void addHold(Hold hold, long durationMs) {
    if (durationMs > 0) {
      long endMs = Math.ceilDiv(getAvailableMs() + durationMs, DEADLINE_STEP_MS) * DEADLINE_STEP_MS;
      holdsByEndMs.merge(endMs, hold, Hold::mergeHold);
    }
  }

  /** The brief holds after other producers' batches would pass a stall's time on without end. */
  private Hold mergeStallHolds() {
    return mergeHoldsAfter(getAvailableMs() + MAX_PARTITION_SPREAD_MS + DEADLINE_STEP_MS);
  }

  private Hold mergeHoldsAfter(long availableMs) {
    Hold merged = Hold.NONE;
    for (Hold hold : holdsByEndMs.tailMap(availableMs, /* inclusive= */ false).values()) {
      merged = merged.mergeHold(hold);
    }
    return merged;
  }

  /** An evicted producer's return cannot be recognized, so each wait for it lasts to its end. */
  private void evictIfFull() {
    if (clocksById.size() < MAX_PRODUCER_COUNT) {
      return;
    }
    Map.Entry<Long, ProducerClock> evicted =
        Collections.min(
            clocksById.entrySet(), Comparator.comparingLong(each -> each.getValue().getUseEndMs()));
    ProducerClock clock = evicted.getValue();
    clocksById.remove(evicted.getKey());
    overflowEndMs = Math.max(overflowEndMs, clock.getRecencyEndMs());
    addHold(
        clock.getHold(settings, getAvailableMs(), nowMs), clock.getWaitEndMs() - getAvailableMs());
  }
}
