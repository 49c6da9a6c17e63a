package dev.ebb.worker.standby;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.commit.GroupCommit;
import dev.ebb.worker.context.WorkerResources;
import dev.ebb.worker.ownership.Cut;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cuts that an owner has made and not confirmed. Only their sender may confirm them, once its
 * own log holds their blocks: a later owner reuses the numbers of blocks that were lost.
 */
final class PendingCuts {
  /** By then most of a snapshot's slices are acknowledged, and need not be sent. */
  private static final long SETTLING_NANOS = Duration.ofMillis(250).toNanos();

  /** A task that is behind logs its blocks late, so an older cut gets a commit of its own. */
  private static final long MAX_LOG_WAIT_NANOS = Duration.ofMillis(600).toNanos();

  /** A cut of the change feed, and the task at that moment. */
  record Entry(long number, Cut cut, long timeNanos) {}

  private final Task task;
  private final EventLoop loop;
  private final GroupCommit groupCommit;
  private final Runnable onDurable;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long durableNumber;
  private long promptNumber;
  private boolean isCommitting;

  /** {@code onDurable} runs after each commit that this has asked for. */
  PendingCuts(Task task, WorkerResources resources, Runnable onDurable) {
    this.task = task;
    this.onDurable = onDurable;
    loop = resources.loop();
    groupCommit = resources.groupCommit();
  }

  /** Keeps only the oldest and the newest cut, since a confirmation covers all earlier ones. */
  void addCut(long number, Cut cut) {
    if (entries.size() > 1) {
      entries.removeLast();
    }
    entries.add(new Entry(number, cut, loop.getNanoTime()));
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns how long the oldest cut has waited, or 0. */
  long getAgeNanos() {
    return entries.isEmpty() ? 0 : loop.getNanoTime() - entries.getFirst().timeNanos;
  }

  /** Lets the cuts up to {@code number} be confirmed as soon as they are durable. */
  void skipSettling(long number) {
    promptNumber = Math.max(promptNumber, number);
  }

  /** Logs the blocks of all cuts now, unless the log has them or has stopped. */
  void commitBlocks() {
    if (isCommitting
        || entries.isEmpty()
        || isDurable(entries.getLast())
        || groupCommit.isStalled()) {
      return;
    }
    isCommitting = true;
    long number = entries.getLast().number;
    groupCommit.commitTasks(
        List.of(task.getLog()),
        () -> {
          isCommitting = false;
          markDurable(number);
          onDurable.run();
        });
  }

  void commitOverdueBlocks() {
    if (getAgeNanos() > MAX_LOG_WAIT_NANOS && !isDurable(entries.getFirst())) {
      commitBlocks();
    }
  }

  void markDurable(long number) {
    durableNumber = Math.max(durableNumber, number);
  }

  /** Returns whether the oldest cut could be confirmed, were its chunks sent. */
  boolean isFirstDue() {
    Entry first = entries.peekFirst();
    return first != null
        && isDurable(first)
        && (first.number <= promptNumber || getAgeNanos() >= SETTLING_NANOS);
  }

  /** Removes the cuts that are due, up to {@code lastSentNumber}, and returns the last or null. */
  @Nullable Entry takeConfirmable(long lastSentNumber) {
    Entry last = null;
    while (isFirstDue() && entries.getFirst().number <= lastSentNumber) {
      last = entries.removeFirst();
    }
    return last;
  }

  private boolean isDurable(Entry entry) {
    return entry.number <= durableNumber
        || entry.cut.snapshot().nextBlockNumber() <= task.getLog().getReleasedEndBlockNumber();
  }
}
