package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.standby.HeapBudget;
import dev.ebb.state.storage.AsyncSemaphore;
import dev.ebb.state.storage.Background;
import dev.ebb.state.storage.LocalFiles;
import dev.ebb.state.storage.RemoteReader;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the stores of one engine share.
 *
 * @param maxRunBytes the most entry bytes in one run, unless a single entry is larger
 */
record StateServices(
    EventLoop loop,
    Background background,
    BackgroundScheduler scheduler,
    UploadLimiter uploadLimiter,
    ObjectStore objectStore,
    LocalFiles files,
    RemoteReader remoteReader,
    ReadBatcher readBatcher,
    ReadBudget readBudget,
    IndexCache indexCache,
    AsyncSemaphore flushPermits,
    AsyncSemaphore mergePermits,
    AsyncSemaphore uploadPermits,
    AsyncSemaphore indexReadPermits,
    AsyncSemaphore largeIndexReadPermits,
    AsyncSemaphore workingSetReadPermits,
    AtomicLong unbundledWorkingSetBytes,
    AtomicLong workingSetHeapBytes,
    HeapBudget deltaBudget,
    ParallelAccess parallelAccess,
    int maxRunBytes) {
  /** Returns the size from which a run is an object by itself: 8 MiB, except in tests. */
  int getLargeRunBytes() {
    return getLargeRunBytes(maxRunBytes);
  }

  /**
   * Returns whether the disk has no room for downloads, and so may hold only a part of the state.
   */
  boolean isDiskLow() {
    return files.getLastUsableBytes() < DiskReserves.DOWNLOAD_BYTES;
  }

  static int getLargeRunBytes(int maxRunBytes) {
    return maxRunBytes / 32;
  }
}
