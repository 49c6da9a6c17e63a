package dev.ebb.worker.task;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.metadata.Waiver;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.deploy.Topology;
import dev.ebb.worker.keyed.TaskState;
import dev.ebb.worker.operator.ChainExecutor;
import dev.ebb.worker.operator.CombineBuffer;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard of one chain on its owner: a deterministic state machine over its blocks. Inputs are
 * admitted by sequence number, processed, and logged by the {@link GroupCommit}. What they cause
 * leaves once they are durable, because a replay would then cause the same, or notice.
 */
public final class Task {
  private static final Logger LOGGER = LoggerFactory.getLogger(Task.class);

  private enum Phase {
    /** Receives blocks from the logs of earlier owners. */
    REPLAYING,
    /** Has all those blocks, and is still processing them. */
    CATCHING_UP,
    /** Has caught up under a {@link Waiver}. No other replay could arrive at the same state. */
    AWAITING_CHECKPOINT,
    RUNNING,
    /** Neither admits nor processes, while a migration is decided. */
    FROZEN,
    /** Has failed in a way that a restart would repeat. */
    STOPPED,
    CLOSED
  }

  /** Why the task has stopped, and how it goes on if an operator grants {@code requiredWaiver}. */
  private record Stop(String reason, Waiver requiredWaiver, Phase phase, Runnable continuation) {}

  private final TaskId id;
  private final TaskServices services;
  private final TaskState state;
  private final InputPositions positions;
  private final ReplayVerifier verifier = new ReplayVerifier();
  private final Inbox inbox;
  private final Outbox outbox;
  private final TaskOutputs outputs;
  private final Ingress ingress;
  private final BlockRunner runner;
  private int coreIndex;
  private ChainExecutor executor;
  private Phase phase = Phase.REPLAYING;
  private Waiver waiver = Waiver.NONE;
  private @Nullable Stop stop;
  private @Nullable Block sampleBlock;
  private @Nullable Runnable onReplayStarved;
  private long admittedBytes;
  private long executionNanos;
  private long reportedExecutionNanos;

  /** Creates a task that expects the rest of its log through {@link #replay}. */
  public Task(TaskId id, TaskServices services, TaskStore store, TaskSnapshot snapshot) {
    this.id = id;
    this.services = services;
    state = new TaskState(store, snapshot.tableNames());
    positions = new InputPositions(snapshot);
    inbox = new Inbox(snapshot);
    outbox = new Outbox(id, services, snapshot, this::advance);
    outputs = new TaskOutputs(services, state, outbox, snapshot);
    ingress = new Ingress(this, services, positions, inbox, outbox);
    bindToCore(services.scheduler().getCores().assignCore(), snapshot.combineBuffers());
    runner =
        new BlockRunner(id, services, state, inbox, executor, this::advance, this::verifyBlock);
  }

  public TaskId getId() {
    return id;
  }

  public TaskStore getStore() {
    return state.getStore();
  }

  public long getTotalExecutionNanos() {
    return executionNanos;
  }

  /** Returns the size of the queued inputs and slices, all of which a snapshot holds. */
  public long getQueuedBytes() {
    return inbox.getSizeBytes() + outbox.getSizeBytes();
  }

  public boolean isRunning() {
    return phase == Phase.RUNNING;
  }

  public boolean isStopped() {
    return phase == Phase.STOPPED;
  }

  public boolean isAwaitingCheckpoint() {
    return phase == Phase.AWAITING_CHECKPOINT;
  }

  /**
   * Returns whether the task is as current as any earlier owner was, so that clients may use it.
   */
  public boolean isServing() {
    return phase == Phase.RUNNING || phase == Phase.FROZEN;
  }

  public OutputPartition getOutputPartition(String topic) {
    return outputs.getPartition(topic);
  }

  /** Returns null if the task has neither written nor served {@code topic}. */
  public @Nullable OutputPartition findOutputPartition(String topic) {
    return outputs.findPartition(topic);
  }

  public List<String> getTableNames() {
    return state.getTableNames();
  }

  /** Offers a producer's batch to a task that {@link #isServing}. */
  public void offerBatch(ProducerBatch batch, Consumer<ProduceResult> callback) {
    ingress.offer(batch, callback);
  }

  /**
   * Offers a slice. Returns true if the log will hold it at the next commit, or already does.
   *
   * @param isOldest whether the sender is known to have no earlier slice left
   */
  public boolean offerSlice(Input.Slice slice, boolean isOldest) {
    InputPositions.Verdict verdict = positions.classify(slice, isOldest);
    if (verdict == InputPositions.Verdict.NEXT && hasCapacity()) {
      admit(slice);
      return true;
    }
    return verdict == InputPositions.Verdict.DUPLICATE;
  }

