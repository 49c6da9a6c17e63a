package dev.ebb.log.recovery;

/** Bounds the payloads that the {@link PrefetchingReader}s of one event loop hold together. */
public final class PrefetchBudget {
  private long availableBytes;

  public PrefetchBudget(long maxBytes) {
    availableBytes = maxBytes;
  }

  boolean isExhausted() {
    return availableBytes <= 0;
  }

  void reserveBytes(long byteCount) {
    availableBytes -= byteCount;
  }

  void releaseBytes(long byteCount) {
    availableBytes += byteCount;
  }
}
