package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.cache.HotEntries;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.storage.Bundle;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a task's {@link WorkingSet} current. Each checkpoint adds the entries that the task has
 * begun to read since the previous one. A periodic scan of the cache adds any others, removes those
 * that have become cold, and compacts the parts.
 */
final class WorkingSetWriter {
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(30);
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration BUNDLE_POLL_INTERVAL = Duration.ofSeconds(1);

  /** A new owner can reuse parts only until its first checkpoint. */
  private static final Duration INHERITANCE_TIMEOUT = Duration.ofMillis(500);

  private static final int PAGES_PER_STEP = 32;
  private static final long STEP_COST_NANOS = 300_000;
  private static final int MAX_CANDIDATE_BYTES = 64 << 10;
  private static final int MAX_CANDIDATE_COPY_BYTES = 4 << 20;

  /** What the scans of all of a worker's tasks may add to one bundle. */
  private static final long MAX_UNBUNDLED_BYTES = 8 << 20;

  private final StateServices services;
  private final HotEntries hotEntries;
  private final RunSet runSet;
  private final WorkingSet workingSet;
  private final RelocationBudget relocations;
  private final Encoder candidateKeys = new Encoder();
  private List<ObjectRange> ranges = List.of();
  private long unbundledBytes;
  private long totalAddedBytes;
  private long scanDueNanos;
  private @Nullable Scan scan;
  private boolean isClosed;

  WorkingSetWriter(
      StateServices services, HotEntries hotEntries, RunSet runSet, WorkingSet workingSet) {
    this.services = services;
    this.hotEntries = hotEntries;
    this.runSet = runSet;
    this.workingSet = workingSet;
    relocations =
        new RelocationBudget(services.loop(), services.getLargeRunBytes(), /* writtenBytes= */ 0);
    scanDueNanos = services.loop().getNanoTime() + SCAN_INTERVAL.toNanos();
  }

  /** Returns false for a state so small that a recovery downloads it at once. */
  boolean isNeeded() {
    return runSet.getSizeBytes() > services.getLargeRunBytes();
  }

  boolean hasChanges() {
    return workingSet.hasChanges();
  }

  void recordFirstRead(Encoder key) {
    if (candidateKeys.getSize() < MAX_CANDIDATE_BYTES) {
      candidateKeys.writeBytes(key.asBytes());
    }
  }

  void recordFlush(List<Run> flushedRuns) {
    workingSet.removeSuperseded(flushedRuns, hotEntries::findUnchangedEntry);
  }

  /** Finds the cached entries of which the inherited parts have copies. */
  void startInheritance() {
    if (scan == null && !isClosed) {
      startScan(/* addsEntries= */ false, INHERITANCE_TIMEOUT);
    }
  }

  /** Call it before each checkpoint. */
  void prepareCheckpoint(Predicate<String> isSparseBundle) {
    while (scan != null && !scan.addsEntries) {
      scan.scanEntries();
    }
    if (isNeeded()) {
      addCandidates();
    }
    candidateKeys.clear();
    if (scan == null && services.loop().getNanoTime() - scanDueNanos >= 0) {
      relocations.refillBytes(totalAddedBytes);
      workingSet.startMarking(
          part -> isSparseBundle.test(part.name()) && relocations.tryConsume(part.length()));
      startScan(/* addsEntries= */ true, SCAN_TIMEOUT);
    }
  }

  /** Returns the directory and the parts of the latest checkpoint. */
  List<ObjectRange> listRanges() {
    return ranges;
  }

  void adoptRanges(List<ObjectRange> adopted) {
    ranges = adopted;
  }

  List<ObjectRange> bundleParts(Bundle bundle) {
    releaseUnbundledBytes();
    ranges = workingSet.bundleParts(bundle);
    return ranges;
  }

  void close() {
    isClosed = true;
    workingSet.close();
    releaseUnbundledBytes();
  }

  private void addCandidates() {
    int addedBytes = 0;
    var keys = new Decoder(candidateKeys.asBytes());
    while (keys.getRemaining() > 0 && addedBytes < MAX_CANDIDATE_COPY_BYTES) {
      addedBytes += addIfHot(keys.readBytes());
    }
  }

  private int addIfHot(Bytes key) {
    if (workingSet.markHot(key) || !hotEntries.isReadRepeatedly(key)) {
      return 0;
    }
    EntryCursor entry = hotEntries.findUnchangedEntry(key);
    boolean isNew = !workingSet.hasCopy(key);
    int addedBytes = entry == null ? 0 : workingSet.addEntry(entry);
    totalAddedBytes += isNew ? addedBytes : 0;
    return addedBytes;
  }

  private void startScan(boolean addsEntries, Duration timeout) {
    int stepCount = 1 + hotEntries.startScan() / PAGES_PER_STEP;
    scan = new Scan(addsEntries, timeout.dividedBy(stepCount));
    scan.submitStep();
  }

  private void releaseUnbundledBytes() {
    services.unbundledWorkingSetBytes().addAndGet(-unbundledBytes);
    unbundledBytes = 0;
  }

  private final class Scan {
    private final BackgroundJob job = services.scheduler().createJob(Priority.CHECKPOINT);
    private final boolean addsEntries;
    private final Duration stepTimeout;

    Scan(boolean addsEntries, Duration stepTimeout) {
      this.addsEntries = addsEntries;
      this.stepTimeout = stepTimeout;
    }

    void submitStep() {
      job.setDeadline(stepTimeout, STEP_COST_NANOS);
      job.submitStep(STEP_COST_NANOS, this::runStep);
    }

    void scanEntries() {
      if (isNeeded()
          && hotEntries.scanKeys(
              PAGES_PER_STEP, addsEntries ? this::addEntry : this::inheritEntry)) {
        return;
      }
      scan = null;
      if (addsEntries) {
        workingSet.removeUnmarked();
      }
      scanDueNanos = services.loop().getNanoTime() + (addsEntries ? SCAN_INTERVAL.toNanos() : 0);
    }

    private void runStep() {
      if (isClosed || !equals(scan)) {
        return;
      }
      if (addsEntries && services.unbundledWorkingSetBytes().get() >= MAX_UNBUNDLED_BYTES) {
        services.background().schedule(BUNDLE_POLL_INTERVAL, this::submitStep);
      } else {
        scanEntries();
        submitStep();
      }
    }

    private void addEntry(Bytes key) {
      int addedBytes = addIfHot(key);
      unbundledBytes += addedBytes;
      services.unbundledWorkingSetBytes().addAndGet(addedBytes);
    }

    private void inheritEntry(Bytes key) {
      EntryCursor entry = hotEntries.findUnchangedEntry(key);
      if (entry != null) {
        workingSet.tryInheritEntry(entry);
      }
    }
  }
}