  /** Prepares for a group commit: retries waiting batches, and logs the time if a timer is due. */
  public void tick(long nowMs) {
    ingress.advance();
    long taskTimeMs = inbox.readTimeMs(nowMs);
    if (hasCapacity()
        && inbox.peekUnprocessed() == null
        && executor.getWakeupTimeMs() <= taskTimeMs) {
      inbox.open(nowMs);
      services.groupCommit().onAdmitted(this, 0);
    }
  }

  /** Adds records from an earlier owner's log, and runs {@code onStarved} when it needs more. */
  public void replay(List<LogRecord> records, Runnable onStarved) {
    records.forEach(record -> record.checksums().forEach(verifier::expect));
    for (Block block : records.stream().flatMap(record -> record.blocks().stream()).toList()) {
      if (block.number() > inbox.getNextBlockNumber() && waiver != Waiver.LOSS) {
        stop(
            "the log lacks block " + inbox.getNextBlockNumber(),
            Waiver.LOSS,
            () -> replay(records, onStarved));
        return;
      }
      if (block.number() >= inbox.getNextBlockNumber()) {
        block.inputs().forEach(positions::advance);
        inbox.addLogged(block);
      }
    }
    onReplayStarved = onStarved;
    services.scheduler().schedule(this);
  }

  /** Declares that the task has all its blocks. It runs once it has processed them. */
  public void finishReplay() {
    if (phase == Phase.REPLAYING) {
      phase = Phase.CATCHING_UP;
      services.scheduler().schedule(this);
    }
  }

  /** Runs {@code action} as soon as no block is half processed, which may be at once. */
  public void runBetweenBlocks(Runnable action) {
    if (runner.isBetweenBlocks()) {
      action.run();
    } else {
      runner.runAfterBlock(action);
      sealBlock();
    }
  }

  /** Captures the task with all inputs admitted so far, logged or not. Call it between blocks. */
  public TaskSnapshot takeSnapshot() {
    inbox.sealIfOpen();
    return new TaskSnapshot(
        inbox.getNextBlockNumber(),
        inbox.getBlockTimeMs(),
        inbox.listUnprocessedBlocks(),
        positions.getNextIngressOffset(),
        positions.getProducers().takeSnapshot(),
        positions.listSources(),
        outbox.takeSnapshot(),
        outputs.takeSnapshot(),
        state.getTableNames(),
        executor.takeSnapshot());
  }

  /** Returns the latest inputs that the task has processed, or null if there were none. */
  public WarmUp.@Nullable Sample getSample() {
    return sampleBlock == null ? null : new WarmUp.Sample(sampleBlock, state.getTableNames());
  }

  /** Stops admitting and processing until {@link #resume}. Call it between blocks. */
  public void freeze() {
    phase = Phase.FROZEN;
  }

  /** Starts a task that was frozen, here or on its previous owner, or that awaited a checkpoint. */
  public void resume() {
    phase = Phase.RUNNING;
    advance();
  }

  /** Relaxes the replay of a task that does not serve yet, and continues it if it had stopped. */
  public void grantWaiver(Waiver granted) {
    waiver = granted;
    Stop previous = stop;
    if (isStopped() && previous != null && granted.includes(previous.requiredWaiver())) {
      stop = null;
      phase = previous.phase();
      previous.continuation().run();
      services.scheduler().schedule(this);
    }
  }

  public void close() {
    phase = Phase.CLOSED;
    ingress.redirectAll();
    outputs.close();
    getStore().close();
  }

  /** Returns the measurements since the last call. */
  public TaskReport takeReport() {
    TaskReport.Phase reportedPhase =
        switch (phase) {
          case REPLAYING, CATCHING_UP, AWAITING_CHECKPOINT -> TaskReport.Phase.RECOVERING;
          case RUNNING -> TaskReport.Phase.RUNNING;
          case FROZEN -> TaskReport.Phase.MIGRATING;
          case STOPPED, CLOSED -> TaskReport.Phase.STOPPED;
        };
    long processedRecords = runner.takeRecordCount();
    var report =
        new TaskReport(
            id,
            reportedPhase,
            stop == null ? "" : stop.reason(),
            ingress.takeAdmittedRecords(),
            processedRecords,
            admittedBytes,
            executionNanos - reportedExecutionNanos,
            outbox.takeRecordCounts(),
            inbox.countBacklogRecords(),
            getStore().getStateBytes(),
            getStore().getCachedBytes(),
            outbox.blocksProcessing(),
            outputs.countDeadLetters());
    inbox.setNanosPerRecord(processedRecords == 0 ? 0 : report.executionNanos() / processedRecords);
    admittedBytes = 0;
    reportedExecutionNanos = executionNanos;
    return report;
  }

  boolean hasCapacity() {
    return phase == Phase.RUNNING
        && inbox.getSizeBytes() < services.limits().getInboxBytes()
        && services.groupCommit().hasCapacity();
  }

  void admit(Input input) {
    positions.advance(input);
    admittedBytes += input.payload().length();
    inbox.add(input, services.loop().getWallTimeMs());
    services.groupCommit().onAdmitted(this, Block.getSizeBytes(input));
    scheduleIfRunnable();
  }

