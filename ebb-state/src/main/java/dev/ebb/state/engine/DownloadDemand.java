package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundJob;

/**
 * Estimates whether the download of a run would repay itself. It expects as many further remote
 * reads as there have been, or as the recent rate gives within three minutes if that is more.
 */
final class DownloadDemand {
  /** The CPU time of a request on a small VM, apart from its bytes. */
  private static final long REMOTE_READ_NANOS = 400_000;

  /** Long, so that a burst, such as the first access to each key, counts only threefold. */
  private static final int RATE_WINDOW_SECONDS = 60;

  private static final int HORIZON_SECONDS = 180;

  private long costNanos;
  private double recentCostNanos;
  private boolean isRequired;

  void recordRemoteRead(int byteCount) {
    long readNanos = REMOTE_READ_NANOS + byteCount * BackgroundJob.TRANSFER_NANOS_PER_BYTE;
    costNanos += readNanos;
    recentCostNanos += readNanos;
  }

  /** Asks for the run whatever its reads, as for a merge. */
  void requireDownload() {
    isRequired = true;
  }

  /** Call it once a second. */
  void decayRate() {
    recentCostNanos -= recentCostNanos / RATE_WINDOW_SECONDS;
  }

  void clearDemand() {
    costNanos = 0;
    recentCostNanos = 0;
    isRequired = false;
  }

  /** Returns whether the remote reads so far have cost more than {@code missingBytes} would. */
  boolean hasExceededCostOf(long missingBytes) {
    return costNanos > missingBytes * BackgroundJob.TRANSFER_NANOS_PER_BYTE;
  }

  /** Returns the expected savings over the cost of {@code missingBytes}. From 1 on, it pays. */
  double getBenefitRatio(long missingBytes) {
    double savedNanos =
        Math.max((double) costNanos, recentCostNanos * HORIZON_SECONDS / RATE_WINDOW_SECONDS);
    double ratio = savedNanos / (double) (missingBytes * BackgroundJob.TRANSFER_NANOS_PER_BYTE);
    return isRequired ? ratio + 1 : ratio;
  }
}
