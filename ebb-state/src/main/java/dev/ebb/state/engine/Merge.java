package dev.ebb.state.engine;

import dev.ebb.state.format.EntrySource;
import dev.ebb.state.format.ResortedSource;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One merge of adjacent runs. Flushes only append runs, so its range stays valid while it runs. */
final class Merge implements RunBuilder.Listener {
  /** The scheduler of a task's merges. */
  interface Owner {
    /** Returns the time after which the run backlog of some store reaches its limit. */
    Duration getBacklogTimeout();

    /** Reports that the merge has replaced its inputs, was cancelled, or had a {@code failure}. */
    void onMergeEnded(@Nullable IOException failure);
  }

  /** The stored size over the live size, from which a low disk ends the pacing. */
  private static final double MAX_SIZE_RATIO = 1.6;

  private final StateServices services;
  private final RunSet runSet;
  private final Owner owner;
  private final MergePolicy.Range range;
  private final List<Run> inputs;
  private final MergeUpload upload;
  private final long rewriteNanos;
  private final long initialLookupNanos;
  private final long maxStoreBytes;
  private boolean isCancelled;

  /** Prepares a merge, which holds one of the engine's merge permits until it is written. */
  Merge(
      StateServices services,
      RunSet runSet,
      MergePolicy.Range range,
      long garbageBytes,
      Owner owner) {
    this.services = services;
    this.runSet = runSet;
    this.range = range;
    this.owner = owner;
    inputs = runSet.getRuns().subList(range.start(), range.end());
    upload = new MergeUpload(services, runSet, this);
    rewriteNanos = inputs.stream().mapToLong(LookupCosts::estimateRewriteNanos).sum();
    initialLookupNanos = services.indexCache().getLookupNanos();
    maxStoreBytes = (long) (MAX_SIZE_RATIO * (runSet.getSizeBytes() - garbageBytes));
  }

  void start(Expiry expiry) {
    List<Run> olderRuns = runSet.getRuns().subList(0, range.start());
    EntrySource source =
        Level.scanLevels(Level.groupRuns(inputs, services.maxRunBytes()), services.objectStore());
    new RunBuilder(
            services,
            inputs.getFirst().index.isLegacy()
                ? new ResortedSource(source, services.getLargeRunBytes())
                : source,
            Run.sumSizes(inputs),
            hash -> Run.mayContain(olderRuns, hash),
            expiry,
            runSet::createName,
            RunBuilder.Kind.MERGE)
        .start(this);
  }

  /** Guarantees that this merge does not change the runs any more. */
  void cancel() {
    isCancelled = true;
  }

  @Override
  public boolean isUrgent() {
    return getTimeout().isZero();
  }

  @Override
  public boolean isCancelled() {
    return isCancelled;
  }

  @Override
  public Duration getTimeout() {
    return isOverdue() ? Duration.ZERO : owner.getBacklogTimeout();
  }

  @Override
  public void prepareStep(List<Run> output, Runnable onReady) {
    if (!services.isDiskLow()) {
      onReady.run();
      return;
    }
    upload.uploadNewRuns(
        output,
        () -> {
          if (services.files().getLastUsableBytes() < DiskReserves.RECLAIM_BYTES) {
            upload.evictRuns();
          }
          onReady.run();
        });
  }

  @Override
  public void onSuccess(List<Run> output) {
    services.mergePermits().release();
    long sizeBytes = Run.sumSizes(output);
    // A checkpoint during the upload must upload the missing inputs too.
    long missingBytes = Run.sumSizes(inputs.stream().filter(run -> !run.isUploaded).toList());
    if (sizeBytes >= services.getLargeRunBytes()
        && !owner.getBacklogTimeout().isZero()
        && missingBytes < sizeBytes / 2) {
      upload.uploadNewRuns(output, () -> replaceInputs(output));
    } else {
      replaceInputs(output);
    }
  }

  @Override
  public void onAbort(@Nullable IOException failure) {
    services.mergePermits().release();
    upload.deleteObjects();
    owner.onMergeEnded(isCancelled ? null : failure);
  }

  private void replaceInputs(List<Run> output) {
    if (isCancelled) {
      output.forEach(run -> run.localFile.discard());
      upload.deleteObjects();
    } else {
      runSet.replace(range.start(), range.end(), output);
    }
    owner.onMergeEnded(null);
  }

  /**
   * Returns whether pacing has stopped saving anything: lookups have meanwhile cost as much as the
   * whole merge, or writes outrun it on a disk without room for garbage. The lookups of all tasks
   * count, since their merges wait for this one's permit.
   */
  private boolean isOverdue() {
    return services.indexCache().getLookupNanos() - initialLookupNanos > rewriteNanos
        || (services.isDiskLow() && runSet.getSizeBytes() > maxStoreBytes);
  }
}
