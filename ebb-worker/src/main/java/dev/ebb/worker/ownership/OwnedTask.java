package dev.ebb.worker.ownership;

import dev.ebb.state.RunFile;
import dev.ebb.worker.task.Task;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A task on its owner, with the owner's copy of the ownership record. */
public final class OwnedTask {
  private final Task task;
  private final ArrayDeque<Runnable> lockWaiters = new ArrayDeque<>();

  /** The objects of this task that this worker has uploaded or committed, and not deleted. */
  private final Set<String> knownObjects = new TreeSet<>();

  private int epoch;
  private @Nullable String checkpoint;
  private boolean isLocked;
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

  /** Takes note of uploaded runs, so that they are deleted once a checkpoint omits them. */
  public void addUploadedRuns(List<RunFile> runs) {
    knownObjects.addAll(RunFile.listUnbundledNames(runs));
  }

  /** Runs {@code action} once no checkpoint or migration is in progress. It must unlock. */
  public void lock(Runnable action) {
    if (isLocked) {
      lockWaiters.add(action);
    } else {
      isLocked = true;
      action.run();
    }
  }

  public void unlock() {
    Runnable next = lockWaiters.poll();
    isLocked = next != null;
    if (next != null) {
      next.run();
    }
  }

  boolean isLocked() {
    return isLocked;
  }

  /** Records a committed checkpoint, and returns the known objects that it does not refer to. */
  List<String> replaceCheckpoint(String name, Set<String> objects) {
    checkpoint = name;
    List<String> dropped =
        knownObjects.stream().filter(object -> !objects.contains(object)).toList();
    knownObjects.clear();
    knownObjects.addAll(objects);
    return dropped;
  }

  void close() {
    isClosed = true;
    task.close();
  }
}
