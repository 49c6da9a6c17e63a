package dev.ebb.api.sink;

import java.time.Duration;

/**
 * How large and how frequent the writes of a {@link TransactionalSink}'s writer are.
 *
 * @param maxBytes a write ends with the record that reaches this size; up to {@link #MAX_BYTES}
 * @param interval the least time between the starts of two writes, unless the first has left a
 *     backlog
 */
public record WritePolicy(int maxBytes, Duration interval) {
  /** A write is on its worker's heap. */
  public static final int MAX_BYTES = 64 << 20;

  private static final Duration MAX_INTERVAL = Duration.ofDays(1);

  public WritePolicy {
    if (maxBytes < 1 || maxBytes > MAX_BYTES) {
      throw new IllegalArgumentException(
          "maxBytes must be from 1 to " + MAX_BYTES + ", but is " + maxBytes);
    }
    if (interval.isNegative() || interval.compareTo(MAX_INTERVAL) > 0) {
      throw new IllegalArgumentException(
          "interval must be from 0 to " + MAX_INTERVAL + ", but is " + interval);
    }
  }
}
