package dev.ebb.state.engine;

import dev.ebb.state.format.EntrySource;
import dev.ebb.state.format.MergedSource;
import dev.ebb.state.format.ResortedSource;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges the local runs of one task, one range at a time. It starts disabled. */
final class Merger {
  private static final Logger LOG = LoggerFactory.getLogger(Merger.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  /** A merge must end before any store has this backlog. Each checkpoint adds a run. */
  private static final int MAX_BACKLOG = 44;

  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(5);

  private final StateServices services;
  private final RunSet runSet;
  private final Supplier<Expiry> expiry;
  private final LongSupplier maxBacklog;
  private final MergePolicy policy;
  private boolean isEnabled;
  private boolean isBusy;
  private int settledRunCount;

  /** Counts the calls of {@link #cancelMerge}. */
  private int generation;

  Merger(StateServices services, RunSet runSet, Supplier<Expiry> expiry, LongSupplier maxBacklog) {
    this.expiry = expiry;
    this.services = services;
    this.runSet = runSet;
    this.maxBacklog = maxBacklog;
    policy = new MergePolicy(services.getLargeRunBytes());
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
    generation++;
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

  /** Call it periodically, since entries expire without a flush. */
  void mergeIfExpired() {
    if (MergePolicy.findExpiredRun(runSet.getRuns(), expiry.get().time()).isPresent()) {
      mergeIfNeeded();
    }
  }

  private void startMerge() {
    List<Run> runs = runSet.getRuns();
    long expiryTime = expiry.get().time();
    OptionalInt expired = MergePolicy.findExpiredRun(runs, expiryTime);
    if (isEnabled && expired.isPresent() && tryRewriteRun(runs, expired.getAsInt())) {
      return;
    }
    int legacyCount = (int) runs.stream().takeWhile(run -> run.index.isLegacy()).count();
    int firstLocal = runs.size();
    while (isEnabled && firstLocal > legacyCount && isMergeable(runs.get(firstLocal - 1))) {
      firstLocal--;
    }
    if (isEnabled && firstLocal > legacyCount) {
      // Without this, each move would leave small runs and garbage behind for good.
      // Merely to have fewer large runs would not repay their download.
      policy
          .chooseRuns(runs, legacyCount, services.getLargeRunBytes(), expiryTime)
          .ifPresent(
              range ->
                  runs.subList(range.start(), range.end())
                      .forEach(run -> run.demand.requireDownload()));
    }
    policy
        .chooseRuns(runs, firstLocal, services.maxRunBytes(), expiryTime)
        .ifPresentOrElse(
            range -> new Merge(runs, range).start(),
            () -> {
              settledRunCount = runs.size();
              // The newest legacy run is converted first, so the others remain a prefix.
              if (!isEnabled || legacyCount == 0 || !tryRewriteRun(runs, legacyCount - 1)) {
                isBusy = false;
                services.mergePermits().release();
              }
            });
  }

  /** Starts a merge of one run, or its download. */
  private boolean tryRewriteRun(List<Run> runs, int index) {
    Run run = runs.get(index);
    run.demand.requireDownload();
    if (!isMergeable(run)) {
      return false;
    }
    new Merge(runs, new MergePolicy.Range(index, index + 1)).start();
    return true;
  }

  private static boolean isMergeable(Run run) {
    return run.isLocal() && !run.awaitsListing;
  }

  private void resume() {
    isBusy = false;
    mergeIfNeeded();
  }

  /** Flushes only append runs, so the range stays valid while the merge runs. */
  private final class Merge implements RunBuilder.Listener {
    private final int startGeneration = generation;
    private final MergePolicy.Range range;
    private final List<Run> olderRuns;
    private final List<Run> inputs;

    Merge(List<Run> runs, MergePolicy.Range range) {
      this.range = range;
      olderRuns = runs.subList(0, range.start());
      inputs = runs.subList(range.start(), range.end());
    }

    void start() {
      inputs.forEach(run -> run.localFile.retain());
      EntrySource source =
          inputs.getFirst().index.isLegacy()
              ? new ResortedSource(new RunScanner(inputs.getFirst()), services.getLargeRunBytes())
              : new MergedSource(inputs.stream().map(RunScanner::new).toList());
      new RunBuilder(
              services,
              source,
              Run.sumSizes(inputs),
              hash -> Run.mayContain(olderRuns, hash),
              expiry.get(),
              runSet::createName,
              RunBuilder.Kind.MERGE)
          .start(this);
    }

    @Override
    public boolean isUrgent() {
      return getTimeout().isZero();
    }

    @Override
    public boolean isCancelled() {
      return generation != startGeneration;
    }

    @Override
    public Duration getTimeout() {
      return CHECKPOINT_INTERVAL.multipliedBy(Math.max(MAX_BACKLOG - maxBacklog.getAsLong(), 0));
    }

    @Override
    public void onSuccess(List<Run> runs) {
      releaseResources();
      long sizeBytes = Run.sumSizes(runs);
      // A checkpoint during the upload must upload the missing inputs too.
      long missingBytes = Run.sumSizes(inputs.stream().filter(run -> !run.isUploaded).toList());
      if (sizeBytes >= services.getLargeRunBytes() && !isUrgent() && missingBytes < sizeBytes / 2) {
        new MergeUpload(services, runs, this).start(() -> replaceInputs(runs), Merger.this::resume);
      } else {
        replaceInputs(runs);
      }
    }

    @Override
    public void onAbort(@Nullable IOException failure) {
      releaseResources();
      if (failure == null || isCancelled()) {
        resume();
        return;
      }
      if (failure instanceof Run.DamagedRunException damage) {
        damage.recover(services.loop());
      } else {
        LOG.warn("Cannot merge the runs of {}, retrying: {}", runSet, failure.toString());
      }
      services.background().schedule(RETRY_DELAY, Merger.this::resume);
    }

    private void replaceInputs(List<Run> runs) {
      runSet.replace(range.start(), range.end(), runs);
      resume();
    }

    private void releaseResources() {
      inputs.forEach(run -> run.localFile.release());
      services.mergePermits().release();
    }
  }
}
