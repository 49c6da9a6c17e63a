package dev.ebb.worker.handoff;

import dev.ebb.cluster.Relays;

/**
 * Follows the cluster's use of {@link Relays}, unless this worker's frames are too large to gain
 * from them.
 */
final class RelayPolicy {
  /** Forwarding a frame of this size costs as much as the message that it saves. */
  private static final double BREAK_EVEN_FRAME_BYTES = 28_000;

  private static final double HYSTERESIS = 0.8;
  private static final double FRAME_WEIGHT = 0.001;
  private static final double ACK_DELAY_WEIGHT = 0.01;
  private static final int ACK_TIMEOUT_FACTOR = 3;

  private final double thresholdScale;
  private double meanFrameBytes;
  private double meanAckDelayNanos;
  private boolean shouldRelay;

  RelayPolicy(double thresholdScale) {
    this.thresholdScale = thresholdScale;
  }

  void recordFrame(long sizeBytes) {
    meanFrameBytes += FRAME_WEIGHT * (sizeBytes - meanFrameBytes);
  }

  void recordAck(long delayNanos) {
    meanAckDelayNanos += ACK_DELAY_WEIGHT * (delayNanos - meanAckDelayNanos);
  }

  /** Where all acks are late, another path would not help, and sending again adds load. */
  long getMinAckTimeoutNanos() {
    return (long) (ACK_TIMEOUT_FACTOR * meanAckDelayNanos);
  }

  void update(int workerCount) {
    shouldRelay =
        Relays.isRelayed(workerCount / thresholdScale)
            && meanFrameBytes < BREAK_EVEN_FRAME_BYTES * (shouldRelay ? 1 : HYSTERESIS);
  }

  boolean shouldRelay() {
    return shouldRelay;
  }
}
