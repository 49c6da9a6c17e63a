package dev.ebb.worker.ingress;

import dev.ebb.cluster.trace.Trace;
import dev.ebb.worker.commit.GroupCommit;
import dev.ebb.worker.context.TaskServices;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.InputPositions;
import dev.ebb.worker.trace.TaskTracer;
import org.jspecify.annotations.Nullable;

/**
 * Admits the slices that one frame has for one task. A slice may hold a single record, so all that
 * can be is done once for them all. Close it before anything else uses the task.
 */
public final class SliceIntake implements AutoCloseable {
  private final AdmittingTask task;
  private final Admission admission;
  private final TaskTracer tracer;
  private final GroupCommit groupCommit;
  private final InputPositions positions;
  private final int layoutVersion;
  private final long nowMs;
  private final boolean hadCapacity;
  private int admittedBytes;

  public SliceIntake(
      AdmittingTask task,
      TaskServices services,
      Admission admission,
      InputPositions positions,
      TaskTracer tracer) {
    this.task = task;
    this.admission = admission;
    this.positions = positions;
    this.tracer = tracer;
    groupCommit = services.groupCommit();
    layoutVersion = services.versions().getLayout().version();
    nowMs = services.loop().getWallTimeMs();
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
    InputPositions.Verdict verdict = positions.classify(slice, isOldest);
    if (verdict != InputPositions.Verdict.NEXT || !hadCapacity || admission.isInboxFull()) {
      return verdict == InputPositions.Verdict.DUPLICATE;
    }
    if (slice.version() > task.getVersion()) {
      task.upgradeVersion(); // A version can read only its own and earlier records.
    }
    admission.addInput(slice, nowMs);
    admittedBytes += Block.getSizeBytes(slice);
    if (trace != null && !admission.isSpilling()) {
      tracer.onSliceAdmitted(task.getNextBlockNumber() - 1, trace);
    }
    return true;
  }

  @Override
  public void close() {
    if (admittedBytes > 0) {
      groupCommit.onSlicesAdmitted(task, admittedBytes);
      task.scheduleIfRunnable();
    }
  }
}