  void sealBlock() {
    inbox.sealIfOpen();
    scheduleIfRunnable();
  }

  LogRecord takeLogRecord() {
    return new LogRecord(inbox.takeUnlogged(), verifier.takeUnlogged());
  }

  /** Reports that the blocks before {@code endBlockNumber} are durable, with their checksums. */
  void releaseOutputs(long endBlockNumber) {
    inbox.markReleased(endBlockNumber);
    outputs.release(endBlockNumber);
    ingress.advance();
  }

  void addExecutionNanos(long nanos) {
    executionNanos += nanos;
  }

  /** Returns whether the task has a block that the next commit waits for. */
  boolean hasSealedBlock() {
    return inbox.hasSealedBlock();
  }

  /** Processes blocks until there are none, the task is blocked, or it should yield. */
  void run(BooleanSupplier shouldYield) {
    boolean hadSealedBlock = hasSealedBlock();
    while (canProcess()) {
      runner.runStep(shouldYield);
      if (shouldYield.getAsBoolean() || hadSealedBlock != hasSealedBlock()) {
        scheduleIfRunnable();
        break;
      }
    }
    advanceRecovery();
  }

  boolean canRunOffLoop() {
    return canProcess() && runner.canRunOffLoop();
  }

  /** See {@link BlockRunner#runStepsOffLoop}. */
  boolean runOffLoop(BooleanSupplier shouldYield) {
    return runner.runStepsOffLoop(shouldYield);
  }

  int getCoreIndex() {
    return coreIndex;
  }

  void moveToCore(int index) {
    runBetweenBlocks(
        () -> {
          if (isRunning()) {
            bindToCore(index, executor.takeSnapshot());
            runner.setExecutor(executor);
          }
        });
  }

  private void bindToCore(int index, List<CombineBuffer> combineBuffers) {
    coreIndex = index;
    Topology topology = services.scheduler().getCores().getTopology(index);
    executor = new ChainExecutor(id, topology, state, outputs, combineBuffers);
  }

  private void advance() {
    ingress.advance();
    scheduleIfRunnable();
  }

  void scheduleIfRunnable() {
    if (canProcess()) {
      services.scheduler().schedule(this);
    }
  }

  private boolean canProcess() {
    Block block = inbox.peekUnprocessed();
    if (block == null
        || !runner.hasWork()
        || (runner.isBetweenBlocks() && outbox.blocksProcessing())) {
      return false;
    }
    return switch (phase) {
      case REPLAYING -> verifier.hasReadPast(block.number());
      case CATCHING_UP, RUNNING -> true;
      case AWAITING_CHECKPOINT, FROZEN, STOPPED, CLOSED -> false;
    };
  }

  private void verifyBlock(Block block) {
    int[] expected = verifier.takeExpected(block.number());
    if (expected == null) {
      verifier.addUnlogged(block.number(), executor.getChecksums());
      services.groupCommit().onProcessed(this);
      finishBlock(block, /* isDurable= */ false);
      return;
    }
    int divergentStage = Arrays.mismatch(expected, executor.getChecksums());
    if (divergentStage >= 0 && waiver == Waiver.NONE) {
      String stageName = services.topology().getChain(id).stages().get(divergentStage).name();
      stop(
          "the replay of block "
              + block.number()
              + " gave other outputs at stage '"
              + stageName
              + "'; that stage or an earlier one is not deterministic",
          Waiver.DIVERGENCE,
          () -> finishBlock(block, /* isDurable= */ true));
    } else {
      finishBlock(block, /* isDurable= */ true);
    }
  }

  private void finishBlock(Block block, boolean isDurable) {
    outputs.finishBlock(block);
    inbox.removeProcessed();
    if (isDurable) {
      releaseOutputs(block.number() + 1);
    }
    sampleBlock = block.inputs().isEmpty() ? sampleBlock : block;
    ingress.advance();
    runner.finishBlock();
  }

  private void advanceRecovery() {
    Block block = inbox.peekUnprocessed();
    Runnable onStarved = onReplayStarved;
    if (phase == Phase.CATCHING_UP && block == null) {
      finishRecovery();
    } else if (phase == Phase.REPLAYING
        && onStarved != null
        && (block == null || !verifier.hasReadPast(block.number()))) {
      onReplayStarved = null;
      onStarved.run();
    }
  }

  private void finishRecovery() {
    if (waiver == Waiver.NONE) {
      phase = Phase.RUNNING;
      return;
    }
    phase = Phase.AWAITING_CHECKPOINT;
    positions.skipAhead();
    outputs.skipAhead(services.topology().getChain(id));
  }

  private void stop(String reason, Waiver requiredWaiver, Runnable continuation) {
    LOGGER.error("{} stopped: {}", id, reason);
    stop = new Stop(reason, requiredWaiver, phase, continuation);
    phase = Phase.STOPPED;
  }
}
