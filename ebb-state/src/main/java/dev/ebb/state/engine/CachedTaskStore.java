package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.control.StateFootprint;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.BulkRead;
import dev.ebb.state.ChangeFeed;
import dev.ebb.state.DeadlineReader;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.PrefixScan;
import dev.ebb.state.RunFile;
import dev.ebb.state.StandbyStore;
import dev.ebb.state.StoredState;
import dev.ebb.state.TaskStore;
import dev.ebb.state.UploadBacklog;
import dev.ebb.state.cache.CacheEntry;
import dev.ebb.state.cache.TaskCache;
import dev.ebb.state.engine.WorkingSetFormat.PartListing;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.storage.Bundle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A task's cache over its runs. */
final class CachedTaskStore implements TaskStore, Flusher.Listener {

  /** While a peer serves a task's blocks, its new worker has more urgent uses for its core. */
  private static final Duration DOWNLOAD_DELAY = Duration.ofSeconds(20);

  private enum Phase {
    STANDBY,
    INACTIVE,
    ACTIVE,
    CHECKPOINTING,
    CLOSED
  }

  private final StateServices services;
  private final MemoryManager memory;
  private final Downloader downloader;
  private final StoreLayers layers;
  private final TaskCache cache;
  private final RunSet runSet;
  private final ReadBudget.Account heldReads;
  private final BlockFetcher fetcher;
  private final CacheLoader loader;
  private final BulkLoader bulkLoader;
  private final Flusher flusher;
  private final Merger merger;
  private final Uploader uploader;
  private final UploadLimiter.Account uploads;
  private final RelocationBudget relocations;
  private final WorkingSet copies;
  private final WorkingSetWriter workingSet;
  private final WorkingSetLoader workingSetLoader;
  private final RepeatedReads repeatedReads = new RepeatedReads();
  private final List<Runnable> blockedWriters = new ArrayList<>();
  private Phase phase = Phase.INACTIVE;
  private @Nullable List<RunFile> checkpointFiles;
  private @Nullable StoreFeed feed;
  private @Nullable CachedStandby standby;
  private long replicationStartNanos;
  private boolean isPreloading;
  private boolean isLoadingWorkingSet;

  CachedTaskStore(
      StateServices services, MemoryManager memory, Downloader downloader, StoreLayers layers) {
    this.memory = memory;
    this.downloader = downloader;
    this.layers = layers;
    cache = layers.cache();
    runSet = layers.runSet();
    flusher = layers.flusher();
    this.services = services;
    heldReads = services.readBudget().openAccount(this::isLoadingNothing, this::releaseReads);
    fetcher = new BlockFetcher(services, runSet, heldReads, this::onRemoteRead);
    loader = new CacheLoader(services, memory, cache, runSet, fetcher, heldReads);
    bulkLoader =
        new BulkLoader(
            loader,
            fetcher,
            heldReads,
            step -> services.parallelAccess().runOnLoop(() -> runLater(step)));
    merger = new Merger(services, runSet, flusher::getSettledExpiry, memory::getMergeBacklog);
    uploader = new Uploader(services, runSet, this::getUploadBacklog);
    uploads = services.uploadLimiter().openAccount(this::getWrittenBytes);
    relocations =
        new RelocationBudget(services.loop(), services.getLargeRunBytes(), flusher.getTotalBytes());
    copies = new WorkingSet(services.workingSetHeapBytes());
    workingSet = new WorkingSetWriter(services, cache.createHotEntries(), runSet, copies);
    workingSetLoader = new WorkingSetLoader(services, memory, cache, copies);
    flusher.setListener(this);
  }

  @Override
  public boolean get(Encoder key, Encoder value) {
    long entry = findEntry(key);
    value.clear();
    CacheEntry.appendValue(entry, value);
    return CacheEntry.getValueLength(entry) != EntryCursor.TOMBSTONE;
  }

  @Override
  public int read(Encoder key, int offset, byte[] target, int length) {
    Objects.checkIndex(offset, Integer.MAX_VALUE);
    long entry = findEntry(key);
    CacheEntry.readValue(entry, offset, target, length);
    return CacheEntry.getValueLength(entry);
  }

