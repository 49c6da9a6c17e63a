package dev.ebb.worker.handoff;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;

/**
 * Decides whether a worker sends its frames directly or through relays. It counts frames, which do
 * not depend on the decision. A worker that receives too many asks its senders to use relays.
 */
final class RelayPolicy {
  /** Below this many frames per flush interval, sent plus received, relays save too little. */
  private static final int MIN_FRAMES_PER_INTERVAL = 48;

  /** Forwarding a frame of this size costs as much as the message that it saves. */
  private static final double BREAK_EVEN_FRAME_BYTES = 28_000;

  /** Rarely used connections cost no messages, so a worker may have this many per frame. */
  private static final int CONNECTIONS_PER_FRAME = 3;

  private static final double HYSTERESIS = 0.6;
  private static final double RECEIPT_DELAY_WEIGHT = 0.01;
  private static final int RECEIPT_TIMEOUT_FACTOR = 3;
  private static final long REQUEST_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final EventLoop loop;
  private final double thresholdScale;
  private long windowStartNanos;
  private double savedMessageCount;
  private boolean isOverLimit;
  private long requestEndNanos;
  private double meanReceiptDelayNanos;

  RelayPolicy(EventLoop loop, double thresholdScale) {
    this.loop = loop;
    this.thresholdScale = thresholdScale;
    windowStartNanos = loop.getNanoTime();
    requestEndNanos = windowStartNanos;
  }

  /** Counts a frame to or from another worker. */
  void recordFrame(long sizeBytes) {
    savedMessageCount += 1 - sizeBytes / BREAK_EVEN_FRAME_BYTES;
  }

  /** Notes a receipt, whose oldest frame was sent at {@code sendNanos}. */
  void recordReceipt(long sendNanos, boolean requestsRelay) {
    long nowNanos = loop.getNanoTime();
    meanReceiptDelayNanos += RECEIPT_DELAY_WEIGHT * (nowNanos - sendNanos - meanReceiptDelayNanos);
    if (requestsRelay) {
      requestEndNanos = nowNanos + REQUEST_TIMEOUT_NANOS;
    }
  }

  /** Where all receipts are late, another path would not help, and sending again adds load. */
  long getMinReceiptTimeoutNanos() {
    return (long) (RECEIPT_TIMEOUT_FACTOR * meanReceiptDelayNanos);
  }

  /** Compares the frames since the last call with the messages that the grid would need. */
  void update(Duration flushInterval, int neighborCount, int connectionCount) {
    long nowNanos = loop.getNanoTime();
    double intervalCount = (double) (nowNanos - windowStartNanos) / flushInterval.toNanos();
    double limit = thresholdScale * Math.max(MIN_FRAMES_PER_INTERVAL, 2 * neighborCount);
    double demand =
        Math.max(
            savedMessageCount / intervalCount, (double) connectionCount / CONNECTIONS_PER_FRAME);
    isOverLimit = demand > (isOverLimit ? HYSTERESIS * limit : limit);
    windowStartNanos = nowNanos;
    savedMessageCount = 0;
  }

  boolean isOverLimit() {
    return isOverLimit;
  }

  boolean shouldRelay() {
    return isOverLimit || loop.getNanoTime() - requestEndNanos < 0;
  }
}
