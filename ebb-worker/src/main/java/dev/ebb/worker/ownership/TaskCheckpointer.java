package dev.ebb.worker.ownership;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.state.RunFile;
import dev.ebb.state.UploadBacklog;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One task's part in the checkpoint rounds: whether it needs one, and what it commits. */
final class TaskCheckpointer {
  /** Bounds the CPU time of the replay after a worker's failure. */
  static final long MAX_REPLAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A task that keeps moving could miss the rounds of all its owners. */
  private static final int MAX_LOG_RANGE_COUNT = 3;

  /**
   * The task between two blocks.
   *
   * @param command commits the previous checkpoint again, with the present log index
   */
  record Capture(TaskSnapshot snapshot, Command.CommitCheckpoint command, boolean hasChanges) {}

  private final OwnedTask owned;
  private final Task task;
  private final WorkerServices worker;
  private long capturedExecutionNanos;
  private long capturedWrittenBytes;
  private long committedBlockNumber = -1;
  private long committedFirstUnprocessedNumber;
  private long committedLogIndex = -1;
  private int capturedVersion;
  private @Nullable Consumer<String> commitListener;

  TaskCheckpointer(OwnedTask owned, WorkerServices worker) {
    this.owned = owned;
    this.worker = worker;
    task = owned.getTask();
    capturedVersion = task.getExecutor().getVersion();
  }

  OwnedTask getOwnedTask() {
    return owned;
  }

  boolean canStart() {
    return !owned.isLocked() && canCapture();
  }

  boolean canCapture() {
    return task.isRunning() || task.getLifecycle().isAwaitingCheckpoint();
  }

  /**
   * Returns whether the task's input or a deploy waits for its next checkpoint, or another failure
   * would repeat a long replay.
   */
  boolean isUrgent() {
    return task.getLifecycle().isAwaitingCheckpoint()
        || task.getStore().getUploadBacklog() != UploadBacklog.LOW
        || task.getExecutor().getVersion() != capturedVersion
        || (needsEarlyCheckpoint() && getReplayNanos() > MAX_REPLAY_NANOS);
  }

  /**
   * Returns whether the task's first checkpoint here should come early. After a move between
   * lasting workers, that would only add a round, unless the task could then log its changelog.
   */
  boolean needsEarlyCheckpoint() {
    if (committedLogIndex >= 0) {
      return false;
    }
    List<Incarnation> writers = owned.getHandoverWriters();
    return writers.isEmpty()
        || writers.size() > MAX_LOG_RANGE_COUNT
        || !worker.control().getDeployment().chains().get(task.getId().chain()).isSource()
        || writers.stream().anyMatch(this::isLeaving);
  }

  /** Returns the execution time since the latest capture, which a replay would repeat. */
  long getReplayNanos() {
    return task.getTurns().getTotalExecutionNanos() - capturedExecutionNanos;
  }

  /** Returns about how many bytes the next capture has to save. */
  long estimateCaptureBytes() {
    return canCapture() ? Math.max(0, task.getStore().getWrittenBytes() - capturedWrittenBytes) : 0;
  }

  /** Has the next capture write a manifest, whose name {@code onCommitted} gets once committed. */
  void requireManifest(Consumer<String> onCommitted) {
    commitListener = onCommitted;
  }

  /** Call it between blocks, with the task's lock. */
  Capture captureTask(Predicate<String> isSparse) {
    TaskSnapshot snapshot = task.takeSnapshot();
    task.getExecutor().getChangelogRecorder().onCheckpointCaptured(snapshot);
    capturedVersion = task.getExecutor().getVersion();
    capturedExecutionNanos = task.getTurns().getTotalExecutionNanos();
    capturedWrittenBytes = task.getStore().getWrittenBytes();
    task.getStore().prepareCheckpoints(isSparse);
    String parent = owned.getCheckpoint();
    // Every block after the snapshot will be in this entry or a later one.
    long logIndex = worker.resources().groupCommit().getNextIndex();
    return new Capture(
        snapshot,
        new Command.CommitCheckpoint(
            task.getId(),
            owned.getEpoch(),
            worker.getIncarnation(),
            parent,
            parent,
            logIndex,
            capturedVersion,
            task.getInput().hasPendingFault()),
        hasAdvanced(snapshot)
            || commitListener != null
            || task.getStore().hasChanges()
            || Optional.ofNullable(parent)
                .flatMap(ObjectRange::parseText)
                .map(ObjectRange::name)
                .filter(isSparse)
                .isPresent());
  }

  /** Returns whether the command of a capture without changes is still valid, and has an effect. */
  boolean advancesLogIndex(Command.CommitCheckpoint command) {
    return command.expectedEpoch() == owned.getEpoch()
        && Objects.equals(command.parent(), owned.getCheckpoint())
        && command.startIndex() > committedLogIndex;
  }

  void recordLogIndex(long logIndex) {
    committedLogIndex = logIndex;
  }

  /** The store takes the rejected capture for saved, so the next one must write a manifest. */
  void recordRejection() {
    committedBlockNumber = -1;
    owned.recordRejection();
  }

  /** {@code epoch} is that of the capture. */
  void recordManifest(String name, Manifest manifest, int epoch) {
    committedBlockNumber = manifest.snapshot().nextBlockNumber();
    task.getLog().markCheckpointed(committedBlockNumber);
    committedFirstUnprocessedNumber = manifest.snapshot().getFirstUnprocessedBlockNumber();
    task.getExecutor().getChangelogRecorder().onCheckpointCommitted(manifest.snapshot());
    collectGarbage(name, manifest, epoch);
    if (task.getLifecycle().isAwaitingCheckpoint()) {
      task.resume();
    }
    if (commitListener != null) {
      commitListener.accept(name);
      commitListener = null;
    }
  }

  private boolean isLeaving(Incarnation writer) {
    Member member = worker.control().findLiveMember(writer);
    return member == null || member.status() != Member.Status.ACTIVE;
  }

  /**
   * Processing a block counts even if it changes no state: a replay of it needs the version and the
   * skipped calls from the log, which a later log index would drop.
   */
  private boolean hasAdvanced(TaskSnapshot snapshot) {
    return snapshot.nextBlockNumber() != committedBlockNumber
        || snapshot.getFirstUnprocessedBlockNumber() != committedFirstUnprocessedNumber;
  }

  /** Deletes the task's own objects. {@link BundleCollector} deletes the shared ones. */
  private void collectGarbage(String name, Manifest manifest, int epoch) {
    Set<String> objects = RunFile.listUnbundledNames(manifest.runs());
    worker
        .checkpointStore()
        .deleteObjects(owned.replaceCheckpoint(name, objects), owned.startDeletion());
    if (owned.tryStartCollection(epoch)) {
      worker
          .checkpointStore()
          .deleteEarlierEpochs(task.getId(), epoch, objects, owned.startDeletion());
    }
  }
}
