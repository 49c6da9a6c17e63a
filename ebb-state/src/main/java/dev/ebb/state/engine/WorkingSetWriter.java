package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.cache.HotEntryScan;
import dev.ebb.state.cache.TaskCache;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.storage.Bundle;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Copies the entries that a task keeps reading into its checkpoints. They are scattered over its
 * runs, so after a failover each would cost a request. A save adds only the entries that earlier
 * parts lack. See {@code journal/failover-time.md}.
 */
final class WorkingSetWriter {
  private static final long SAVE_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int ENTRIES_PER_STEP = 2048;
  private static final long SCAN_NANOS_PER_ENTRY = 200;
  private static final int MAX_ENTRY_COUNT = 100_000;
  private static final long MAX_BYTES = 64 << 20;

  /** Once a worker's parts of this size await a bundle, saves continue in the next round. */
  private static final long MAX_UNBUNDLED_BYTES = 8 << 20;

  /** A part is dropped when it has more than this many entries for each that is still hot. */
  private static final int MAX_ENTRIES_PER_HOT_ENTRY = 3;

  private record UnbundledPart(byte[] content, long[] signatures) {}

  private final StateServices services;
  private final TaskCache cache;
  private final RunSet runSet;
  private final Map<ObjectRange, long[]> signaturesByPart = new LinkedHashMap<>();
  private final List<UnbundledPart> unbundledParts = new ArrayList<>();

  /** Parts of earlier owners or in sparse bundles, which the next complete save replaces. */
  private final List<ObjectRange> obsoleteParts = new ArrayList<>();

  private long dueNanos;
  private boolean hasChanges;
  private boolean isSaving;
  private boolean isClosed;

  WorkingSetWriter(StateServices services, TaskCache cache, RunSet runSet) {
    this.services = services;
    this.cache = cache;
    this.runSet = runSet;
    dueNanos = services.loop().getNanoTime() + SAVE_INTERVAL_NANOS;
  }

  /** Returns false for a state so small that a recovery downloads it at once. */
  boolean isNeeded() {
    return runSet.getSizeBytes() > services.getLargeRunBytes();
  }

  boolean hasChanges() {
    return hasChanges;
  }

  void adoptParts(List<ObjectRange> parts) {
    obsoleteParts.addAll(parts);
  }

  List<ObjectRange> listParts() {
    return Stream.concat(signaturesByPart.keySet().stream(), obsoleteParts.stream()).toList();
  }

  /** Appends the new parts to {@code bundle}, and returns all parts. */
  List<ObjectRange> bundleParts(Bundle bundle) {
    unbundledParts.forEach(
        part -> signaturesByPart.put(bundle.appendBytes(part.content), part.signatures));
    releaseUnbundledParts();
    hasChanges = false;
    return listParts();
  }

  void saveIfDue(Predicate<String> isSparse) {
    if (isSaving
        || services.loop().getNanoTime() - dueNanos < 0
        || (!isNeeded() && listParts().isEmpty())) {
      return;
    }
    isSaving = true;
    signaturesByPart.keySet().stream()
        .filter(part -> isSparse.test(part.name()))
        .forEach(obsoleteParts::add);
    obsoleteParts.forEach(signaturesByPart::remove);
    services.workingSetSavePermits().acquire(() -> new Save().submitScan());
  }

  void close() {
    isClosed = true;
    releaseUnbundledParts();
  }

  private void releaseUnbundledParts() {
    unbundledParts.forEach(
        part -> services.unbundledWorkingSetBytes().addAndGet(-part.content.length));
    unbundledParts.clear();
  }

  private final class Save {
    private final BackgroundJob job = services.scheduler().createJob(Priority.CACHING);
    private final HotEntryScan scan = cache.startHotEntryScan();
    private final LongSet savedSignatures =
        LongOpenHashSet.toSet(
            Stream.concat(
                    signaturesByPart.values().stream(),
                    unbundledParts.stream().map(UnbundledPart::signatures))
                .flatMapToLong(Arrays::stream));
    private final LongSet hotSignatures = new LongOpenHashSet();
    private WorkingSetPart part = new WorkingSetPart();
    private long hotBytes;

    void submitScan() {
      job.submitStep(ENTRIES_PER_STEP * SCAN_NANOS_PER_ENTRY, this::runStep);
    }

    private void runStep() {
      if (isClosed || services.unbundledWorkingSetBytes().get() >= MAX_UNBUNDLED_BYTES) {
        endSave();
      } else if (!isScanned() && !part.isFull()) {
        scan.scanEntries(ENTRIES_PER_STEP, this::addEntry);
        submitScan();
      } else if (!part.isEmpty()) {
        finishPart();
      } else {
        hasChanges |=
            signaturesByPart.values().removeIf(this::isMostlyCold) || !obsoleteParts.isEmpty();
        obsoleteParts.clear();
        dueNanos = services.loop().getNanoTime() + SAVE_INTERVAL_NANOS;
        endSave();
      }
    }

    private boolean isScanned() {
      return !isNeeded()
          || scan.isFinished()
          || hotBytes >= MAX_BYTES
          || hotSignatures.size() >= MAX_ENTRY_COUNT;
    }

    private void addEntry(EntryCursor entry) {
      long signature = WorkingSetPart.computeSignature(entry, runSet.getRuns());
      hotSignatures.add(signature);
      hotBytes += entry.getEntryBytes();
      if (!savedSignatures.contains(signature)) {
        part.addEntry(signature, entry);
      }
    }

    /** The upload will have a checkpoint's deadline, so the save waits for its cost in advance. */
    private void finishPart() {
      byte[] content = part.encode();
      unbundledParts.add(new UnbundledPart(content, part.getSignatures()));
      services.unbundledWorkingSetBytes().addAndGet(content.length);
      hasChanges = true;
      part = new WorkingSetPart();
      job.submitStep(content.length * BackgroundJob.TRANSFER_NANOS_PER_BYTE, this::runStep);
    }

    private void endSave() {
      isSaving = false;
      services.workingSetSavePermits().release();
    }

    private boolean isMostlyCold(long[] signatures) {
      long hotCount = Arrays.stream(signatures).filter(hotSignatures::contains).count();
      return hotCount * MAX_ENTRIES_PER_HOT_ENTRY < signatures.length;
    }
  }
}