  @Override
  public void put(Encoder key, byte[] value, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, value.length);
    if (length > MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "state value has " + length + " bytes, the limit is " + MAX_VALUE_BYTES);
    }
    cache.write(key, value, offset, length);
  }

  @Override
  public void remove(Encoder key) {
    cache.write(key, Bytes.EMPTY.array(), 0, EntryCursor.TOMBSTONE);
  }

  @Override
  public void addPrefetch(Encoder key, int valueOffset) {
    cache.addPrefetch(key, valueOffset);
  }

  @Override
  public void runPrefetches() {
    cache.runPrefetches();
  }

  @Override
  public KeyBatch createKeyBatch() {
    return cache.createKeyBatch(this, new FilterPrefetcher(runSet));
  }

  @Override
  public void preload(Encoder key) {
    loader.preloadEntry(key);
  }

  @Override
  public void requestEntries(BulkRead read) {
    if (read.keyCount() > 0) {
      repeatedReads.clear(); // The caller knows better than their position what follows a miss.
    }
    bulkLoader.addRead(read);
  }

  @Override
  public PrefixScan openScan(Bytes prefix) {
    return new RunSetScan(services.loop(), cache, runSet, fetcher, prefix);
  }

  @Override
  public void commit() {
    cache.commit();
    repeatedReads.clear();
    releaseReads();
    heldReads.onCommit();
    memory.enforceBudgetIfGrown();
  }

  @Override
  public void observeWrites(@Nullable Consumer<Bytes> observer) {
    cache.observeWrites(observer);
  }

  @Override
  public void rollback() {
    cache.rollback();
    repeatedReads.onRollback();
    heldReads.expectRetry();
    memory.enforceBudgetIfGrown();
  }

  @Override
  public void trimBuffers() {
    cache.trimBuffers();
  }

  @Override
  public void whenReadsComplete(Runnable action) {
    heldReads.onWaitStarted();
    Runnable wake =
        () -> {
          heldReads.onWaitEnded();
          action.run();
        };
    bulkLoader.whenIdle(() -> fetcher.whenIdle(() -> runLater(wake)));
  }

  @Override
  public int getPendingReadCount() {
    return fetcher.getAwaitedCount();
  }

  @Override
  public boolean isWritable() {
    return !isLoadingWorkingSet && memory.isWritable(this) && (feed == null || !feed.isOverLimit());
  }

  @Override
  public void whenWritable(Runnable action) {
    blockedWriters.add(action);
    wakeWriters();
  }

  @Override
  public boolean wouldFillUploadBacklog(long expectedBytes) {
    return uploads.isThrottled(expectedBytes);
  }

  @Override
  public long getWrittenBytes() {
    return flusher.getTotalBytes() + cache.getDirtyBytes();
  }

  @Override
  public UploadBacklog getUploadBacklog() {
    return uploads.getBacklog();
  }

  @Override
  public CompletableFuture<StoredState> checkpoint(Bundle bundle) {
    changePhase(Phase.ACTIVE, Phase.CHECKPOINTING);
    var result = new CompletableFuture<StoredState>();
    flusher.flush();
    long flushedBytes = flusher.getTotalBytes();
    long flushNumber = layers.history().getLastNumber();
    uploads.startUpload();
    flusher.whenFlushed(
        () -> {
          List<Run> runs = runSet.getRuns();
          runs.forEach(this::captureRun);
          var state =
              new StoredState(
                  uploader.bundleSmallRuns(runs, bundle), workingSet.bundleParts(bundle));
          layers.history().addCapture(state, flushNumber);
          bundle.whenUploaded(() -> finishCheckpoint(state, flushedBytes));
          uploader.upload(runs, () -> result.complete(state));
        });
    return result;
  }

  @Override
  public void confirmCheckpoint(StoredState state) {
    if (phase != Phase.CLOSED) {
      layers.history().confirmCapture(state);
      runSet.unlistedObjects.removeAll(RunFile.listUnbundledNames(state.runs()));
      layers.discardFilesOutsideBase(services.files());
    }
  }

  @Override
  public Optional<ChangeFeed> openChangeFeed() {
    if (!layers.history().isComplete()) {
      return Optional.empty();
    }
    StoreFeed opened = resumeChangeFeed();
    opened.addSeed();
    return Optional.of(opened);
  }

  @Override
  public StoreFeed resumeChangeFeed() {
    if (phase == Phase.STANDBY || phase == Phase.CLOSED || (feed != null && !feed.isClosed())) {
      throw new IllegalStateException("store of " + runSet + " has a feed, or is " + phase);
    }
    feed = new StoreFeed(services, layers, copies, this::wakeWriters);
    return feed;
  }

  @Override
  public Optional<StandbyStore> demote() {
    if (phase == Phase.CLOSED || !layers.canDemote()) {
      close();
      return Optional.empty();
    }
    Encoder knownEntries = copies.encodeKeys();
    stopWork();
    layers.demoteRuns();
    var demoted = new CachedTaskStore(services, memory, downloader, layers);
    memory.addStore(demoted);
    return Optional.of(demoted.startStandby(/* awaitsSeed= */ false, knownEntries));
  }

  @Override
  public void prepareCheckpoints(Predicate<String> isSparse) {
    relocations.refillBytes(flusher.getTotalBytes());
    for (Run run : getRuns()) {
      if (run.file.isBundled()
          && isSparse.test(run.file.objectName())
          && (run.needsRelocation || relocations.tryConsume(run.file.sizeBytes()))) {
        run.needsRelocation = true;
        run.demand.requireDownload();
      }
    }
    workingSet.prepareCheckpoint(isSparse);
  }

  @Override
  public void adoptWorkingSet(List<ObjectRange> parts) {
    requirePhase(Phase.INACTIVE);
    workingSet.adoptRanges(parts);
    layers.history().setBase(new StoredState(layers.history().getBase().runs(), parts), 0);
  }

  @Override
  public boolean hasChanges() {
    return getPinnedBytes() > 0
        || workingSet.hasChanges()
        || getRuns().stream().anyMatch(Run::isRelocatable)
        || !Run.listFiles(runSet.getRuns()).equals(checkpointFiles);
  }

  @Override
  public void preloadState() {
    if (isPreloading || phase == Phase.STANDBY) {
      return;
    }
    isPreloading = true;
    Runnable startDownloads = () -> downloader.addTask(runSet, merger::mergeIfNeeded);
    services
        .background()
        .schedule(
            runSet.peer == null ? Duration.ZERO : DOWNLOAD_DELAY, () -> runLater(startDownloads));
    if (!workingSet.listRanges().isEmpty()) {
      loadWorkingSet(workingSet.listRanges().getFirst());
    }
  }

  @Override
  public void activate() {
    changePhase(Phase.INACTIVE, Phase.ACTIVE);
    delayReplication();
    uploads.activate(flusher.getTotalBytes() - layers.history().sumFlushedBytes());
    preloadState();
    merger.enable();
    runLater(memory::enforceBudgetIfDue);
  }

  @Override
  public void setEpoch(int epoch) {
    runSet.setEpoch(epoch);
    merger.cancelMerge();
  }

  @Override
  public void setDeadlineReader(DeadlineReader reader) {
    flusher.updateExpiry(expiry -> expiry.withReader(reader));
  }

  @Override
  public void advanceExpiryTime(long time) {
    if (!isStandby()) { // A warm-up's time may be later than the cut.
      flusher.updateExpiry(expiry -> expiry.advanceTo(time));
    }
  }

  @Override
  public void markArchival(byte firstKeyByte) {
    runSet.markArchival(firstKeyByte);
  }

  @Override
  public long getStateBytes() {
    return runSet.getSizeBytes() + flusher.getPendingBytes() + cache.getDirtyBytes();
  }

  @Override
  public StateFootprint estimateFootprint() {
    long archivalBytes = getRuns().stream().mapToLong(runSet::estimateArchivalBytes).sum();
    double residentShare = 1 - (double) archivalBytes / Math.max(getStateBytes(), 1);
    return new StateFootprint(
        Math.round(residentShare * (getStateBytes() - merger.estimateGarbageBytes())),
        getRuns().stream().mapToLong(run -> run.index.getFilterBytes()).sum());
  }

  @Override
  public long getCachedBytes() {
    return cache.getAllocatedBytes();
  }

  @Override
  public void close() {
    if (phase != Phase.CLOSED) {
      stopWork();
      layers.close();
    }
  }

  @Override
  public boolean isFlushUrgent() {
    return memory.isOverLimit() || (feed != null && feed.isWaitingForFlush());
  }

  @Override
  public void onFlushStarting(FlushOutput output) {
    output.keepsTombstones = isStandby(); // A later base may have keys that no run has now.
    if (feed != null) {
      feed.recordFlush(output);
    }
  }

  @Override
  public void onRunsAdded(List<Run> flushedRuns) {
    workingSetLoader.stopCaching();
    workingSet.recordFlush(flushedRuns);
  }

  @Override
  public void onFlushed() {
    merger.mergeIfNeeded();
    memory.enforceBudgetIfDue();
    wakeWriters();
  }

  StandbyStore startStandby(boolean awaitsSeed, Encoder knownEntries) {
    changePhase(Phase.INACTIVE, Phase.STANDBY);
    delayReplication();
    standby = new CachedStandby(services, memory, this, layers, awaitsSeed, knownEntries);
    return standby;
  }

  void endStandby(int epoch) {
    changePhase(Phase.STANDBY, Phase.INACTIVE);
    runSet.setEpoch(epoch);
    runSet.claimRuns(getRuns());
    runSet.unlistedObjects.clear(); // The handover has reported those of an earlier stay.
    workingSet.adoptRanges(layers.history().getBase().workingSet());
  }

  boolean isStandby() {
    return phase == Phase.STANDBY;
  }

  /** Has this store closed if it is a standby that no move needs. */
  void evictIfOptional(String reason) {
    if (standby != null) {
      standby.evictIfOptional(reason);
    }
  }

  /** Lets the files of the flushes since the base be evicted, at the cost of seeds. */
  void releaseFlushHistory() {
    if (!isStandby()) {
      layers.history().releaseOutputs();
    } else if (!layers.history().listRuns().isEmpty()) {
      evictIfOptional("the disk is full");
    }
  }

  long getDirtyBytes() {
    return cache.getDirtyBytes();
  }

  /** Returns the memory that only a flush can release. A snapshot also pins the originals. */
  long getPinnedBytes() {
    return cache.getDirtyBytes() + 2 * flusher.getPendingBytes();
  }

  boolean canSpill() {
    return !cache.isInTransaction();
  }

  void spill() {
    flusher.flush();
  }

  List<Run> getRuns() {
    return runSet.getRuns();
  }

  boolean isArchival(Run run) {
    return runSet.isArchival(run, services.getLargeRunBytes());
  }

  /** Returns the runs for {@link RunReplicator}, unless the store is inactive or has just moved. */
  Optional<RunSet> findReplicatedRuns(long nowNanos) {
    return phase != Phase.INACTIVE && nowNanos - replicationStartNanos >= 0
        ? Optional.of(runSet)
        : Optional.empty();
  }

  /** Uploads the oldest run that exists only on the local disk, so that it can be evicted. */
  void uploadRunEarly() {
    Run oldest = getRuns().stream().filter(run -> !run.isUploaded).findFirst().orElse(null);
    if (phase != Phase.INACTIVE
        && !isStandby()
        && oldest != null
        && uploader.isUploadMissing(oldest)) {
      oldest.awaitsListing = true;
      merger.cancelMerge();
      uploader.upload(List.of(oldest), () -> {});
    }
  }

  long getMergeBacklog() {
    return merger.getBacklog();
  }

  void wakeWriters() {
    if (phase != Phase.CLOSED && !blockedWriters.isEmpty() && isWritable()) {
      blockedWriters.forEach(this::runLater);
      blockedWriters.clear();
    }
  }

  void setMaxFetchedBytes(long byteCount) {
    fetcher.setMaxFetchedBytes(byteCount);
    heldReads.setShareBytes(byteCount);
  }

  void tick() {
    merger.tick();
    loader.tick();
    fetcher.dropIdleBlocks();
    heldReads.tick();
    cache.trimBuffers();
  }

  private long findEntry(Encoder key) {
    repeatedReads.countRead();
    long entry = cache.find(key);
    return entry == CacheEntry.NONE || CacheEntry.hasOneAccess(entry)
        ? loadEntry(key, entry)
        : entry;
  }

  /** Handles a miss, or the first read of {@code entry}. */
  private long loadEntry(Encoder key, long entry) {
    if (entry == CacheEntry.NONE) {
      return loader.loadEntry(key, repeatedReads.getFetchBudgetBytes());
    }
    workingSet.recordFirstRead(key);
    if (CacheEntry.hasStoredValue(entry)) {
      if (feed != null) {
        feed.recordFirstRead(key.asBytes());
      }
      loader.preloadSuccessor(key);
    }
    return entry;
  }

  private boolean isLoadingNothing() {
    return fetcher.isIdle() && bulkLoader.isIdle();
  }

  private void releaseReads() {
    loader.releaseRetainedValues();
    fetcher.onReadsEnded();
  }

  private void delayReplication() {
    replicationStartNanos = services.loop().getNanoTime() + DOWNLOAD_DELAY.toNanos();
  }

  private void captureRun(Run run) {
    run.awaitsListing = false;
    run.isCaptured = true;
    if (!run.isUploaded) {
      services.files().renameFile(run.localFile, run.file.name()); // See RunSet.claimRuns.
    }
  }

  private void finishCheckpoint(StoredState state, long flushedBytes) {
    if (phase != Phase.CLOSED) {
      uploads.finishUpload(flushedBytes);
      phase = Phase.ACTIVE;
      checkpointFiles = state.runs();
    }
  }

  private void onRemoteRead(Run run) {
    boolean isRecovering = runSet.peer == null && checkpointFiles == null;
    if (isRecovering || run.demand.takeUrgency()) {
      downloader.downloadUrgently(runSet, run);
    }
  }

  /** A migration or a standby has filled the cache already, and local runs are quick to read. */
  private void loadWorkingSet(ObjectRange directory) {
    List<PartListing> parts =
        standby == null ? null : standby.findWorkingSetDirectory().orElse(null);
    if (parts != null) {
      // A read could end after the first checkpoint, which would then copy all entries again.
      runLater(
          () -> {
            copies.inheritParts(parts);
            workingSet.startInheritance();
          });
      return;
    }
    if (runSet.peer != null || standby != null || getRuns().stream().allMatch(Run::isLocal)) {
      workingSetLoader.loadDirectory(directory, workingSet::startInheritance);
      return;
    }
    isLoadingWorkingSet = true;
    workingSetLoader.loadEntries(
        directory,
        () -> {
          isLoadingWorkingSet = false;
          wakeWriters();
        });
  }

  private void stopWork() {
    phase = Phase.CLOSED;
    if (feed != null) {
      feed.close();
    }
    if (standby != null) {
      standby.close();
    }
    merger.disable();
    uploader.close();
    uploads.close();
    heldReads.close();
    workingSet.close();
    workingSetLoader.stopCaching();
    downloader.removeTask(runSet);
    memory.removeStore(this);
  }

  private void runLater(Runnable action) {
    services
        .loop()
        .execute(
            () -> {
              if (phase != Phase.CLOSED) {
                action.run();
              }
            });
  }

  private void changePhase(Phase expected, Phase next) {
    requirePhase(expected);
    phase = next;
  }

  private void requirePhase(Phase expected) {
    if (phase != expected) {
      throw new IllegalStateException(
          "store of " + runSet + " is " + phase + ", expected " + expected);
    }
    if (cache.isInTransaction()) {
      throw new IllegalStateException("store of " + runSet + " has uncommitted writes");
    }
  }
}
