package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.background.TransferQueue.Urgency;
import dev.ebb.state.RunFile;
import dev.ebb.state.StandbyStore;
import dev.ebb.state.StoredState;
import dev.ebb.state.TaskStore;
import dev.ebb.state.engine.WorkingSetFormat.PartListing;
import dev.ebb.state.standby.DeltaStager;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an inactive store at the cuts of a change feed. The changes since the base are the store's
 * dirty entries and spilled runs.
 */
final class CachedStandby implements StandbyStore {
  private static final Logger LOG = LoggerFactory.getLogger(CachedStandby.class);

  private enum Phase {
    FOLLOWING,
    PROMOTING,
    EVICTED,
    ENDED
  }

  private record Promotion(int epoch, CompletableFuture<TaskStore> result) {}

  private final StateServices services;
  private final MemoryManager memory;
  private final CachedTaskStore store;
  private final StoreLayers layers;
  private final DeltaApplier applier;
  private final DeltaStager stager;
  private final StandbyRuns runs;
  private final StandbyWorkingSet workingSet;
  private final CompletableFuture<Boolean> eviction = new CompletableFuture<>();
  private Phase phase = Phase.FOLLOWING;
  private List<RunFile> preparedFiles = List.of();

  /** The latest committed checkpoint, while it waits for indexes. */
  private @Nullable StoredState nextBase;

  private long committedCut;
  private @Nullable Promotion promotion;
  private boolean isRequired;

  CachedStandby(
      StateServices services,
      MemoryManager memory,
      CachedTaskStore store,
      StoreLayers layers,
      boolean awaitsSeed,
      Encoder knownEntries) {
    this.services = services;
    this.memory = memory;
    this.store = store;
    this.layers = layers;
    workingSet = new StandbyWorkingSet(services, layers, memory, knownEntries);
    applier = new DeltaApplier(store, layers, workingSet::recordReceivedEntry, this::rebaseIfReady);
    stager = new DeltaStager(applier, services.deltaBudget().openAccount(), awaitsSeed);
    runs =
        new StandbyRuns(
            services, layers.runSet(), this::rebaseIfReady, failure -> evict(failure.toString()));
    if (awaitsSeed) {
      workingSet.refreshEntries();
    }
  }

  @Override
  public void addChunk(Bytes chunk) {
    if (phase == Phase.FOLLOWING) {
      stager.addChunk(chunk);
    }
  }

  @Override
  public void confirmCut(long cut) {
    if (phase == Phase.FOLLOWING) {
      stager.confirmCut(cut);
    }
  }

  @Override
  public long getAppliedCut() {
    long cut = stager.getAppliedCut();
    return phase != Phase.FOLLOWING || cut < committedCut ? NO_CUT : cut;
  }

  @Override
  public void prepareRebase(StoredState checkpoint) {
    if (phase == Phase.FOLLOWING) {
      preparedFiles = checkpoint.runs();
      requestFiles();
    }
  }

  @Override
  public void rebase(long cut, StoredState checkpoint) {
    if (phase == Phase.FOLLOWING) {
      // Even an equal checkpoint needs indexes, if a demoted store has merged its runs.
      if (cut > committedCut || !checkpoint.equals(layers.history().getBase())) {
        nextBase = checkpoint;
      }
      committedCut = Math.max(committedCut, cut);
      requestFiles();
      stager.confirmCut(cut);
      rebaseIfReady();
    }
  }

  @Override
  public CompletableFuture<TaskStore> promote(int epoch, @Nullable Address peer) {
    if (getAppliedCut() == NO_CUT) {
      throw new IllegalStateException(
          "standby of " + layers.runSet() + " is " + phase + ", and at no confirmed cut");
    }
    phase = Phase.PROMOTING;
    setRequired(true);
    workingSet.setUrgency(peer == null ? Urgency.RECOVERY : Urgency.MIGRATION);
    stager.discardChunks();
    layers.runSet().peer = peer == null ? null : services.remoteReader().getPeer(peer);
    var result = new CompletableFuture<TaskStore>();
    promotion = new Promotion(epoch, result);
    rebaseIfReady();
    return result;
  }

  @Override
  public TaskStore getStore() {
    return store;
  }

  @Override
  public void setRequired(boolean newValue) {
    isRequired = newValue;
    runs.setRequired(newValue);
    workingSet.setUrgency(newValue ? Urgency.MIGRATION : Urgency.PREFETCH);
  }

  @Override
  public void setEvictionListener(Runnable listener) {
    services.loop().whenSucceeded(eviction, _ -> listener.run());
  }

  @Override
  public boolean isWritable() {
    return store.isWritable();
  }

  @Override
  public void whenWritable(Runnable action) {
    store.whenWritable(action);
  }

  @Override
  public boolean isLoadingIndexes() {
    return !runs.areLoaded(preparedFiles) || (nextBase != null && !runs.areLoaded(nextBase.runs()));
  }

  @Override
  public boolean isLoadingWorkingSet() {
    return workingSet.isLoading();
  }

  @Override
  public long getCachedBytes() {
    return store.getCachedBytes();
  }

  @Override
  public void close() {
    if (phase != Phase.ENDED) {
      stopFollowing();
      store.close();
    }
  }

  /** See {@link StandbyWorkingSet#findDirectory}. */
  Optional<List<PartListing>> findWorkingSetDirectory() {
    return workingSet.findDirectory();
  }

  /** Has the standby closed soon, unless it is required. The caller may be using its cache. */
  void evictIfOptional(String reason) {
    if (!isRequired) {
      evict(reason);
    }
  }

  private void evict(String reason) {
    if (phase == Phase.ENDED || phase == Phase.EVICTED) {
      return;
    }
    LOG.info("Evicting the standby of {}: {}", layers.runSet(), reason);
    phase = Phase.EVICTED;
    services.loop().execute(() -> finishEviction(reason));
  }

  private void finishEviction(String reason) {
    if (phase == Phase.EVICTED) {
      close();
      memory.enforceBudget();
      if (promotion != null) {
        promotion.result.completeExceptionally(new IOException(reason));
      }
      eviction.complete(true);
    }
  }

  private void requestFiles() {
    var files = new ArrayList<RunFile>(nextBase == null ? List.of() : nextBase.runs());
    files.addAll(preparedFiles);
    runs.requestFiles(files);
  }

  private void rebaseIfReady() {
    if ((phase != Phase.FOLLOWING && phase != Phase.PROMOTING)
        || (nextBase != null && !runs.areLoaded(nextBase.runs()))) {
      return;
    }
    boolean isMarkCovered = applier.isMarkCoveredBy(committedCut);
    if (nextBase != null || isMarkCovered) {
      FlushHistory history = layers.history();
      StoredState base = nextBase != null ? nextBase : history.getBase();
      history.setBase(base, isMarkCovered ? applier.releaseMarkedEntries() : 0);
      runs.replaceRuns(base.runs(), history.listRuns());
      layers.discardFilesOutsideBase(services.files());
      nextBase = null;
      requestFiles();
      workingSet.refreshEntries();
      memory.enforceBudgetIfDue();
    }
    if (phase == Phase.PROMOTING && promotion != null) {
      stopFollowing();
      store.endStandby(promotion.epoch);
      if (!promotion.result.complete(store)) {
        store.close();
      }
    }
  }

  private void stopFollowing() {
    phase = Phase.ENDED;
    stager.discardChunks();
    runs.requestFiles(List.of());
  }
}
