package dev.ebb.worker.ingress;

import dev.ebb.cluster.trace.Trace;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.execution.BlockExecutor;
import dev.ebb.worker.execution.TaskLog;
import dev.ebb.worker.execution.TaskTurns;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.InputPositions;
import org.jspecify.annotations.Nullable;

/**
 * Admits the slices that one frame has for one task. A slice may hold a single record, so all that
 * can be is done once for them all. Close it before anything else uses the task.
 */
public final class SliceIntake implements AutoCloseable {
  private final TaskContext task;
  private final BlockExecutor executor;
  private final TaskTurns turns;
  private final TaskLog log;
  private final Admission admission;
  private final int layoutVersion;
  private final long nowMs;
  private final boolean hadCapacity;
  private int admittedBytes;

  SliceIntake(
      TaskContext task, BlockExecutor executor, TaskTurns turns, TaskLog log, Admission admission) {
    this.task = task;
    this.executor = executor;
    this.turns = turns;
    this.log = log;
    this.admission = admission;
    layoutVersion = task.pipeline().getLayout().version();
    nowMs = task.loop().getWallTimeMs();
    hadCapacity = admission.hasCapacity();
  }

  /**
   * Returns true if the log will hold {@code slice} after the next round, or already does.
   *
   * @param isOldest whether the sender is known to have no earlier slice left
   */
  public boolean offerSlice(Input.Slice slice, boolean isOldest, @Nullable Trace trace) {
    if (slice.version() > layoutVersion) {
      return false; // Not even its source has been validated.
    }
    InputPositions.Verdict verdict = task.positions().classify(slice, isOldest);
    if (verdict != InputPositions.Verdict.NEXT || !hadCapacity || admission.isInboxFull()) {
      return verdict == InputPositions.Verdict.DUPLICATE;
    }
    if (slice.version() > executor.getVersion()) {
      turns.upgradeVersion(); // A version can read only its own and earlier records.
    }
    admission.addInput(slice, nowMs);
    admittedBytes += Block.getSizeBytes(slice);
    if (trace != null && !admission.isSpilling()) {
      task.tracer().onSliceAdmitted(log.getNextBlockNumber() - 1, trace);
    }
    return true;
  }

  @Override
  public void close() {
    if (admittedBytes > 0) {
      task.worker().groupCommit().onSlicesAdmitted(log, admittedBytes);
      turns.scheduleIfRunnable();
    }
  }
}
