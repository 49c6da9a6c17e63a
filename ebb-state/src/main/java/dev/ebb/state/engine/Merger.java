package dev.ebb.state.engine;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the runs of one task, one range at a time. It starts disabled. Remote runs are downloaded
 * first if the disk has room for that, and otherwise read from the object store.
 */
final class Merger implements Merge.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Merger.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  /** A merge must end before any store has this backlog. Each checkpoint adds a run. */
  private static final int MAX_BACKLOG = 44;

  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(5);

  private final StateServices services;
  private final RunSet runSet;
  private final Supplier<Expiry> expiry;
  private final LongSupplier maxBacklog;
  private final GarbageEstimator garbage;
  private final MergePolicy policy;
  private boolean isEnabled;
  private boolean isBusy;
  private int settledRunCount;

  private @Nullable Merge merge;

  /** Whether the last choice had to leave out some runs. */
  private boolean hasSkippedRuns;

  /** What lookups had cost at the last choice. */
  private long decidedLookupNanos;

  /** Gives local merges their turn while the object store fails. */
  private boolean hasJustFailed;

  Merger(StateServices services, RunSet runSet, Supplier<Expiry> expiry, LongSupplier maxBacklog) {
    this.expiry = expiry;
    this.services = services;
    this.runSet = runSet;
    this.maxBacklog = maxBacklog;
    garbage = new GarbageEstimator(services.indexCache(), this::mergeIfNeeded);
    policy = new MergePolicy(services, garbage);
    settledRunCount = runSet.getRuns().size();
  }

  void enable() {
    isEnabled = true;
    mergeIfNeeded();
  }

  /** Guarantees that no merge changes the runs until {@link #enable}. */
  void disable() {
    isEnabled = false;
    cancelMerge();
  }

  /** Discards the merge in progress. It starts again if merges are enabled. */
  void cancelMerge() {
    if (merge != null) {
      merge.cancel();
    }
  }

  /** Returns how many runs the store has gained since it last needed no merge. */
  long getBacklog() {
    return isBusy ? runSet.getRuns().size() - settledRunCount : 0;
  }

  void mergeIfNeeded() {
    if (isEnabled && !isBusy) {
      isBusy = true;
      services.mergePermits().acquire(this::startMerge);
    }
  }

  /** Call it periodically, since lookups, expiry and a low disk call for merges without a flush. */
  void tick() {
    long lookupNanos = LookupCosts.sumLookupNanos(runSet.getRuns());
    if ((hasSkippedRuns && services.isDiskLow())
        || lookupNanos - decidedLookupNanos > MergePolicy.MIN_GAIN_NANOS
        || policy.findExpiredRun(runSet.getRuns(), expiry.get().time()).isPresent()) {
      mergeIfNeeded();
    }
  }

  /** Returns the size of the superseded and expired entries in the runs. */
  long estimateGarbageBytes() {
    garbage.updateRuns(runSet.getRuns());
    long expiryTime = expiry.get().time();
    return IntStream.range(0, runSet.getRuns().size())
        .mapToLong(index -> garbage.estimateGarbageBytes(index, expiryTime))
        .sum();
  }

  @Override
  public Duration getBacklogTimeout() {
    return CHECKPOINT_INTERVAL.multipliedBy(Math.max(MAX_BACKLOG - maxBacklog.getAsLong(), 0));
  }

  @Override
  public void onMergeEnded(@Nullable IOException failure) {
    merge = null;
    if (failure == null) {
      resume();
      return;
    }
    hasJustFailed = true;
    if (failure instanceof Run.DamagedRunException damage) {
      damage.recover(services.loop());
    } else {
      LOG.warn("Cannot merge the runs of {}, retrying: {}", runSet, failure.toString());
    }
    services.background().schedule(RETRY_DELAY, this::resume);
  }

  private void startMerge() {
    Optional<MergePolicy.Range> range = isEnabled ? chooseRange() : Optional.empty();
    hasJustFailed = false;
    if (range.isPresent()) {
      merge = new Merge(services, runSet, range.get(), estimateGarbageBytes(), this);
      merge.start(expiry.get());
    } else {
      isBusy = false;
      services.mergePermits().release();
    }
  }

  private Optional<MergePolicy.Range> chooseRange() {
    List<Run> runs = runSet.getRuns();
    long expiryTime = expiry.get().time();
    decidedLookupNanos = LookupCosts.sumLookupNanos(runs);
    hasSkippedRuns = !runs.stream().allMatch(this::isMergeable);
    OptionalInt expired = policy.findExpiredRun(runs, expiryTime);
    if (expired.isPresent() && requestRun(runs.get(expired.getAsInt()))) {
      return Optional.of(new MergePolicy.Range(expired.getAsInt(), expired.getAsInt() + 1));
    }
    int legacyCount = (int) runs.stream().takeWhile(run -> run.index.isLegacy()).count();
    int firstMergeable = runs.size();
    while (firstMergeable > legacyCount && isMergeable(runs.get(firstMergeable - 1))) {
      firstMergeable--;
    }
    garbage.updateRuns(runs);
    if (firstMergeable > legacyCount) {
      // Without this, each move would leave small runs and garbage behind for good.
      policy
          .chooseDownloads(runs, legacyCount, expiryTime)
          .ifPresent(range -> runs.subList(range.start(), range.end()).forEach(this::requestRun));
    }
    Optional<MergePolicy.Range> range = policy.chooseMerge(runs, firstMergeable, expiryTime);
    if (range.isPresent()) {
      return range;
    }
    settledRunCount = runs.size();
    // The newest legacy run is converted first, so the others remain a prefix.
    return legacyCount > 0 && requestRun(runs.get(legacyCount - 1))
        ? Optional.of(new MergePolicy.Range(legacyCount - 1, legacyCount))
        : Optional.empty();
  }

  /** Returns whether {@code run} can be merged now, and has it downloaded if the disk has room. */
  private boolean requestRun(Run run) {
    if (!services.isDiskLow()) {
      run.demand.requireDownload();
    }
    return isMergeable(run);
  }

  private boolean isMergeable(Run run) {
    return !run.awaitsListing && (run.isLocal() || (services.isDiskLow() && !hasJustFailed));
  }

  private void resume() {
    isBusy = false;
    mergeIfNeeded();
  }
}
