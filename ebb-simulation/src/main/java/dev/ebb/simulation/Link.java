package dev.ebb.simulation;

import dev.ebb.cluster.io.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** The path from one host to another, which can be blocked or slowed, or lose large packets. */
final class Link {
  private static final long DELAY_NANOS = 100_000;

  private static final int MAX_SMALL_PACKET_BYTES = 1400;

  final String sourceHost;
  final String targetHost;
  private final Scheduler scheduler;
  private final List<Runnable> heldTransmissions = new ArrayList<>();
  private int blockCount;
  private int largePacketBlockCount;
  private long extraDelayNanos;

  Link(Scheduler scheduler, String sourceHost, String targetHost) {
    this.scheduler = scheduler;
    this.sourceHost = sourceHost;
    this.targetHost = targetHost;
  }

  /** Runs {@code arrival} after a random delay, once the link is not blocked. */
  void transmit(Runnable arrival) {
    transmit(() -> 0, arrival);
  }

  /** {@code sizeBytes} gives the size of the frame that is next to arrive. */
  void transmit(IntSupplier sizeBytes, Runnable arrival) {
    scheduler.schedule(
        scheduler.drawDelay(DELAY_NANOS) + scheduler.drawUpTo(extraDelayNanos),
        () -> {
          if (blockCount > 0
              || (largePacketBlockCount > 0 && sizeBytes.getAsInt() > MAX_SMALL_PACKET_BYTES)) {
            heldTransmissions.add(() -> transmit(sizeBytes, arrival));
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
      repeatTransmissions();
    }
  }

  /** Stalls each stream at its first large frame, until the result is cancelled. */
  Cancellable blockLargePackets() {
    largePacketBlockCount++;
    return () -> {
      largePacketBlockCount--;
      repeatTransmissions();
    };
  }

  boolean isBlocked() {
    return blockCount > 0;
  }

  void addMaxDelay(long nanos) {
    extraDelayNanos += nanos;
  }

  private void repeatTransmissions() {
    heldTransmissions.forEach(Runnable::run);
    heldTransmissions.clear();
  }
}
