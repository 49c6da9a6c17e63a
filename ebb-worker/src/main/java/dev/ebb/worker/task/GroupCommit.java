package dev.ebb.worker.task;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.log.LogPart;
import dev.ebb.log.LogWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/** Appends the new inputs of all of a worker's tasks to its log, as one entry. */
public final class GroupCommit implements AutoCloseable {
  /** Admission stops at this backlog, so an entry stays well within a network message. */
  private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;

  /** Retries queue behind a log that has stopped, and no limit in bytes counts them. */
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private record Entry(long index, long appendNanos, List<Runnable> callbacks) {}

  private final EventLoop loop;
  private final LogWriter log;
  private final Set<Task> changedTasks = new LinkedHashSet<>();
  private final ArrayDeque<Entry> outstandingEntries = new ArrayDeque<>();
  private List<Runnable> callbacks = new ArrayList<>();
  private long admittedBytes;

  public GroupCommit(EventLoop loop, Network network, MetadataClient metadata, Incarnation self) {
    this.loop = loop;
    log = new LogWriter(loop, network, metadata, self, this::onDurable);
  }

  /** Returns the index of the entry that will hold the next admitted input. */
  public long getNextIndex() {
    return log.getNextIndex();
  }

  /** Runs {@code callback} after the next commit, once all inputs admitted so far are durable. */
  public void whenDurable(Runnable callback) {
    callbacks.add(callback);
  }

  /** Commits at once, and passes the log's end to {@code callback} when all of it is durable. */
  public void commitNow(LongConsumer callback) {
    commit();
    long endIndex = getNextIndex();
    whenDurable(() -> callback.accept(endIndex));
    commit(); // Appends nothing, and attaches the callback to the last entry.
  }

  public void commit() {
    var parts = new ArrayList<LogPart>();
    var entryCallbacks = new ArrayList<Runnable>();
    long nowMs = loop.getWallTimeMs();
    for (Task task : changedTasks) {
      List<Block> blocks = task.takeUnloggedBlocks(nowMs);
      blocks.forEach(
          block -> parts.add(new LogPart(Block.getLogTag(task.getId()), block.encode())));
      long endNumber = task.getNextBlockNumber();
      entryCallbacks.add(() -> task.onDurable(endNumber));
    }
    entryCallbacks.addAll(callbacks);
    callbacks = new ArrayList<>();
    changedTasks.clear();
    admittedBytes = 0;
    if (!parts.isEmpty()) {
      outstandingEntries.add(new Entry(log.append(parts), loop.getNanoTime(), entryCallbacks));
    } else if (!outstandingEntries.isEmpty()) {
      outstandingEntries.getLast().callbacks.addAll(entryCallbacks);
    } else {
      entryCallbacks.forEach(Runnable::run);
    }
  }

  /** Appends an empty entry, and runs {@code callback} once it is durable. */
  public void probeLog(Runnable callback) {
    commit(); // Admitted inputs rely on getNextIndex().
    outstandingEntries.add(
        new Entry(log.append(List.of()), loop.getNanoTime(), new ArrayList<>(List.of(callback))));
  }

  /** Returns whether the log has stopped, as on a full disk, so that callers must queue nothing. */
  public boolean isStalled() {
    Entry oldest = outstandingEntries.peekFirst();
    return oldest != null && loop.getNanoTime() - oldest.appendNanos > STALL_TIMEOUT_NANOS;
  }

  public void onMembersChanged() {
    log.onMembersChanged();
  }

  @Override
  public void close() {
    log.close();
  }

  boolean hasCapacity() {
    return admittedBytes + log.getUnacknowledgedBytes() < MAX_UNCOMMITTED_BYTES && !isStalled();
  }

  /** Includes {@code task} in the next commit, even if it closes first: callbacks rely on that. */
  void onAdmitted(Task task, int sizeBytes) {
    changedTasks.add(task);
    admittedBytes += sizeBytes;
  }

  private void onDurable(long endIndex) {
    while (!outstandingEntries.isEmpty() && outstandingEntries.getFirst().index < endIndex) {
      outstandingEntries.removeFirst().callbacks.forEach(Runnable::run);
    }
  }
}
