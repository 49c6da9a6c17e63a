package dev.ebb.worker.migration;

import dev.ebb.api.codec.Bytes;
import dev.ebb.state.StateExport;
import java.io.IOException;

/**
 * The progress of a running task's copy. It starts in the background, and ends with a convergence
 * at full speed. If even that does not outrun the task, the task may write only half as fast.
 */
final class StateCopy {
  static final int CHUNK_BYTES = 256 << 10;

  /** A larger rest is copied in the background even while the task keeps rewriting it. */
  private static final long MAX_CONVERGENCE_BYTES = 4 << 20;

  /** The bytes after which a copy that has not reduced its rest counts as stalled. */
  private static final long STALL_BYTES = 2L * CHUNK_BYTES;

  /** Each chunk takes a round trip, which is slow between busy workers. */
  private static final int LARGE_CHUNK_BYTES = 1 << 20;

  private static final long MIN_BUDGET_BYTES = 4L * CHUNK_BYTES;

  private static final long MAX_GROWTH_BYTES = 32 << 20;

  private final StateExport export;
  private final long initialBytes;
  private long budgetBytes;
  private long maxRemainingBytes = Long.MAX_VALUE;
  private long copiedBytes;
  private long minRemainingBytes = Long.MAX_VALUE;
  private long bytesSinceProgress;
  private boolean isConverging;

  StateCopy(StateExport export) {
    this.export = export;
    initialBytes = export.getRemainingBytes();
    renewBudget();
  }

  /** Returns whether more copying in the background would gain little. */
  boolean shouldConverge() {
    boolean isStalled = bytesSinceProgress >= STALL_BYTES;
    return hasConverged()
        || (isStalled && export.getRemainingBytes() <= MAX_CONVERGENCE_BYTES)
        || isOutrun();
  }

  void startConvergence() {
    isConverging = true;
    renewBudget();
  }

  /** Returns whether the rest is small enough to be sent during the pause. */
  boolean hasConverged() {
    return export.getRemainingBytes() <= CHUNK_BYTES;
  }

  boolean isComplete() {
    return export.getRemainingBytes() == 0;
  }

  boolean isThrottling() {
    return maxRemainingBytes != Long.MAX_VALUE;
  }

  long getRemainingBytes() {
    return export.getRemainingBytes();
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  /** Returns the next chunk, which is empty while a spill is being written. */
  Bytes readChunk() throws IOException {
    boolean throttles = isConverging && (isThrottling() || isOutrun());
    Bytes chunk =
        export.readChunk(
            isConverging && export.getRemainingBytes() > MAX_CONVERGENCE_BYTES
                ? LARGE_CHUNK_BYTES
                : CHUNK_BYTES);
    copiedBytes += chunk.length();
    budgetBytes -= chunk.length();
    recordProgress(chunk.length());
    if (throttles) {
      setLimit(
          isThrottling()
              ? Math.max(maxRemainingBytes - chunk.length() / 2, CHUNK_BYTES)
              : Math.max(export.getRemainingBytes(), CHUNK_BYTES));
    }
    return chunk;
  }

  void close() {
    export.close();
  }

  /** Lets the task write freely, as it must to finish its block. */
  void endThrottling() {
    setLimit(Long.MAX_VALUE);
  }

  private void recordProgress(int chunkBytes) {
    if (export.getRemainingBytes() < minRemainingBytes - chunkBytes / 2) {
      minRemainingBytes = export.getRemainingBytes();
      bytesSinceProgress = 0;
    } else {
      bytesSinceProgress += chunkBytes;
    }
  }

  /** Allows for copying all that remains twice. */
  private void renewBudget() {
    budgetBytes = Math.max(2 * export.getRemainingBytes(), MIN_BUDGET_BYTES);
  }

  private boolean isOutrun() {
    return budgetBytes <= 0 || export.getRemainingBytes() > initialBytes + MAX_GROWTH_BYTES;
  }

  private void setLimit(long byteCount) {
    maxRemainingBytes = byteCount;
    export.limitRemainingBytes(byteCount);
  }
}
