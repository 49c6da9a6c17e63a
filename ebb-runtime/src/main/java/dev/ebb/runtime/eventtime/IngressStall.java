package dev.ebb.runtime.eventtime;

import java.util.List;

/**
 * How a source task has held its producers back since its previous block. A block without one
 * confirms that the task has taken all that they sent.
 *
 * @param startTimeMs the task time up to which no record was held back
 * @param endTimeMs the last task time at which it held one back
 * @param durationMs the part of the time since the previous block that does not count as available
 * @param delayedProducerIds the producers that wait for an answer, or have got one late
 * @param refusedProducerIds the producers that must send a batch again
 * @param resetDelayMs 0, or how long after a disconnection's start the nodes of the previous owners
 *     have just rejoined, which ends all connections to them
 */
public record IngressStall(
    Kind kind,
    long startTimeMs,
    long endTimeMs,
    long durationMs,
    List<Long> delayedProducerIds,
    List<Long> refusedProducerIds,
    long resetDelayMs) {
  /**
   * Stands for any producers that may be waiting for a silent previous owner. As a delayed
   * producer, it prolongs the pending waits by a backoff.
   */
  public static final long UNKNOWN_PRODUCER_ID = Long.MIN_VALUE;

  /**
   * As a refused producer, it stands for all active ones, which may still be in a backoff from
   * their failed attempts to reach the task's new owner.
   */
  public static final long ACTIVE_PRODUCERS_ID = Long.MIN_VALUE + 1;

  /**
   * As a refused producer, it stands for all active ones, which may wait for their request timeouts
   * at a former address of the task's new owner.
   */
  public static final long MISDIRECTED_PRODUCERS_ID = Long.MIN_VALUE + 2;

  /** Each kind includes the earlier ones. The ordinals are logged. */
  public enum Kind {
    /** Only the listed producers were held back. */
    BACKPRESSURE,
    /** The task took no records, or it has migrated. */
    PAUSE,
    /** Producers must find the task again, and may first wait for their request timeouts. */
    DISCONNECTION
  }

  boolean hasRefusedActiveProducers() {
    return refusedProducerIds.contains(ACTIVE_PRODUCERS_ID);
  }

  IngressStall withStartTime(long timeMs) {
    return new IngressStall(
        kind, timeMs, endTimeMs, durationMs, delayedProducerIds, refusedProducerIds, resetDelayMs);
  }

  /** Returns a stall that has lasted from {@code startTimeMs} to {@code endTimeMs}. */
  public static IngressStall of(Kind kind, long startTimeMs, long endTimeMs) {
    return new IngressStall(
        kind,
        startTimeMs,
        endTimeMs,
        endTimeMs - startTimeMs,
        List.of(),
        List.of(),
        /* resetDelayMs= */ 0);
  }
}
