package dev.ebb.runtime.eventtime;

/**
 * Limits that a partition's progress must not pass, since records may be outstanding.
 *
 * @param eventTimeMs their event times are no earlier than this, less the maximum disorder
 * @param sendTimeMs they were sent after this task time
 */
public record Hold(long eventTimeMs, long sendTimeMs) {
  static final long NO_LIMIT = Long.MAX_VALUE;
  static final Hold NONE = new Hold(NO_LIMIT, NO_LIMIT);

  /** Returns the earlier of each limit. */
  Hold mergeHold(Hold other) {
    return eventTimeMs <= other.eventTimeMs && sendTimeMs <= other.sendTimeMs
        ? this
        : new Hold(
            Math.min(eventTimeMs, other.eventTimeMs), Math.min(sendTimeMs, other.sendTimeMs));
  }
}
