package dev.ebb.worker.ingress;

import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.eventtime.IngressStall.Kind;
import dev.ebb.runtime.eventtime.ProducerTracker;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Observes how a task holds its producers back, which its inputs do not show. */
public final class StallTracker {
  /** A longer wait for a tick or for capacity is a stall. */
  private static final long MAX_WAIT_MS = 500;

  /** Beyond this many refused or delayed producers, the next block waits for all. */
  private static final int MAX_LISTED_PRODUCERS = 1024;

  /** After a migration, the previous owner forwards batches for less than this. */
  private static final long MAX_REDIRECT_TIME_MS = 2000;

  private final LongSet refusedProducerIds = new LongLinkedOpenHashSet();
  private final LongSet delayedProducerIds = new LongLinkedOpenHashSet();

  /** When the task could last admit a batch. */
  private long availableTimeMs;

  private long updateTimeMs;

  // The stall that no block has logged yet, if its kind is not null.
  private @Nullable Kind kind;
  private long startTimeMs;
  private long endTimeMs;
  private long durationMs;
  private long resetDelayMs;

  /** Null once clients cannot be waiting for a previous owner. */
  private @Nullable PreviousOwners previousOwners;

  private long failoverTimeMs;
  private long takeoverTimeMs;
  private boolean hasSilentOwner;

  /** Since when the worker has refused its clients, or 0. */
  private long disconnectionTimeMs;

  /** Until when a producer that no owner has seen may be waiting for a failed one. */
  private long unknownProducerEndMs;

  /** Whether the redirected producers may try a former address of this worker. */
  private boolean hasMisdirectedProducers;

  /** The time of the first block after such a migration, or 0. */
  private long redirectStartMs;

  /** Sets the task's failed owners. */
  public void watchPreviousOwners(PreviousOwners owners) {
    previousOwners = owners;
  }

  /**
   * Prolongs the next block's wait for unknown producers while a failed owner is silent. Only that
   * owner knows who waits for it, until their request timeouts.
   */
  public void recordSilentOwners() {
    boolean hadSilentOwner = hasSilentOwner;
    hasSilentOwner = isAwaitingSilentOwner();
    // The first block precedes the probe, so the answer to that does not count as a return.
    boolean hasSilenceEnded =
        hadSilentOwner
            && (previousOwners == null
                || updateTimeMs - takeoverTimeMs > ProducerTracker.MAX_REQUEST_TIMEOUT_MS);
    if (hasSilentOwner || hasSilenceEnded) {
      awaitRetransmissions(takeoverTimeMs, updateTimeMs);
    }
    if (updateTimeMs <= unknownProducerEndMs) {
      listProducer(
          delayedProducerIds,
          IngressStall.UNKNOWN_PRODUCER_ID,
          Kind.PAUSE,
          updateTimeMs,
          updateTimeMs);
    }
  }

  /** A task that has had another owner was unavailable since its last block, at the earliest. */
  public void recordStart(long lastBlockTimeMs, long timeMs) {
    if (updateTimeMs == 0) {
      updateTimeMs = timeMs;
      availableTimeMs = timeMs;
      failoverTimeMs = lastBlockTimeMs;
      if (lastBlockTimeMs > 0) {
        takeoverTimeMs = timeMs;
        addStall(Kind.DISCONNECTION, lastBlockTimeMs, timeMs, timeMs - lastBlockTimeMs);
      }
    }
  }

  /**
   * Returns what the next owner must pass to {@link #recordMigration}. The delayed producers count
   * as refused, since their redirection may be the latest of many failures that extend a backoff.
   */
  public IngressStall createHandover(long lastBlockTimeMs) {
    recordStart(lastBlockTimeMs, lastBlockTimeMs);
    return new IngressStall(
        kind == Kind.DISCONNECTION ? kind : Kind.PAUSE,
        kind == null ? availableTimeMs : startTimeMs,
        updateTimeMs,
        /* durationMs= */ 0,
        List.of(),
        LongStream.concat(refusedProducerIds.longStream(), delayedProducerIds.longStream())
            .distinct()
            .boxed()
            .toList(),
        /* resetDelayMs= */ 0);
  }

  public TransientState.FailoverWait describeFailoverWait() {
    return new TransientState.FailoverWait(
        previousOwners == null ? List.of() : previousOwners.listUnresponsiveNodes(),
        takeoverTimeMs,
        unknownProducerEndMs);
  }

  public void continueFailoverWait(TransientState.FailoverWait wait) {
    takeoverTimeMs = wait.takeoverTimeMs();
    unknownProducerEndMs = wait.endMs();
  }

  /**
   * Replaces {@link #recordStart}, since the previous owner redirects the producers.
   *
   * @param hasRecentOutage whether clients may have failed to reach this worker lately
   */
  public void recordMigration(
      IngressStall handover, long lastBlockTimeMs, boolean hasRecentOutage) {
    if (lastBlockTimeMs == 0) {
      return;
    }
    availableTimeMs = handover.startTimeMs();
    updateTimeMs = Math.max(availableTimeMs, lastBlockTimeMs);
    addStall(handover.kind(), handover.startTimeMs(), handover.endTimeMs(), 0);
    refusedProducerIds.addAll(handover.refusedProducerIds());
    if (hasRecentOutage) {
      refusedProducerIds.add(IngressStall.ACTIVE_PRODUCERS_ID);
    }
  }

  /** Call it after {@link #recordMigration}, if this worker has just had another address. */
  public void expectMisdirectedProducers() {
    hasMisdirectedProducers = true;
  }

