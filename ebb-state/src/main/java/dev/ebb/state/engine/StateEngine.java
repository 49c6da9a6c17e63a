package dev.ebb.state.engine;

import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.background.TransferQueue.Transfer;
import dev.ebb.cluster.background.TransferQueue.Urgency;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.ChangeFeed;
import dev.ebb.state.RunFile;
import dev.ebb.state.StandbyStore;
import dev.ebb.state.StoredState;
import dev.ebb.state.TaskStore;
import dev.ebb.state.UploadBacklog;
import dev.ebb.state.cache.SharedCache;
import dev.ebb.state.cache.TaskCache;
import dev.ebb.state.standby.HeapBudget;
import dev.ebb.state.storage.AsyncSemaphore;
import dev.ebb.state.storage.Background;
import dev.ebb.state.storage.Bundle;
import dev.ebb.state.storage.LocalFiles;
import dev.ebb.state.storage.PeerClient;
import dev.ebb.state.storage.PeerMessage;
import dev.ebb.state.storage.PeerServer;
import dev.ebb.state.storage.RemoteReader;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state of one worker's tasks. It and its stores are used only from the worker's loop. */
public final class StateEngine implements AutoCloseable {
  private static final Duration TICK_PERIOD = Duration.ofSeconds(1);
  private static final int MAX_STORES_PER_TICK = 256;
  private static final int MAX_SWEEPS_PER_TICK = 100;

  /** How long an unused file remains for peers, or for a task that returns: a daily cycle. */
  private static final int FILE_RETENTION_TICK_COUNT = 25 * 60 * 60;

  private static final int MAX_RUN_BYTES = 256 << 20;
  private static final int MAX_FLUSH_COUNT = 2;
  private static final int MAX_MERGE_COUNT = 2;
  private static final int MAX_UPLOAD_COUNT = 8;
  private static final int MAX_INDEX_READ_COUNT = 4;
  private static final int MAX_LARGE_INDEX_READ_COUNT = 8;
  private static final int MAX_WORKING_SET_READ_COUNT = 16;

  private final StateServices services;
  private final SharedCache cache;
  private final MemoryManager memory;
  private final Downloader downloader;
  private final RunReplicator replicator;
  private final DiskReclaimer reclaimer;
  private final Cancellable listener;
  private final Cancellable ticker;
  private int nextStoreIndex;
  private boolean isClosed;

  /** Creates an engine whose stores share {@code cacheBytes} of off-heap memory. */
  public StateEngine(
      EventLoop loop,
      BackgroundScheduler scheduler,
      Network network,
      Disk disk,
      ObjectStore objectStore,
      long cacheBytes) {
    this(
        loop,
        scheduler,
        network,
        disk,
        objectStore,
        cacheBytes,
        MAX_RUN_BYTES,
        IndexLimits.createDefault(cacheBytes));
  }

  StateEngine(
      EventLoop loop,
      BackgroundScheduler scheduler,
      Network network,
      Disk disk,
      ObjectStore objectStore,
      long cacheBytes,
      int maxRunBytes,
      IndexLimits indexLimits) {
    if (cacheBytes <= 0) {
      throw new IllegalArgumentException("cacheBytes must be positive, but is " + cacheBytes);
    }
    var background = new Background(loop);
    var files = new LocalFiles(disk, background);
    cache = new SharedCache(cacheBytes, loop.getRandom().nextLong());
    cache.setNanoTime(loop.getNanoTime());
    var remoteReader = new RemoteReader(loop, network, objectStore, background);
    services =
        new StateServices(
            loop,
            background,
            scheduler,
            new UploadLimiter(loop, cacheBytes),
            objectStore,
            files,
            remoteReader,
            new ReadBatcher(loop, background, scheduler),
            new ReadBudget(loop, background, MemoryManager.getMaxReadBytes(maxRunBytes)),
            new IndexCache(loop, background, remoteReader, cache, indexLimits),
            new AsyncSemaphore(MAX_FLUSH_COUNT),
            new AsyncSemaphore(MAX_MERGE_COUNT),
            new AsyncSemaphore(MAX_UPLOAD_COUNT),
            new AsyncSemaphore(MAX_INDEX_READ_COUNT),
            new AsyncSemaphore(MAX_LARGE_INDEX_READ_COUNT),
            new AsyncSemaphore(MAX_WORKING_SET_READ_COUNT),
            new AtomicLong(),
            new AtomicLong(),
            new HeapBudget(StateServices.getLargeRunBytes(maxRunBytes)),
            new ParallelAccess(cache),
            maxRunBytes);
    memory = new MemoryManager(cache, cacheBytes);
    downloader = new Downloader(services);
    replicator = new RunReplicator(services, downloader, memory::listStores);
    reclaimer = new DiskReclaimer(services, memory::listStores);
    listener = network.listen(PeerMessage.PROTOCOL, loop, new PeerServer(files, background));
    ticker = new AlignedTimer(loop, TICK_PERIOD, this::onTick);
  }

  /**
   * Opens the store of {@code task} over {@code runs}, oldest first. Completes once their indexes
   * are loaded, and retries until then or until the future is cancelled. The files follow after
   * {@link TaskStore#activate}.
   *
   * @param peer a worker that probably has the files, and is asked before the object store
   */
  public CompletableFuture<TaskStore> open(
      TaskId task, int epoch, List<RunFile> runs, @Nullable Address peer) {
    Transfer transfer = services.scheduler().getTransfers().createTransfer(Urgency.RECOVERY);
    return openStore(task, epoch, new StoredState(runs, List.of()), peer, transfer, store -> store);
  }

