package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.state.cache.HotEntryScan;
import dev.ebb.state.cache.TaskCache;
import dev.ebb.state.format.EntryCursor;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the entries that a task keeps reading to the object store. They are scattered over its
 * runs, so after a failover each would cost a request. A save adds only the entries that earlier
 * parts lack. See {@code journal/failover-time.md}.
 */
final class WorkingSetWriter {
  private static final Logger LOG = LoggerFactory.getLogger(WorkingSetWriter.class);
  private static final long SAVE_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int ENTRIES_PER_STEP = 2048;
  private static final long SCAN_NANOS_PER_ENTRY = 200;
  private static final int MAX_ENTRY_COUNT = 100_000;
  private static final long MAX_BYTES = 64 << 20;

  /** A part is deleted when it has more than this many entries for each that is still hot. */
  private static final int MAX_ENTRIES_PER_HOT_ENTRY = 3;

  private final StateServices services;
  private final TaskCache cache;
  private final RunSet runSet;
  private final Map<String, long[]> signaturesByPart = new LinkedHashMap<>();
  private long dueNanos;
  private boolean hasOtherParts = true;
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
    return runSet.getSizeBytes() > services.maxRunBytes() / 32;
  }

  void saveIfDue() {
    if (!isSaving && services.loop().getNanoTime() - dueNanos >= 0) {
      isSaving = true;
      services.workingSetSavePermits().acquire(this::startSave);
    }
  }

  void close() {
    isClosed = true;
  }

  private void startSave() {
    dueNanos = services.loop().getNanoTime() + SAVE_INTERVAL_NANOS;
    if (isClosed) {
      endSave();
    } else {
      services.background().schedule(Duration.ZERO, new Save()::runStep);
    }
  }

  private void endSave() {
    isSaving = false;
    services.workingSetSavePermits().release();
  }

  /** Deletes the parts that this writer has dropped, and those of the task's earlier owners. */
  private void deleteOtherParts() {
    Set<String> retained = Set.copyOf(signaturesByPart.keySet());
    services
        .background()
        .run(
            () -> {
              for (String name : WorkingSetPart.listNames(services.objectStore(), runSet)) {
                if (!retained.contains(name)) {
                  services.objectStore().delete(name);
                }
              }
              return retained;
            },
            _ -> {
              hasOtherParts = false;
              endSave();
            },
            this::abortSave);
  }

  private void abortSave(IOException failure) {
    LOG.warn("Cannot save the working set of {}: {}", runSet, failure.toString());
    hasOtherParts = true; // An upload that failed may have taken effect.
    endSave();
  }

  private final class Save {
    private final BackgroundJob job = services.scheduler().createJob(Priority.CACHING);
    private final HotEntryScan scan = cache.startHotEntryScan();
    private final LongSet savedSignatures =
        LongOpenHashSet.toSet(signaturesByPart.values().stream().flatMapToLong(Arrays::stream));
    private final LongSet hotSignatures = new LongOpenHashSet();
    private WorkingSetPart part = new WorkingSetPart();
    private long hotBytes;

    void runStep() {
      if (isClosed) {
        endSave();
        return;
      }
      boolean isScanned =
          !isNeeded()
              || scan.isFinished()
              || hotBytes >= MAX_BYTES
              || hotSignatures.size() >= MAX_ENTRY_COUNT;
      if (!isScanned && !part.isFull()) {
        int entryCount = scan.scanEntries(ENTRIES_PER_STEP, this::addEntry);
        job.submitStep(entryCount * SCAN_NANOS_PER_ENTRY, this::runStep);
      } else if (!part.isEmpty()) {
        uploadPart(runSet.createName(WorkingSetPart.SUFFIX), part);
        part = new WorkingSetPart();
      } else {
        finishSave();
      }
    }

    private void addEntry(EntryCursor entry) {
      long signature = WorkingSetPart.computeSignature(entry, runSet.getRuns());
      hotSignatures.add(signature);
      hotBytes += entry.getEntryBytes();
      if (!savedSignatures.contains(signature)) {
        part.addEntry(signature, entry);
      }
    }

    private void uploadPart(String name, WorkingSetPart uploaded) {
      services
          .background()
          .runAtPriority(
              /* isUrgent= */ false,
              () -> {
                byte[] content = uploaded.encode();
                services.objectStore().put(name, content);
                return content.length;
              },
              byteCount -> {
                signaturesByPart.put(name, uploaded.getSignatures());
                job.submitStep(byteCount * BackgroundJob.TRANSFER_NANOS_PER_BYTE, this::runStep);
              },
              WorkingSetWriter.this::abortSave);
    }

    private void finishSave() {
      hasOtherParts |= signaturesByPart.values().removeIf(this::isMostlyCold);
      if (hasOtherParts) {
        deleteOtherParts();
      } else {
        endSave();
      }
    }

    private boolean isMostlyCold(long[] signatures) {
      long hotCount = Arrays.stream(signatures).filter(hotSignatures::contains).count();
      return hotCount * MAX_ENTRIES_PER_HOT_ENTRY < signatures.length;
    }
  }
}
