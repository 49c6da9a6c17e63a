package dev.ebb.worker.ingress;

/** Estimates what a task's queued records will write to its store, from its recent records. */
final class WriteEstimator {
  private long sampledBytes;
  private double bytesPerRecord;

  /** {@code recordCount} records have brought the store's writes to {@code writtenBytes}. */
  void addSample(long recordCount, long writtenBytes) {
    if (recordCount > 0) {
      bytesPerRecord = (double) Math.max(0, writtenBytes - sampledBytes) / (double) recordCount;
    }
    sampledBytes = writtenBytes;
  }

  long estimateBytes(long recordCount) {
    return (long) (bytesPerRecord * (double) recordCount);
  }
}
