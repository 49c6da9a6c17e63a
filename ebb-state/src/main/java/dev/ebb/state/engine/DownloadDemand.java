package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundJob;

/**
 * Tells whether the download of a run would repay itself, if as many further reads follow as there
 * have been. Extrapolating their rate would overestimate that, since read-ahead soon lowers it.
 */
final class DownloadDemand {
  /** By how much a request's CPU time on a small VM exceeds that of a disk read. */
  private static final long REMOTE_READ_NANOS = 250_000;

  static final long DOWNLOAD_NANOS_PER_BYTE =
      BackgroundJob.TRANSFER_NANOS_PER_BYTE + RunBuilder.NANOS_PER_BYTE;

  private long costNanos;
  private boolean isRequired;
  private boolean isUrgent;

  void recordRemoteRead(int byteCount) {
    costNanos += REMOTE_READ_NANOS + byteCount * BackgroundJob.TRANSFER_NANOS_PER_BYTE;
  }

  /**
   * Notes a miss of a transaction whose restarts have cost as much as a download of {@code
   * equivalentBytes}. They keep the worker too busy for a paced one.
   */
  void recordRestart(long equivalentBytes) {
    costNanos = Math.max(costNanos, equivalentBytes * DOWNLOAD_NANOS_PER_BYTE);
    isUrgent = true;
  }

  /** Returns whether {@link #recordRestart} was called since the last call. */
  boolean takeUrgency() {
    boolean wasUrgent = isUrgent;
    isUrgent = false;
    return wasUrgent;
  }

  /** Asks for the run whatever its reads, as for a merge. */
  void requireDownload() {
    isRequired = true;
  }

  boolean isRequired() {
    return isRequired;
  }

  void clearDemand() {
    costNanos = 0;
    isRequired = false;
  }

  /** Returns the expected savings over the cost of {@code missingBytes}. From 1 on, it pays. */
  double getBenefitRatio(long missingBytes) {
    return (double) costNanos / (missingBytes * DOWNLOAD_NANOS_PER_BYTE);
  }
}
