package dev.ebb.worker.commit;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Blocks that are sealed together, and logged in one entry once they have been processed. */
final class Round {
  private final Map<LoggedTask, Long> endBlockNumbers = new LinkedHashMap<>();

  /** A superset of the tasks with unprocessed blocks, so that no check passes the finished ones. */
  private final Set<LoggedTask> unfinishedTasks = new LinkedHashSet<>();

  private final List<Runnable> callbacks = new ArrayList<>();
  private long sizeBytes;
  private long logDeadlineNanos = Long.MAX_VALUE;
  private boolean mustLogAll;

  /** Includes the blocks that {@code task} has so far, which have grown by {@code addedBytes}. */
  void addTask(LoggedTask task, int addedBytes) {
    endBlockNumbers.put(task, task.getNextBlockNumber());
    unfinishedTasks.add(task);
    sizeBytes += addedBytes;
  }

  /** Adds what runs once the slices are durable, which are logged by {@code deadlineNanos}. */
  void addCallback(long deadlineNanos, Runnable callback) {
    callbacks.add(callback);
    logDeadlineNanos = Math.min(logDeadlineNanos, deadlineNanos);
  }

  /** Has the entry include every sealed block of the worker, processed or not. */
  void requireAllBlocks() {
    mustLogAll = true;
  }

  void mergeRound(Round later) {
    endBlockNumbers.putAll(later.endBlockNumbers);
    unfinishedTasks.addAll(later.unfinishedTasks);
    callbacks.addAll(later.callbacks);
    sizeBytes += later.sizeBytes;
    logDeadlineNanos = Math.min(logDeadlineNanos, later.logDeadlineNanos);
    mustLogAll |= later.mustLogAll;
  }

  /** Returns a round of the blocks that have not been processed yet. */
  Round copyUnfinishedPart() {
    var part = new Round();
    unfinishedTasks.removeIf(this::isFinished);
    part.unfinishedTasks.addAll(unfinishedTasks);
    unfinishedTasks.forEach(task -> part.endBlockNumbers.put(task, endBlockNumbers.get(task)));
    return part;
  }

  Set<LoggedTask> getTasks() {
    return endBlockNumbers.keySet();
  }

  List<Runnable> getCallbacks() {
    return callbacks;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  long getLogDeadlineNanos() {
    return logDeadlineNanos;
  }

  boolean hasUnloggedSlices() {
    return endBlockNumbers.entrySet().stream()
        .anyMatch(entry -> entry.getKey().hasUnloggedSliceBefore(entry.getValue()));
  }

  boolean mustLogAll() {
    return mustLogAll;
  }

  /** Returns whether a task that meets {@code condition} has an unprocessed block of this round. */
  boolean hasUnfinishedTask(Predicate<LoggedTask> condition) {
    for (Iterator<LoggedTask> tasks = unfinishedTasks.iterator(); tasks.hasNext(); ) {
      LoggedTask task = tasks.next();
      if (isFinished(task)) {
        tasks.remove();
      } else if (condition.test(task)) {
        return true;
      }
    }
    return false;
  }

  private boolean isFinished(LoggedTask task) {
    return !task.hasUnprocessedBlockBefore(Objects.requireNonNull(endBlockNumbers.get(task)));
  }
}
