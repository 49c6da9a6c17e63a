package dev.ebb.worker.forwarding;

import dev.ebb.runtime.eventtime.ProducerTracker;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The producers whose last batch for one task came through a forwarder, and their stalls there. */
public final class ForwardedProducers {
  private static final int MAX_PRODUCER_COUNT = 1024;

  /** A producer with a backlog sends again within this time of an answer. */
  private static final long MAX_SEND_DELAY_MS = 2000;

  /** Receives the stalls that a block must log. */
  @FunctionalInterface
  public interface StallListener {
    /** The stall has started {@code ageMs} ago. {@code isRefused} means that it needs a retry. */
    void onStall(long loggedId, long ageMs, boolean isRefused);
  }

  /**
   * One producer, for the task's next owner.
   *
   * @param forwarder null if only its stall is left
   */
  public record Handover(
      long loggedId,
      long senderId,
      @Nullable Forwarder forwarder,
      long firstBatchAgeMs,
      long lastBatchAgeMs,
      long lastRequestAgeMs,
      @Nullable Stall stall) {}

  /**
   * A stall, in monotonic time. In a {@link Handover}, that time is 0 now.
   *
   * @param endMs until when each block renews the wait for the producer
   */
  public record Stall(long startMs, long endMs, boolean isRefused) {
    /** Returns until when the producer may need to send its next batch. */
    long getExpiryMs() {
      return endMs + (isRefused ? ProducerTracker.MAX_BACKOFF_MS : MAX_SEND_DELAY_MS);
    }

    Stall shiftTimes(long offsetMs) {
      return new Stall(startMs + offsetMs, endMs + offsetMs, isRefused);
    }
  }

  private final ForwarderMonitor monitor;

  /** The least recently used comes first. */
  private final SequencedMap<Long, Producer> producersByLoggedId = new LinkedHashMap<>();

  /** The producers that the next block must report. */
  private final Set<Producer> stalledProducers = new LinkedHashSet<>();

  public ForwardedProducers(ForwarderMonitor monitor) {
    this.monitor = monitor;
  }

  /**
   * Notes the arrival of a batch.
   *
   * @param loggedId the producer's id in the task's log
   * @param senderId its id at the forwarder
   * @param forwarder null if the batch has come directly
   */
  public void recordBatch(long loggedId, long senderId, @Nullable Forwarder forwarder) {
    if (forwarder == null && producersByLoggedId.isEmpty()) {
      return;
    }
    long nowMs = monitor.getTimeMs();
    Producer producer = producersByLoggedId.remove(loggedId);
    if (producer != null) {
      producer.recordBatch(forwarder, nowMs);
    }
    if (forwarder != null) {
      addProducer(producer != null ? producer : new Producer(loggedId, senderId, forwarder, nowMs));
    }
  }

  /** Call it for each block. A stall that has ended since the last block is reported once. */
  public void reportStalls(StallListener listener) {
    if (!stalledProducers.isEmpty()) {
      long nowMs = monitor.getTimeMs();
      stalledProducers.removeIf(producer -> !producer.reportStall(listener, nowMs));
    }
  }

  public List<Handover> createHandover() {
    if (producersByLoggedId.isEmpty()) {
      return List.of();
    }
    long nowMs = monitor.getTimeMs();
    return producersByLoggedId.values().stream()
        .filter(producer -> producer.isActiveAt(nowMs))
        .map(producer -> producer.createHandover(nowMs))
        .toList();
  }

  public void restoreHandover(List<Handover> handover) {
    for (Handover each : handover) {
      long nowMs = monitor.getTimeMs();
      var producer =
          new Producer(each.loggedId, each.senderId, each.forwarder, nowMs - each.firstBatchAgeMs);
      producer.lastBatchMs = nowMs - each.lastBatchAgeMs;
      producer.lastRequestMs = nowMs - each.lastRequestAgeMs;
      if (each.stall != null) {
        producer.stall = each.stall.shiftTimes(nowMs);
        stalledProducers.add(producer);
      }
      addProducer(producer);
    }
  }

  /** Ends the polls for this task's producers. */
  public void close() {
    producersByLoggedId.values().forEach(Producer::removeForwarder);
  }

  private void addProducer(Producer producer) {
    producersByLoggedId.put(producer.loggedId, producer);
    if (producersByLoggedId.size() > MAX_PRODUCER_COUNT) {
      producersByLoggedId.pollFirstEntry().getValue().removeForwarder();
    }
    if (producer.forwarder != null && producer.lastBatchMs > producer.firstBatchMs) {
      monitor.watchProducer(producer, producer.forwarder);
    }
  }

  final class Producer {
    private final long loggedId;
    private final long senderId;
    private final long firstBatchMs;
    private long lastBatchMs;
    private long lastRequestMs;
    private @Nullable Forwarder forwarder;
    private @Nullable Stall stall;

    private Producer(
        long loggedId, long senderId, @Nullable Forwarder forwarder, long firstBatchMs) {
      this.loggedId = loggedId;
      this.senderId = senderId;
      this.forwarder = forwarder;
      this.firstBatchMs = firstBatchMs;
      lastBatchMs = firstBatchMs;
      lastRequestMs = firstBatchMs;
    }

    long getSenderId() {
      return senderId;
    }

    long getLastBatchMs() {
      return lastBatchMs;
    }

    boolean usesForwarder(Forwarder other) {
      return other.equals(forwarder);
    }

    void removeForwarder() {
      forwarder = null;
    }

    /** A producer stays active while its retry is awaited. */
    boolean isActiveAt(long timeMs) {
      return timeMs < ProducerTracker.computeActiveEndMs(firstBatchMs, lastRequestMs)
          || (stall != null && stall.isRefused && timeMs < stall.getExpiryMs());
    }

    /** Notes that the forwarder holds a request back at {@code nowMs}. */
    void recordHeldRequest(long startMs, long nowMs, boolean isRefused) {
      lastRequestMs = nowMs;
      recordStall(startMs, nowMs, isRefused);
    }

    void recordStall(long startMs, long endMs, boolean isRefused) {
      if (stall == null || startMs >= stall.getExpiryMs()) {
        stall = new Stall(startMs, endMs, isRefused);
      } else if (isRefused || !stall.isRefused) {
        stall = new Stall(stall.startMs, Math.max(endMs, stall.endMs), isRefused);
      } else {
        // Recurring delays must not prolong the wait for a retry that never comes.
        return;
      }
      stalledProducers.add(this);
    }

    /** From its return on, the task's {@link ProducerTracker} follows the producer's backlog. */
    private void recordBatch(@Nullable Forwarder newForwarder, long nowMs) {
      forwarder = newForwarder;
      lastBatchMs = nowMs;
      lastRequestMs = nowMs;
      if (stall != null && stalledProducers.contains(this)) {
        stall = new Stall(stall.startMs, Math.min(stall.endMs, nowMs), stall.isRefused);
      } else {
        stall = null;
      }
    }

    /** Returns whether the next block must report it again. */
    private boolean reportStall(StallListener listener, long nowMs) {
      Stall current = stall;
      if (current == null || nowMs >= current.getExpiryMs()) {
        return false;
      }
      listener.onStall(loggedId, nowMs - current.startMs, current.isRefused);
      if (lastBatchMs >= current.endMs) {
        stall = null;
      }
      return nowMs < current.endMs;
    }

    private Handover createHandover(long nowMs) {
      return new Handover(
          loggedId,
          senderId,
          forwarder,
          nowMs - firstBatchMs,
          nowMs - lastBatchMs,
          nowMs - lastRequestMs,
          stall == null ? null : stall.shiftTimes(-nowMs));
    }
  }
}
