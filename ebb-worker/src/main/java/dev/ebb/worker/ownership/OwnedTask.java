package dev.ebb.worker.ownership;

import dev.ebb.cluster.Incarnation;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.task.Task;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A task on its owner, with the owner's copy of the ownership record. */
public final class OwnedTask {
  /** Follows the task's checkpoints, of which one at a time is pending. */
  public interface CheckpointObserver {
    /** Runs directly after the store's capture. */
    void onCaptured(TaskSnapshot snapshot);

    /** Runs before the commit is submitted. It may be rejected. */
    void onUploaded(Checkpoint checkpoint);

    void onCommitted();

    /** Returns whether a failover would start from a recent cut instead of the checkpoint. */
    boolean isStandbyCurrent();
  }

  private final Task task;
  private final ArrayDeque<Runnable> lockWaiters = new ArrayDeque<>();

  /** The objects of this task that this worker has uploaded or committed, and not deleted. */
  private final Set<String> knownObjects = new TreeSet<>();

  private int epoch;

  /** The earlier epochs have left no object beside the {@link #knownObjects}, up to this one. */
  private int collectedEpoch;

  private int deletionCount;
  private List<Incarnation> handoverWriters = List.of();
  private @Nullable String checkpoint;
  private @Nullable Checkpoint pendingCheckpoint;
  private @Nullable CheckpointObserver observer;
  private Runnable closingAction = () -> {};
  private boolean isLocked;
  private boolean isInBackup;
  private boolean isClosed;

  public OwnedTask(Task task, int epoch, @Nullable String checkpoint) {
    this.task = task;
    this.epoch = epoch;
    this.checkpoint = checkpoint;
  }

  public Task getTask() {
    return task;
  }

  public int getEpoch() {
    return epoch;
  }

  public @Nullable String getCheckpoint() {
    return checkpoint;
  }

  public boolean isClosed() {
    return isClosed;
  }

  public void advanceEpoch() {
    epoch++;
    task.getStore().setEpoch(epoch);
  }

  /** Returns the checkpoint that is uploaded, and whose commit has no outcome yet. */
  public Optional<Checkpoint> findPendingCheckpoint() {
    return Optional.ofNullable(pendingCheckpoint);
  }

  public void setCheckpointObserver(@Nullable CheckpointObserver observer) {
    this.observer = observer;
  }

  /** Sets what runs before the task closes, while its store is still open. */
  public void setClosingAction(Runnable action) {
    closingAction = action;
  }

  /** Returns whether a backup has locked the task, or awaits the commit of its capture. */
  public boolean isInBackup() {
    return isInBackup;
  }

  /** Returns whether objects that the checkpoint omits may be left if this worker ends now. */
  public boolean mayHaveGarbage() {
    return collectedEpoch < epoch || deletionCount > 0 || isLocked || pendingCheckpoint != null;
  }

  /**
   * Notes that the task has arrived in a migration.
   *
   * @param writers those of the log ranges after its checkpoint
   * @param storedObjects see {@link Promotion#storedObjects}
   */
  void recordHandover(List<Incarnation> writers, @Nullable Set<String> storedObjects) {
    handoverWriters = writers;
    if (storedObjects != null) {
      knownObjects.addAll(storedObjects);
      collectedEpoch = epoch;
    }
  }

  /** Returns the writers of the task's log ranges at its arrival, or none after a recovery. */
  List<Incarnation> getHandoverWriters() {
    return handoverWriters;
  }

  /**
   * Returns whether the objects of the epochs before {@code newEpoch} are still to be collected.
   */
  boolean tryStartCollection(int newEpoch) {
    boolean isDue = collectedEpoch < newEpoch;
    collectedEpoch = Math.max(collectedEpoch, newEpoch);
    return isDue;
  }

  /** Counts a deletion of objects until the returned action runs. */
  Runnable startDeletion() {
    deletionCount++;
    return () -> deletionCount--;
  }

  void setInBackup(boolean isInBackup) {
    this.isInBackup = isInBackup;
  }

  boolean hasCurrentStandby() {
    return observer != null && observer.isStandbyCurrent();
  }

  void recordCapture(TaskSnapshot snapshot) {
    notifyObserver(current -> current.onCaptured(snapshot));
  }

  void recordUpload(Checkpoint uploaded) {
    pendingCheckpoint = uploaded;
    notifyObserver(current -> current.onUploaded(uploaded));
  }

  void recordRejection() {
    pendingCheckpoint = null;
  }

  /** Runs {@code action} once no checkpoint or backup is in progress. It must unlock. */
  void lock(Runnable action) {
    if (isLocked) {
      lockWaiters.add(action);
    } else {
      isLocked = true;
      action.run();
    }
  }

  void unlock() {
    Runnable next = lockWaiters.poll();
    isLocked = next != null;
    if (next != null) {
      next.run();
    }
  }

  /** Returns whether a backup waits for the task's checkpoint, or has captured it. */
  boolean isAwaitedByBackup() {
    return isInBackup || !lockWaiters.isEmpty();
  }

  boolean isLocked() {
    return isLocked;
  }

  /** Records a committed checkpoint, and returns the known objects that it does not refer to. */
  List<String> replaceCheckpoint(String name, Set<String> objects) {
    checkpoint = name;
    pendingCheckpoint = null;
    notifyObserver(CheckpointObserver::onCommitted);
    List<String> dropped =
        knownObjects.stream().filter(object -> !objects.contains(object)).toList();
    knownObjects.clear();
    knownObjects.addAll(objects);
    return dropped;
  }

  void close() {
    closingAction.run();
    isClosed = true;
    task.close();
  }

  private void notifyObserver(Consumer<CheckpointObserver> notification) {
    if (observer != null && !isClosed) {
      notification.accept(observer);
    }
  }
}
