package dev.ebb.worker.ingress;

import dev.ebb.runtime.eventtime.ProducerTracker;
import dev.ebb.worker.context.ClientOutage;
import dev.ebb.worker.forwarding.ForwardedProducers.StallListener;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The producers that send to a task's worker directly, and their outages. Their silence alone
 * proves none, since they may have finished. The evidence is that the worker's probes get no
 * answer, that it starts a detour, or that the first batch after the silence has been waiting in
 * its producer. All times but the records' timestamps are monotonic.
 */
final class DirectProducers {
  private static final int MAX_PRODUCER_COUNT = 512;

  /** A shorter silence or delay is jitter. */
  private static final long MIN_OUTAGE_MS = 500;

  /** Timestamps that are usually further from the worker's clock are not send times. */
  private static final long MAX_USUAL_LAG_MS = 60_000;

  /** Each batch with a lower lag removes this part of the difference from the usual lag. */
  private static final int LAG_DECAY_DIVISOR = 8;

  private final Supplier<@Nullable ClientOutage> probedOutages;

  /** The least recently used comes first. */
  private final Long2ObjectLinkedOpenHashMap<Producer> producersById =
      new Long2ObjectLinkedOpenHashMap<>();

  private final Set<Producer> awaitedProducers = new LinkedHashSet<>();
  private @Nullable ClientOutage probedOutage;
  private long lastBatchMs;
  private long outageStartMs;

  /** Until when each block renews the wait for {@link #awaitedProducers}. */
  private long renewalEndMs;

  private boolean hasUnreportedOutage;

  /** {@code probedOutages} returns the latest outage that the worker's probes have shown. */
  DirectProducers(Supplier<@Nullable ClientOutage> probedOutages) {
    this.probedOutages = probedOutages;
  }

  /** {@code lagMs} is the age of the first timestamp of a batch that arrives at {@code nowMs}. */
  void recordBatch(long loggedId, long lagMs, long nowMs) {
    pollProbedOutage();
    Producer producer = producersById.getAndMoveToLast(loggedId);
    if (producer == null) {
      producersById.put(loggedId, new Producer(loggedId, lagMs, nowMs));
      if (producersById.size() > MAX_PRODUCER_COUNT) {
        awaitedProducers.remove(producersById.removeFirst());
      }
    } else {
      if (!hasUnreportedOutage && !awaitedProducers.isEmpty()) {
        awaitedProducers.remove(producer); // The task's ProducerTracker follows its backlog.
      }
      checkDelay(producer, lagMs - producer.usualLagMs, nowMs);
      producer.recordBatch(lagMs, nowMs);
    }
    lastBatchMs = nowMs;
  }

  /** Notes a batch that has come through a forwarder, which then shows the producer's stalls. */
  void recordForwardedBatch(long loggedId) {
    pollProbedOutage();
    Producer producer = producersById.remove(loggedId);
    if (producer != null) {
      producer.hasReturned = true;
      if (!hasUnreportedOutage) {
        awaitedProducers.remove(producer);
      }
    }
  }

  /** Returns whether the next batch needs a new block, which starts with the report. */
  boolean hasUnreportedOutage() {
    return hasUnreportedOutage;
  }

  /** Call it for each block. */
  void reportStalls(StallListener listener, long nowMs) {
    pollProbedOutage();
    hasUnreportedOutage = false;
    if (awaitedProducers.isEmpty()) {
      return;
    }
    if (nowMs < renewalEndMs + ProducerTracker.MAX_BACKOFF_MS) {
      for (Producer producer : awaitedProducers) {
        listener.onStall(producer.loggedId, nowMs - outageStartMs, /* isRefused= */ true);
      }
    }
    awaitedProducers.removeIf(producer -> producer.hasReturned || nowMs >= renewalEndMs);
  }

  private void pollProbedOutage() {
    ClientOutage outage = probedOutages.get();
    if (outage != null && !outage.equals(probedOutage)) {
      probedOutage = outage;
      awaitProducers(listActiveProducers(outage.startMs()), outage);
    }
  }

  /** The cause may be {@code producer}'s own, so this awaits no other that had already stopped. */
  private void checkDelay(Producer producer, long delayMs, long nowMs) {
    long silenceMs = nowMs - lastBatchMs;
    if (Math.min(silenceMs, delayMs) >= MIN_OUTAGE_MS
        && delayMs <= nowMs - producer.lastBatchMs + MIN_OUTAGE_MS
        && Math.abs(producer.usualLagMs) <= MAX_USUAL_LAG_MS) {
      long startMs = nowMs - Math.min(silenceMs, 2 * delayMs);
      List<Producer> affected =
          listActiveProducers(startMs).stream()
              .filter(each -> startMs - each.lastBatchMs <= 2 * each.maxIntervalMs + MIN_OUTAGE_MS)
              .toList();
      if (affected.stream().anyMatch(each -> !each.equals(producer))) {
        awaitProducers(affected, new ClientOutage(startMs, nowMs));
      }
    }
  }

  private List<Producer> listActiveProducers(long timeMs) {
    return producersById.values().stream()
        .filter(
            each ->
                timeMs < ProducerTracker.computeActiveEndMs(each.firstBatchMs, each.lastBatchMs))
        .toList();
  }

  /** TCP and clients double their backoffs, so a producer can need as long again to return. */
  private void awaitProducers(List<Producer> producers, ClientOutage outage) {
    if (producers.isEmpty()) {
      return;
    }
    long durationMs = outage.endMs() - outage.startMs();
    long waitMs =
        Math.max(durationMs, Math.min(2 * durationMs, ProducerTracker.MAX_REQUEST_TIMEOUT_MS));
    boolean isContinued = !awaitedProducers.isEmpty() && outage.startMs() <= renewalEndMs;
    outageStartMs = isContinued ? Math.min(outageStartMs, outage.startMs()) : outage.startMs();
    renewalEndMs = Math.max(isContinued ? renewalEndMs : Long.MIN_VALUE, outage.startMs() + waitMs);
    producers.forEach(producer -> producer.hasReturned = false);
    awaitedProducers.addAll(producers);
    hasUnreportedOutage = true;
  }

  private static final class Producer {
    private final long loggedId;
    private final long firstBatchMs;
    private long lastBatchMs;
    private long maxIntervalMs;

    /** A decaying maximum, which covers its linger time and its clock's error. */
    private long usualLagMs;

    private boolean hasReturned;

    Producer(long loggedId, long lagMs, long nowMs) {
      this.loggedId = loggedId;
      firstBatchMs = nowMs;
      lastBatchMs = nowMs;
      usualLagMs = lagMs;
    }

    void recordBatch(long lagMs, long nowMs) {
      maxIntervalMs = Math.max(maxIntervalMs, nowMs - lastBatchMs);
      usualLagMs = Math.max(lagMs, usualLagMs - (usualLagMs - lagMs) / LAG_DECAY_DIVISOR);
      lastBatchMs = nowMs;
      hasReturned = true;
    }
  }
}
