package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.storage.AsyncSemaphore;
import dev.ebb.state.storage.Background;
import dev.ebb.state.storage.LocalFiles;
import dev.ebb.state.storage.RemoteReader;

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
    AsyncSemaphore flushPermits,
    AsyncSemaphore mergePermits,
    AsyncSemaphore uploadPermits,
    AsyncSemaphore workingSetReadPermits,
    AsyncSemaphore workingSetSavePermits,
    ParallelAccess parallelAccess,
    int maxRunBytes) {}
