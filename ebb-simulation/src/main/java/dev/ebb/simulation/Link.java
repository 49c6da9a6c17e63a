package dev.ebb.simulation;

import java.util.ArrayList;
import java.util.List;

/** The path from one host to another, which can be blocked or slowed. */
final class Link {
  private static final long DELAY_NANOS = 100_000;

  final String sourceHost;
  final String targetHost;
  private final Scheduler scheduler;
  private final List<Runnable> heldArrivals = new ArrayList<>();
  private int blockCount;
  private long extraDelayNanos;

  Link(Scheduler scheduler, String sourceHost, String targetHost) {
    this.scheduler = scheduler;
    this.sourceHost = sourceHost;
    this.targetHost = targetHost;
  }

  /** Runs {@code arrival} after a random delay, once the link is not blocked. */
  void transmit(Runnable arrival) {
    scheduler.schedule(
        scheduler.drawDelay(DELAY_NANOS) + scheduler.drawUpTo(extraDelayNanos),
        () -> {
          if (blockCount > 0) {
            heldArrivals.add(arrival);
          } else {
            arrival.run();
          }
        });
  }

  /** Holds all traffic until each call is matched by {@link #unblock}. */
  void block() {
    blockCount++;
  }

  void unblock() {
    if (--blockCount == 0) {
      heldArrivals.forEach(this::transmit);
      heldArrivals.clear();
    }
  }

  boolean isBlocked() {
    return blockCount > 0;
  }

  void addMaxDelay(long nanos) {
    extraDelayNanos += nanos;
  }
}