  /**
   * Like {@link #open}, for a standby whose first chunks are the seed of a {@link ChangeFeed}.
   *
   * @param base the feed's {@linkplain ChangeFeed#getBase base}
   * @param transfer paces the reads of its indexes
   */
  public CompletableFuture<StandbyStore> openStandby(
      TaskId task, StoredState base, @Nullable Address owner, Transfer transfer) {
    return openStore(
        task,
        RunSet.STANDBY_EPOCH,
        base,
        owner,
        transfer,
        store -> store.startStandby(/* awaitsSeed= */ true, /* knownEntries= */ new Encoder()));
  }

  /** Uploads a finished bundle, with retries, and then runs {@code onUploaded}. */
  public void uploadBundle(Bundle bundle, Runnable onUploaded) {
    bundle.whenUploaded(onUploaded);
    var request =
        new RetriedUpload.Request(
            bundle.getName(),
            bundle.getSize(),
            () -> {
              bundle.verifySections();
              return bundle;
            },
            () ->
                memory.listStores().stream()
                    .anyMatch(store -> store.getUploadBacklog() != UploadBacklog.LOW),
            /* isCancelled= */ () -> false);
    new RetriedUpload(services, request, _ -> bundle.markUploaded()).start();
  }

  /** Sets the other live workers, which may have files. It stops waiting for any further peer. */
  public void setPeers(Collection<Address> addresses) {
    services.remoteReader().setPeers(addresses);
  }

  /**
   * Lets other threads read, write, commit and roll back, one thread per store. The loop must use
   * neither the engine nor any other store until {@link #endParallelAccess}.
   */
  public void beginParallelAccess() {
    services.parallelAccess().begin();
  }

  /** Starts the reads that the stores have missed meanwhile, and restores the memory budget. */
  public void endParallelAccess() {
    services.parallelAccess().end();
    do {
      memory.enforceBudget();
    } while (cache.hasGrown());
  }

  /**
   * Names an object that {@code task} must read, and that the object store has lost or does not
   * deliver.
   */
  public Optional<String> describeLostObject(TaskId task) {
    return services.remoteReader().describeLostObject(RunSet.getPrefix(task));
  }

  /** Returns whether the disk is too full for checkpoints, and for the seeds of standbys. */
  public boolean isDiskFull() {
    return reclaimer.isDiskFull();
  }

  /** Returns the off-heap memory in use, which exceeds the budget only briefly. */
  public long getCachedBytes() {
    return cache.getAllocatedBytes();
  }

  /** Closes all stores. The local files remain for a later engine. */
  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    ticker.cancel();
    listener.cancel();
    services.background().close();
    services.remoteReader().close();
    memory.listStores().forEach(CachedTaskStore::close);
    services.indexCache().close();
    services.files().close();
  }

  IndexCache getIndexCache() {
    return services.indexCache();
  }

  private <T> CompletableFuture<T> openStore(
      TaskId task,
      int epoch,
      StoredState base,
      @Nullable Address peer,
      Transfer transfer,
      Function<CachedTaskStore, T> initializer) {
    if (isClosed) {
      throw new IllegalStateException("state engine is closed");
    }
    var result = new CompletableFuture<T>();
    PeerClient client = peer == null ? null : services.remoteReader().getPeer(peer);
    new RunLoader(services, client, transfer, result)
        .load(
            base.runs(),
            loaded -> {
              var runSet = new RunSet(task, epoch, loaded, client, services.loop().getRandom());
              var layers = StoreLayers.create(services, new TaskCache(cache), runSet, base);
              var store = new CachedTaskStore(services, memory, downloader, layers);
              memory.addStore(store);
              layers.discardFilesOutsideBase(services.files());
              result.complete(initializer.apply(store));
            });
    return result;
  }

  /** Returns the heap that the stores hold for the retries of missed reads. */
  long getHeldReadBytes() {
    return services.readBudget().getTotalBytes();
  }

  private void onTick() {
    cache.setNanoTime(services.loop().getNanoTime());
    List<CachedTaskStore> stores = memory.listStores();
    for (int count = Math.min(stores.size(), MAX_STORES_PER_TICK); count > 0; count--) {
      nextStoreIndex = (nextStoreIndex + 1) % stores.size();
      stores.get(nextStoreIndex).tick();
    }
    services
        .indexCache()
        .tick(() -> memory.listStores().stream().flatMap(store -> store.getRuns().stream()));
    restoreBudget(MAX_SWEEPS_PER_TICK);
    services.uploadLimiter().tick();
    downloader.startDownloads();
    replicator.tick();
    services.files().deleteUnusedFiles(FILE_RETENTION_TICK_COUNT);
    reclaimer.tick();
  }

  /** A sweep is short, and an idle store has no accesses that would cause further ones. */
  private void restoreBudget(int maxSweepCount) {
    memory.enforceBudget();
    if (cache.isOverCapacity() && maxSweepCount > 1) {
      services
          .background()
          .schedule(
              TICK_PERIOD.dividedBy(MAX_SWEEPS_PER_TICK), () -> restoreBudget(maxSweepCount - 1));
    }
  }
}
