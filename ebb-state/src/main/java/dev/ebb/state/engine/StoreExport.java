package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.RunFile;
import dev.ebb.state.StateExport;
import dev.ebb.state.cache.CacheExport;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Exports all that is newer than a task's base runs. The task keeps spilling meanwhile, so the
 * entries of later runs come first, in order, and the cache's only while no such run is left.
 */
final class StoreExport implements StateExport {
  private final List<RunFile> baseRuns;
  private final List<ObjectRange> workingSet;
  private final WorkingSet copies;
  private final StateServices services;
  private final RunSet runSet;
  private final Flusher flusher;
  private final CacheExport cachedEntries;
  private final Runnable onProgress;
  private final Runnable onClose;
  private @Nullable RunScanner scanner;
  private int nextRunIndex;
  private long scannedBytes;
  private long maxRemainingBytes = Long.MAX_VALUE;
  private boolean isClosed;

  /** Merges must be disabled until {@code onClose}, so that the runs only grow at their end. */
  StoreExport(
      List<RunFile> baseRuns,
      List<ObjectRange> workingSet,
      WorkingSet copies,
      StateServices services,
      RunSet runSet,
      Flusher flusher,
      CacheExport cachedEntries,
      Runnable onProgress,
      Runnable onClose) {
    this.baseRuns = baseRuns;
    this.workingSet = workingSet;
    this.copies = copies;
    this.services = services;
    this.runSet = runSet;
    this.flusher = flusher;
    this.cachedEntries = cachedEntries;
    this.onProgress = onProgress;
    this.onClose = onClose;
    nextRunIndex = baseRuns.size();
  }

  @Override
  public List<RunFile> getRuns() {
    return baseRuns;
  }

  @Override
  public List<ObjectRange> getWorkingSet() {
    return workingSet;
  }

  @Override
  public Bytes omitWorkingSet() {
    cachedEntries.omitCleanEntries(copies::isExported);
    return copies.exportDirectory();
  }

  @Override
  public Bytes readChunk(int maxBytes) throws IOException {
    if (isClosed) {
      throw new IllegalStateException("export of " + runSet + " is closed");
    }
    Bytes chunk = Bytes.EMPTY;
    if (nextRunIndex < runSet.getRuns().size()) {
      chunk = readSpilledEntries(maxBytes);
    } else if (flusher.isIdle()) {
      chunk = cachedEntries.readChunk(maxBytes);
    }
    onProgress.run();
    return chunk;
  }

  @Override
  public long getRemainingBytes() {
    List<Run> runs = runSet.getRuns();
    long spilledBytes = flusher.getPendingBytes() - scannedBytes;
    for (int index = nextRunIndex; index < runs.size(); index++) {
      spilledBytes += runs.get(index).index.getDataBytes();
    }
    return spilledBytes + cachedEntries.getRemainingBytes();
  }

  @Override
  public void limitRemainingBytes(long byteCount) {
    maxRemainingBytes = byteCount;
    onProgress.run();
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      cachedEntries.close();
      onClose.run();
    }
  }

  boolean isOverLimit() {
    return getRemainingBytes() > maxRemainingBytes;
  }

  /** The run was written moments ago, so this reads from the page cache. */
  private Bytes readSpilledEntries(int maxBytes) throws IOException {
    if (scanner == null) {
      scanner = new RunScanner(runSet.getRuns().get(nextRunIndex));
    }
    Encoder chunk = CacheExport.createDirtyChunk();
    try {
      do {
        if (!scanner.advance()) {
          scanner = null;
          scannedBytes = 0;
          nextRunIndex++;
          break;
        }
        scanner.getEntry().copyEntry(chunk);
        scannedBytes += scanner.getEntry().getEntryBytes();
      } while (chunk.getSize() < maxBytes);
    } catch (Run.DamagedRunException e) {
      e.recover(services.loop());
      throw e;
    }
    return chunk.asBytes();
  }
}
