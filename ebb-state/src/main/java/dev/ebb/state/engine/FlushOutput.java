package dev.ebb.state.engine;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The runs of one flush. Their files outlast a merge for as long as this is retained. */
final class FlushOutput {
  /** Counts the store's flushes from 1. */
  final long number;

  /** The size of the flushed entries in the cache. */
  final long byteCount;

  /** Whether a reader may have values that no older run holds. */
  boolean keepsTombstones;

  /** Whether the store's base already contains the entries, and perhaps newer ones. */
  boolean isSuperseded;

  private @Nullable List<Run> runs;
  private int referenceCount;

  FlushOutput(long number, long byteCount) {
    this.number = number;
    this.byteCount = byteCount;
  }

  /** Returns null until they are written. */
  @Nullable List<Run> getRuns() {
    return runs;
  }

  void setRuns(List<Run> writtenRuns) {
    if (referenceCount > 0) {
      runs = writtenRuns;
      writtenRuns.forEach(run -> run.localFile.retain());
    }
  }

  void retain() {
    referenceCount++;
  }

  void release() {
    if (--referenceCount == 0 && runs != null) {
      runs.forEach(run -> run.localFile.release());
      runs = null;
    }
  }
}
