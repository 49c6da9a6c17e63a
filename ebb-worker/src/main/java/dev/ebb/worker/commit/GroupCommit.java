package dev.ebb.worker.commit;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.MetadataClient;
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
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Appends the new inputs of all of a worker's tasks to its log, as one entry per round. A round
 * seals the tasks' open blocks, lets them run, and then logs the blocks together with the checksums
 * of their outputs. One commit thus makes the inputs durable and the outputs verifiable.
 *
 * <p>Producers' batches and other tasks' slices arrive in separate waves, and have separate rounds,
 * so that neither waits for the other. journal/decisions/waves.md has the measurements.
 */
public final class GroupCommit implements AutoCloseable {
  /** Admission stops at this backlog, so an entry stays well within a network message. */
  private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;

  /** Deferred blocks do not count as backlog, or a blocked task would stop all admission. */
  private static final long MAX_DEFERRED_BYTES = 8 << 20;

  /** A commit continues in another entry, since only the inboxes bound its deferred slices. */
  private static final long FULL_ENTRY_BYTES = 8 << 20;

  /** Retries queue behind a log that has stopped, and no limit in bytes counts them. */
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** The upstream of producers' batches. That of a slice is its source chain. */
  private static final int PRODUCERS = -1;

  private record Entry(long index, long appendNanos, List<Runnable> callbacks) {}

  private final EventLoop loop;
  private final LogWriter log;
  private final LogParts logParts;
  private final Runnable onEntriesDurable;
  private final RoundQueue batchRounds;
  private final RoundQueue sliceRounds;
  private final RoundTrigger lateBlockTrigger;
  private final DeferredRounds deferredRounds;
  private final Set<LoggedTask> tasksToLog = new LinkedHashSet<>();
  private final ArrayDeque<Entry> outstandingEntries = new ArrayDeque<>();
  private long unloggedBytes;

