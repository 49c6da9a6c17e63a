package dev.ebb.state.standby;

/** Bounds the heap that deltas take while they wait, for each store and over all of a worker's. */
public final class HeapBudget {
  private static final int SHARE_COUNT = 8;

  private final long maxBytesPerStore;
  private long totalBytes;

  public HeapBudget(long maxBytesPerStore) {
    this.maxBytesPerStore = maxBytesPerStore;
  }

  public Account openAccount() {
    return new Account();
  }

  /** The bytes of one store. */
  public final class Account {
    private long heldBytes;

    private Account() {}

    /** Reserves {@code byteCount} bytes, unless that would exceed a limit. */
    public boolean tryReserve(long byteCount) {
      if (heldBytes + byteCount > maxBytesPerStore
          || totalBytes + byteCount > SHARE_COUNT * maxBytesPerStore) {
        return false;
      }
      heldBytes += byteCount;
      totalBytes += byteCount;
      return true;
    }

    public void release(long byteCount) {
      heldBytes -= byteCount;
      totalBytes -= byteCount;
    }
  }
}
