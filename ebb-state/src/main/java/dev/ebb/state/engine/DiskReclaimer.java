package dev.ebb.state.engine;

import dev.ebb.state.storage.Background;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees disk space when it is low. It deletes local copies of archival runs, unused files, then
 * local copies of uploaded runs, those of standbys first, and then uploads the other runs so that
 * it can delete them too. It does not wait for checkpoints, because a task cannot take one while it
 * replays, or waits for a flush within a block.
 */
final class DiskReclaimer {
  private static final Logger LOG = LoggerFactory.getLogger(DiskReclaimer.class);

  private final StateServices services;
  private final Supplier<List<CachedTaskStore>> stores;
  private boolean isMeasuring;
  private boolean isDiskFull;
  private int lowTickCount;

  DiskReclaimer(StateServices services, Supplier<List<CachedTaskStore>> stores) {
    this.services = services;
    this.stores = stores;
  }

  void tick() {
    if (isMeasuring) {
      return;
    }
    isMeasuring = true;
    services
        .background()
        .run(
            services.files()::getUsableBytes,
            this::onMeasured,
            failure -> {
              isMeasuring = false;
              LOG.warn("Cannot measure the usable disk space: {}", failure.toString());
            });
  }

  /**
   * Returns whether flushes have had to stop, and the disk has not regained twice their reserve.
   */
  boolean isDiskFull() {
    return isDiskFull;
  }

  private void onMeasured(long usableBytes) {
    isMeasuring = false;
    isDiskFull = usableBytes < (isDiskFull ? 2 : 1) * DiskReserves.FLUSH_BYTES;
    boolean isFreeingSpace =
        usableBytes < DiskReserves.UNUSED_FILE_BYTES
            && (evictArchivalRuns(DiskReserves.UNUSED_FILE_BYTES - usableBytes) > 0
                || services.files().deleteLongestUnusedFiles());
    if (usableBytes < DiskReserves.STANDBY_COPY_BYTES && !isFreeingSpace) {
      List<CachedTaskStore> standbys =
          stores.get().stream().filter(CachedTaskStore::isStandby).toList();
      isFreeingSpace = evictRuns(standbys, DiskReserves.STANDBY_COPY_BYTES - usableBytes) > 0;
    }
    long missingBytes = DiskReserves.RECLAIM_BYTES - usableBytes;
    if (missingBytes <= 0) {
      lowTickCount = 0;
      return;
    }
    if (Background.shouldLog(++lowTickCount)) {
      LOG.warn("The disk has only {} usable bytes, so state files are evicted", usableBytes);
    }
    if (!services.files().deleteUnusedFiles(0)
        && !isFreeingSpace
        && evictRuns(stores.get(), missingBytes) < missingBytes) {
      stores.get().forEach(CachedTaskStore::releaseFlushHistory);
      stores.get().forEach(CachedTaskStore::uploadRunEarly);
    }
  }

  /** A merge would download its inputs again, until the disk is low. */
  private long evictArchivalRuns(long missingBytes) {
    return evictRuns(
        stores.get(),
        missingBytes,
        (store, run) -> store.isArchival(run) && !run.demand.isRequired());
  }

  private long evictRuns(List<CachedTaskStore> evictedStores, long missingBytes) {
    boolean allowsRelocations = services.files().getLastUsableBytes() >= DiskReserves.MERGE_BYTES;
    return evictRuns(
        evictedStores, missingBytes, (_, run) -> !(run.needsRelocation && allowsRelocations));
  }

  /** Takes the oldest run of each task in turn, and returns the size of the evicted ones. */
  private long evictRuns(
      List<CachedTaskStore> evictedStores,
      long missingBytes,
      BiPredicate<CachedTaskStore, Run> isEligible) {
    var candidates = new ArrayDeque<>(evictedStores);
    long evictedBytes = 0;
    while (evictedBytes < missingBytes && !candidates.isEmpty()) {
      CachedTaskStore store = candidates.remove();
      Optional<Run> oldest =
          store.getRuns().stream()
              .filter(run -> run.isEvictable() && isEligible.test(store, run))
              .findFirst();
      if (oldest.isPresent()) {
        Run run = oldest.get();
        evictedBytes += run.index.estimatePosition(run.localBlockCount);
        run.evict(services.files());
        candidates.add(store);
      }
    }
    return evictedBytes;
  }
}