  /** {@code onEntriesDurable} runs after the tasks have released what those entries cover. */
  public GroupCommit(
      EventLoop loop,
      Network network,
      MetadataClient metadata,
      Incarnation self,
      UnaryOperator<Bytes> compressor,
      Supplier<Duration> flushInterval,
      BooleanSupplier isSaturated,
      IntPredicate isPromptTarget,
      Runnable onEntriesDurable) {
    this.loop = loop;
    batchRounds =
        new RoundQueue(
            loop, flushInterval, () -> false, _ -> false, LoggedTask::sealBlock, this::commit);
    sliceRounds =
        new RoundQueue(
            loop,
            flushInterval,
            isSaturated,
            isPromptTarget,
            LoggedTask::sealBlockWithPriority,
            this::commit);
    lateBlockTrigger = new RoundTrigger(loop, flushInterval, () -> commit(new Round()));
    deferredRounds = new DeferredRounds(loop, () -> commitNow(_ -> {}));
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

  /** Runs {@code callback} after the next round of producers' batches, once that is durable. */
  public void whenBatchesDurable(Runnable callback) {
    batchRounds.getNextRound().requireAllBlocks();
    batchRounds.getNextRound().addCallback(loop.getNanoTime(), callback);
  }

  /**
   * Like {@link #whenBatchesDurable}, for slices. Producers' batches may still wait to be processed
   * first, and so may slices for up to {@code maxDeferral}.
   */
  public void whenSlicesDurable(Duration maxDeferral, Runnable callback) {
    sliceRounds.getNextRound().addCallback(loop.getNanoTime() + maxDeferral.toNanos(), callback);
  }

  /** Reports batches that belong to a wave of requests, and must not wait for a tick. */
  public void onUrgentRequest(Object connection) {
    batchRounds.getTrigger(PRODUCERS).onInput(connection);
  }

  /** Reports slices that belong to a wave from {@code sourceChain}, and their records' age. */
  public void onUrgentSlices(int sourceChain, NodeId sender, Duration age) {
    sliceRounds.getTrigger(sourceChain).onInput(sender, age.toNanos());
  }

  /** Commits the slices admitted so far as soon as they have been processed. */
  public void startHandoffRound() {
    sliceRounds.startRound();
  }

  public void onTick() {
    batchRounds.onTick();
    sliceRounds.onTick();
  }

  /** Logs the rounds whose blocks have been processed, and returns whether there were any. */
  public boolean commitFinishedRounds() {
    boolean hasCommittedSlices = sliceRounds.commitFinishedRounds();
    return batchRounds.commitFinishedRounds() || hasCommittedSlices;
  }

  /** Commits at once, and passes the log's end to {@code callback} when all of it is durable. */
  public void commitNow(LongConsumer callback) {
    var round = new Round();
    round.requireAllBlocks();
    batchRounds.drainInto(round);
    sliceRounds.drainInto(round);
    commit(round);
    long endIndex = getNextIndex();
    whenEntriesDurable(List.of(() -> callback.accept(endIndex)));
  }

  /** Appends an empty entry, and runs {@code callback} once it is durable. */
  public void probeLog(Runnable callback) {
    commitTasks(List.of(), callback);
  }

  /**
   * Like {@link #probeLog}, with all inputs of {@code tasks} in the entry. No round starts early.
   */
  public void commitTasks(List<? extends LoggedTask> tasks, Runnable callback) {
    var callbacks = new ArrayList<Runnable>();
    for (LoggedTask task : tasks) {
      task.sealBlock();
      addRecord(
          task,
          task.takeLogRecord(/* maxDeferredBytes= */ 0, /* canDeferSlices= */ false),
          callbacks);
    }
    callbacks.add(callback);
    appendEntry(logParts.takeParts(), callbacks);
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
    batchRounds.close();
    sliceRounds.close();
    lateBlockTrigger.close();
    deferredRounds.close();
    log.close();
  }

  public boolean hasCapacity() {
    return unloggedBytes + log.getUnacknowledgedBytes() < MAX_UNCOMMITTED_BYTES && !isStalled();
  }

  /** Commits the producers' batches admitted so far as soon as they have been processed. */
  public void startBatchRound() {
    batchRounds.startRound();
  }

  /** Includes {@code task} in the next round, even if it closes first: callbacks rely on that. */
  public void onBatchAdmitted(LoggedTask task, int sizeBytes) {
    batchRounds.getNextRound().addTask(task, sizeBytes);
    unloggedBytes += sizeBytes;
  }

  /** Like {@link #onBatchAdmitted}. */
  public void onSlicesAdmitted(LoggedTask task, int sizeBytes) {
    sliceRounds.getNextRound().addTask(task, sizeBytes);
    unloggedBytes += sizeBytes;
  }

  /** Includes an empty block in the next round that the inputs of its task would cause anyway. */
  public void onEmptyBlockOpened(LoggedTask task, boolean isSource) {
    (isSource ? batchRounds : sliceRounds).getNextRound().addTask(task, 0);
  }

  /**
   * Reports that {@code task} has checksums to log. If it has missed its round, it gets another.
   */
  public void onProcessed(LoggedTask task) {
    tasksToLog.add(task);
    if (!batchRounds.hasRoundWith(task) && !sliceRounds.hasRoundWith(task)) {
      lateBlockTrigger.onInput(this);
    }
  }

  private void commit(Round round) {
    tasksToLog.addAll(round.getTasks());
    unloggedBytes -= round.getSizeBytes();
    var callbacks = new ArrayList<Runnable>();
    long deferrableBytes = round.mustLogAll() ? 0 : MAX_DEFERRED_BYTES;
    deferredRounds.addRound(round);
    boolean canDeferSlices = !round.mustLogAll() && deferredRounds.canDeferSlices();
    var tasks = new ArrayList<>(tasksToLog);
    tasks.removeIf(task -> !isLoggedWith(task, round));
    for (LoggedTask task : tasks) {
      LogRecord record = task.takeLogRecord(deferrableBytes, canDeferSlices);
      deferrableBytes -= task.getDeferredBatchBytes();
      addRecord(task, record, callbacks);
    }
    callbacks.addAll(deferredRounds.takeReadyCallbacks());
    List<LogPart> parts = logParts.takeParts();
    if (parts.isEmpty()) {
      whenEntriesDurable(callbacks);
    } else {
      appendEntry(parts, callbacks);
    }
  }

  /** Adds {@code record} to the next entry, and what must follow that to {@code callbacks}. */
  private void addRecord(LoggedTask task, LogRecord record, List<Runnable> callbacks) {
    if (!record.isEmpty()) {
      logParts.addRecord(task.getId(), record);
    }
    if (logParts.getSizeBytes() >= FULL_ENTRY_BYTES) {
      appendEntry(logParts.takeParts(), List.of());
    }
    if (!record.checksums().isEmpty()) {
      long endBlockNumber = record.checksums().getLast().blockNumber() + 1;
      callbacks.add(() -> task.releaseOutputs(endBlockNumber));
    }
    if (!task.hasUnloggedBlocks()) {
      tasksToLog.remove(task);
    }
  }

  private void appendEntry(List<LogPart> parts, List<Runnable> callbacks) {
    outstandingEntries.add(
        new Entry(log.append(parts), loop.getNanoTime(), new ArrayList<>(callbacks)));
  }

  /** Part of another round would be released early, and make its targets commit twice. */
  private boolean isLoggedWith(LoggedTask task, Round round) {
    return round.mustLogAll()
        || round.getTasks().contains(task)
        || !(batchRounds.hasStartedRoundWith(task) || sliceRounds.hasStartedRoundWith(task));
  }

  private void whenEntriesDurable(List<Runnable> callbacks) {
    if (!outstandingEntries.isEmpty()) {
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
