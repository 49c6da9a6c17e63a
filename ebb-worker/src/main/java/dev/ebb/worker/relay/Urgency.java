package dev.ebb.worker.relay;

/** How long a message may wait for others to share a network message with. */
public enum Urgency {
  /** Leaves at once unless the next hop is its target, which reads it only at its next tick. */
  IMMEDIATE,
  /** Leaves in time for the next hop's next tick. */
  NEXT_TICK,
  /** Waits for a more urgent message, for up to 100 ms per hop. */
  LAZY
}