  /**
   * Call it for each block. It renews the wait until the redirects have ended, since a forwarded
   * batch looks like its producer's return.
   */
  public void recordMisdirectedProducers() {
    if (hasMisdirectedProducers) {
      redirectStartMs = redirectStartMs == 0 ? updateTimeMs : redirectStartMs;
      hasMisdirectedProducers = updateTimeMs - redirectStartMs < MAX_REDIRECT_TIME_MS;
      refusedProducerIds.add(IngressStall.MISDIRECTED_PRODUCERS_ID);
      addStall(Kind.PAUSE, redirectStartMs, updateTimeMs, 0);
    }
  }

  public void recordAvailability(
      long timeMs, boolean canAdmitBatch, boolean hasDisconnectedClients) {
    long stalledMs = timeMs - Math.max(updateTimeMs, availableTimeMs + MAX_WAIT_MS);
    if (stalledMs > 0 || hasDisconnectedClients) {
      addStall(
          hasDisconnectedClients ? Kind.DISCONNECTION : Kind.PAUSE,
          availableTimeMs,
          timeMs,
          Math.max(0, stalledMs));
    }
    if (failoverTimeMs > 0 && previousOwners != null && previousOwners.haveRejoined()) {
      previousOwners = null;
      resetDelayMs = timeMs - failoverTimeMs;
      addStall(Kind.BACKPRESSURE, timeMs, timeMs, 0);
    }
    long outageStartMs = disconnectionTimeMs == 0 ? updateTimeMs : disconnectionTimeMs;
    disconnectionTimeMs = hasDisconnectedClients ? outageStartMs : 0;
    if (!hasDisconnectedClients && timeMs - outageStartMs > ProducerTracker.MAX_BACKOFF_MS) {
      awaitRetransmissions(outageStartMs, timeMs);
    }
    updateTimeMs = timeMs;
    if (canAdmitBatch && !hasDisconnectedClients) {
      availableTimeMs = timeMs;
    }
  }

  /** Returns whether the task could admit a batch at the last update. */
  public boolean wasAvailable() {
    return updateTimeMs != 0 && availableTimeMs == updateTimeMs;
  }

  /** Notes that the task has been available, without updates, until {@code timeMs}. */
  public void recordIdleTime(long timeMs) {
    updateTimeMs = Math.max(updateTimeMs, timeMs);
    availableTimeMs = updateTimeMs;
  }

  void recordRefusal(long producerId) {
    listProducer(
        refusedProducerIds,
        producerId,
        Kind.DISCONNECTION,
        updateTimeMs - MAX_WAIT_MS,
        updateTimeMs);
  }

  /**
   * Notes that the task has held back a batch of the producer from {@code startMs} to {@code
   * endMs}.
   */
  void recordDelay(long producerId, long startMs, long endMs) {
    listProducer(delayedProducerIds, producerId, Kind.PAUSE, startMs, endMs);
  }

  /** Notes that a forwarder or a path has held the producer back for the last {@code ageMs}. */
  public void recordForwarderStall(long producerId, long ageMs, boolean isRefused) {
    listProducer(
        isRefused ? refusedProducerIds : delayedProducerIds,
        producerId,
        isRefused ? Kind.DISCONNECTION : Kind.PAUSE,
        updateTimeMs - ageMs,
        updateTimeMs);
  }

  /** A disconnection or its reset needs a block at once, since the timeouts start with it. */
  public boolean hasUnloggedDisconnection() {
    return kind == Kind.DISCONNECTION || resetDelayMs > 0;
  }

  /** Returns the stall since the last call, or null if there was none. */
  public @Nullable IngressStall takeStall() {
    if (kind == null) {
      return null;
    }
    var stall =
        new IngressStall(
            kind,
            startTimeMs,
            endTimeMs,
            durationMs,
            List.copyOf(delayedProducerIds),
            List.copyOf(refusedProducerIds),
            resetDelayMs);
    kind = null;
    resetDelayMs = 0;
    durationMs = 0;
    refusedProducerIds.clear();
    delayedProducerIds.clear();
    return stall;
  }

  /**
   * TCP doubles its backoff, so a client can need as long again to learn that a node is back. The
   * last prolongation adds one more backoff.
   */
  private void awaitRetransmissions(long silenceStartMs, long silenceEndMs) {
    long waitMs =
        Math.min(
            2 * (silenceEndMs - silenceStartMs) - ProducerTracker.MAX_BACKOFF_MS,
            ProducerTracker.MAX_REQUEST_TIMEOUT_MS);
    unknownProducerEndMs =
        Math.max(unknownProducerEndMs, Math.max(silenceEndMs, silenceStartMs + waitMs));
  }

  private boolean isAwaitingSilentOwner() {
    return previousOwners != null
        && takeoverTimeMs > 0
        && updateTimeMs - takeoverTimeMs <= ProducerTracker.MAX_REQUEST_TIMEOUT_MS
        && previousOwners.isAnySilent();
  }

  private void listProducer(
      LongSet ids, long producerId, Kind overflowKind, long startMs, long endMs) {
    boolean isListed = ids.size() < MAX_LISTED_PRODUCERS;
    if (isListed) {
      ids.add(producerId);
    }
    addStall(isListed ? Kind.BACKPRESSURE : overflowKind, startMs, endMs, 0);
  }

  private void addStall(Kind newKind, long newStartTimeMs, long newEndTimeMs, long addedMs) {
    endTimeMs = Math.max(endTimeMs, newEndTimeMs);
    startTimeMs = kind == null ? newStartTimeMs : Math.min(startTimeMs, newStartTimeMs);
    kind = kind == null || newKind.compareTo(kind) > 0 ? newKind : kind;
    durationMs += addedMs;
  }
}
