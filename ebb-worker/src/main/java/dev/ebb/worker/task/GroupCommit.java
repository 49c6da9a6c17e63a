package dev.ebb.worker.task;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.log.LogPart;
import dev.ebb.log.writer.LogWriter;
import dev.ebb.worker.format.LogParts;
import dev.ebb.worker.format.LogRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Appends the new inputs of all of a worker's tasks to its log, as one entry per round. A round
 * seals the tasks' open blocks, lets them run, and then logs the blocks together with the checksums
 * of their outputs. One commit thus makes the inputs durable and the outputs verifiable.
 */
public final class GroupCommit implements AutoCloseable {
  /** Admission stops at this backlog, so an entry stays well within a network message. */
  private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;

  /** Deferred blocks do not count as backlog, or a blocked task would stop all admission. */
  private static final long MAX_DEFERRED_BYTES = 8 << 20;

  /** Retries queue behind a log that has stopped, and no limit in bytes counts them. */
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private record Entry(long index, long appendNanos, List<Runnable> callbacks) {}

  private final EventLoop loop;
  private final LogWriter log;
  private final Supplier<Duration> flushInterval;
  private final LogParts logParts;
  private final Runnable onEntriesDurable;
  private final Set<Task> tasksToSeal = new LinkedHashSet<>();
  private final Set<Task> tasksToLog = new LinkedHashSet<>();
  private final ArrayDeque<Entry> outstandingEntries = new ArrayDeque<>();
  private final List<Runnable> nextRoundCallbacks = new ArrayList<>();
  private List<Runnable> roundCallbacks = new ArrayList<>();
  private long nextRoundBytes;
  private long roundBytes;
  private boolean isRoundOpen;
  private boolean mustLogAllInNextRound;
  private boolean mustLogAll;
  private long storeDeadlineNanos;
  private Cancellable storeTimer = () -> {};

  /** {@code onEntriesDurable} runs after the tasks have released what those entries cover. */
  public GroupCommit(
      EventLoop loop,
      Network network,
      MetadataClient metadata,
      Incarnation self,
      UnaryOperator<Bytes> compressor,
      Supplier<Duration> flushInterval,
      Runnable onEntriesDurable) {
    this.loop = loop;
    this.flushInterval = flushInterval;
    logParts = new LogParts(compressor);
    this.onEntriesDurable = onEntriesDurable;
    log = new LogWriter(loop, network, metadata, self, this::onDurable);
  }

  /** Returns the index of the first entry that may hold the next admitted input. */
  public long getNextIndex() {
    return log.getNextIndex();
  }

  /** See {@link LogWriter#getSlowestReplica}. */
  public NodeId getSlowestReplica() {
    return log.getSlowestReplica();
  }

  /** Runs {@code callback} after the next round, once all inputs admitted so far are durable. */
  public void whenDurable(Runnable callback) {
    mustLogAllInNextRound = true;
    whenSlicesDurable(callback);
  }

  /** Like {@link #whenDurable}, but producers' batches may still wait to be processed first. */
  public void whenSlicesDurable(Runnable callback) {
    nextRoundCallbacks.add(callback);
  }

  /** Seals what the tasks have admitted, which makes them runnable. */
  public void startRound() {
    if (isRoundOpen) {
      commit(); // A saturated worker never runs out of work.
    }
    sealBlocks();
    openRound(flushInterval.get());
  }

  /** Starts a round of only the tasks of {@code chains}, unless the last one is still open. */
  public void startPartialRound(Set<Integer> chains) {
    if (isRoundOpen) {
      return;
    }
    for (Task task : List.copyOf(tasksToSeal)) {
      if (chains.contains(task.getId().chain())) {
        tasksToLog.add(task);
        task.sealBlock();
      }
    }
    openRound(flushInterval.get().dividedBy(2));
  }

