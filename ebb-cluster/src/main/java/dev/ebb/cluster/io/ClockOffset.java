package dev.ebb.cluster.io;

/** Estimates how far this node's clock is ahead of a peer's, from the fastest recent message. */
public final class ClockOffset {
  /** Follows drifting clocks, and hides next to nothing of a queue in the network. */
  private static final double MAX_INCREASE_PER_MESSAGE_MS = 0.05;

  private double offsetMs = Double.POSITIVE_INFINITY;

  /** Adds a message, and returns what to add to the peer's times. */
  public long updateOffsetMs(long sendTimeMs, long receiveTimeMs) {
    offsetMs =
        Math.min(offsetMs + MAX_INCREASE_PER_MESSAGE_MS, (double) (receiveTimeMs - sendTimeMs));
    return Math.round(offsetMs);
  }
}