  /**
   * Logs the round's blocks, unless that has happened already. A block that waits for state gets a
   * third of the interval, since its outputs would otherwise lose a whole one.
   */
  public void finishRound() {
    if (!isRoundOpen) {
      return;
    }
    storeTimer.cancel();
    long remainingNanos = storeDeadlineNanos - loop.getNanoTime();
    if (remainingNanos > 0 && tasksToLog.stream().anyMatch(Task::isWaitingForStore)) {
      storeTimer = loop.schedule(Duration.ofNanos(remainingNanos), this::finishRound);
    } else {
      commit();
    }
  }

  /** Commits at once, and passes the log's end to {@code callback} when all of it is durable. */
  public void commitNow(LongConsumer callback) {
    mustLogAll = true;
    sealBlocks();
    commit();
    long endIndex = getNextIndex();
    roundCallbacks.add(() -> callback.accept(endIndex));
    commit(); // Attaches the callback to the last entry.
  }

  /** Appends an empty entry, and runs {@code callback} once it is durable. */
  public void probeLog(Runnable callback) {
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
    storeTimer.cancel();
    log.close();
  }

  boolean hasCapacity() {
    return nextRoundBytes + roundBytes + log.getUnacknowledgedBytes() < MAX_UNCOMMITTED_BYTES
        && !isStalled();
  }

  /** Includes {@code task} in the next round, even if it closes first: callbacks rely on that. */
  void onAdmitted(Task task, int sizeBytes) {
    tasksToSeal.add(task);
    nextRoundBytes += sizeBytes;
  }

  /** Includes {@code task} in the next commit, as it has checksums to log. */
  void onProcessed(Task task) {
    tasksToLog.add(task);
  }

  private void openRound(Duration interval) {
    isRoundOpen = true;
    storeDeadlineNanos = loop.getNanoTime() + interval.toNanos() / 3;
  }

  private void sealBlocks() {
    List<Task> tasks = List.copyOf(tasksToSeal);
    tasksToSeal.clear();
    tasksToLog.addAll(tasks);
    roundCallbacks.addAll(nextRoundCallbacks);
    nextRoundCallbacks.clear();
    mustLogAll |= mustLogAllInNextRound;
    mustLogAllInNextRound = false;
    roundBytes += nextRoundBytes;
    nextRoundBytes = 0;
    tasks.forEach(Task::sealBlock);
  }

  private void commit() {

    var callbacks = new ArrayList<Runnable>();
    long deferrableBytes = mustLogAll ? 0 : MAX_DEFERRED_BYTES;
    for (Task task : tasksToLog) {
      LogRecord record = task.takeLogRecord(deferrableBytes);
      deferrableBytes -= task.getUnloggedBytes();
      if (!record.isEmpty()) {
        logParts.addRecord(task.getId(), record);
      }
      if (!record.checksums().isEmpty()) {
        long endBlockNumber = record.checksums().getLast().blockNumber() + 1;
        callbacks.add(() -> task.releaseOutputs(endBlockNumber));
      }
    }
    callbacks.addAll(roundCallbacks);
    roundCallbacks = new ArrayList<>();
    tasksToLog.removeIf(task -> !task.hasUnloggedBlocks());
    mustLogAll = false;
    roundBytes = 0;
    isRoundOpen = false;
    storeTimer.cancel();
    List<LogPart> parts = logParts.takeParts();
    if (!parts.isEmpty()) {
      outstandingEntries.add(new Entry(log.append(parts), loop.getNanoTime(), callbacks));
    } else if (!outstandingEntries.isEmpty()) {
      outstandingEntries.getLast().callbacks.addAll(callbacks);
    } else {
      callbacks.forEach(Runnable::run);
    }
  }

  private void onDurable(long endIndex) {
    while (!outstandingEntries.isEmpty() && outstandingEntries.getFirst().index < endIndex) {
      outstandingEntries.removeFirst().callbacks.forEach(Runnable::run);
    }
    onEntriesDurable.run();
  }
}
