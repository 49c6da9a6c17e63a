package dev.ebb.worker.task;

import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.DataMigration;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.metadata.FailedRecord;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.BoundedOutput;
import dev.ebb.runtime.operator.CallGuard;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.changelog.ChangelogRecorder;
import dev.ebb.worker.external.TaskExternalValues;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.LogRecord;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.forwarding.Forwarder;
import dev.ebb.worker.input.BacklogLimit;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.input.InputPositions;
import dev.ebb.worker.input.ProducerTable;
import dev.ebb.worker.output.Outbox;
import dev.ebb.worker.output.OutputPartition;
import dev.ebb.worker.task.TaskLifecycle.Phase;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.trace.TaskTracer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard of one chain on its owner: a deterministic state machine over its blocks. Inputs are
 * admitted by sequence number, processed, and logged by the {@link GroupCommit}. What they cause
 * leaves once they are durable, because a replay would then cause the same, or notice.
 */
public final class Task implements AdmittingTask {
  /** Bounds the delay of whatever changes without waking the task. */
  private static final long MAX_SLEEP_MS = 10_000;

  private static final long MAX_DEFERRED_EXECUTION_NANOS = Duration.ofMillis(5).toNanos();

  private static final int MAX_ARCHIVED_PRODUCERS_PER_TICK = 256;

  private final TaskId id;
  private final TaskServices services;
  private final TaskState state;
  private final InputPositions positions;
  private final TaskLifecycle lifecycle;
  private final TaskTracer tracer;
  private final Inbox inbox;
  private final InputSpill spill;
  private final BacklogLimit backlogLimit = new BacklogLimit();
  private final Admission admission;
  private final Outbox outbox;
  private final TaskQueues queues;
  private final TaskOutputs outputs;
  private final ChangelogRecorder changelog;
  private final TableFlusher tableFlusher;
  private final RowRequestInputs rowRequests;
  private final SpillKeyCheck spillKeyCheck;
  private final Ingress ingress;
  private final CallGuard callGuard;
  private final TaskExternalValues externalValues;
  private final TaskCalls calls;
  private final Replay replay;
  private final ExecutorBinding binding;
  private final TaskExecution execution;
  private final StallTracker stalls = new StallTracker();
  private final TaskWatermarks watermarks;
  private List<LogRecord.Checksums> unloggedChecksums = new ArrayList<>();

  /** What the latest executor has reported. Until one has run a block, it is an assumption. */
  private boolean tracksProducers = true;

  private long checkpointedBlockNumber = -1;

  /** Ticks before this time have nothing to do. It is 0 while the task is awake. */
  private long sleepEndMs;

  private long skippedTickMs;
  private @Nullable TaskReport idleReport;
  private long executorWakeupTimeMs;
  private long reportedExecutionNanos;
  private boolean hasRunLatestRevision;

  /** The latest checkpoint, if it was captured while {@link #isReadyForFinalCheckpoint}. */
  private @Nullable String finalCheckpoint;

  /** Creates a task that expects the rest of its log through {@link #getReplay}. */
  public Task(TaskId id, TaskServices services, TaskStore store, TaskSnapshot snapshot) {
    this.id = id;
    this.services = services;
    lifecycle = new TaskLifecycle(id);
    state = new TaskState(store, snapshot.tableNames(), snapshot.stateSchemas());
    state.joinBudget(services.limits().getNameBudget());
    state.getLimits().setMaxCallBytes(services.limits().getMaxCallBytes());
    positions = new InputPositions(snapshot, new StoredProducers(state));
    positions.getProducers().setMaxResidentCount(services.limits().getResidentProducerCount());
    tracer = services.tracer().createTaskTracer(id);
    inbox = new Inbox(snapshot, state);
    spill =
        new InputSpill(
            inbox, store, InputSpill.MAX_BYTES, services.limits()::getInboxBytes, this::advance);
    outbox =
        new Outbox(
            services.loop(),
            id,
            services.versions().getLayout(),
            snapshot,
            services.limits()::getOutboxBytes,
            services.onChannelReady(),
            this::advance);
    queues =
        new TaskQueues(
            services.limits(),
            id.chain(),
            inbox,
            outbox,
            () -> isServing() && !isHalted(),
            this::scheduleIfRunnable);
    outputs = new TaskOutputs(id, services, tracer, state, outbox, snapshot);
    changelog = new ChangelogRecorder(state, outputs);
    callGuard = new CallGuard(services.loop()::runOnLargeStack);
    externalValues = services.externalValues().createTaskView();
    binding =
        new ExecutorBinding(id, services, state, callGuard, changelog, snapshot.combineBuffers());
    calls = new TaskCalls(id, services, lifecycle, inbox, store, binding);

    admission =
        new Admission(
            this,
            services,
            lifecycle,
            positions,
            inbox,
            spill,
            outbox,
            queues,
            store,
            calls,
            backlogLimit);
    boolean hasQueueTable = BoundedOutput.hasQueueTable(snapshot.tableNames());
    admission.setPendingWork(hasQueueTable, hasQueueTable);
    rowRequests = new RowRequestInputs(services, id.chain());
    tableFlusher = new TableFlusher(this, services, admission, inbox, outbox);
    spillKeyCheck =
        new SpillKeyCheck(this, services, lifecycle, state, callGuard, this::tryRunExtraTurn);
    ingress =
        new Ingress(
            services,
            lifecycle,
            admission,
            tableFlusher,
            spillKeyCheck,
            positions,
            inbox,
            outbox,
            stalls,
            tracer);

    replay =
        new Replay(
            id,
            lifecycle,
            inbox,
            positions,
            outputs,
            callGuard,
            this::scheduleExecution,
            () -> binding.recordAcceptedLoss(services.loop().getWallTimeMs()));
    execution = new TaskExecution(this, services, state, inbox, outbox, queues, binding);
    watermarks =
        new TaskWatermarks(
            new WatermarkPublisher(outbox, services.loop()::getNanoTime),
            this::limitSleepForWatermarks);
    inbox.setFirstInputs(this::takeFirstInputs);
  }

  @Override
  public TaskId getId() {
    return id;
  }

  public TaskStore getStore() {
    return state.getStore();
  }

  public CallGuard getCallGuard() {
    return callGuard;
  }

  TaskExternalValues getExternalValues() {
    return externalValues;
  }

  public ChangelogRecorder getChangelogRecorder() {
    return changelog;
  }

  public TableFlusher getTableFlusher() {
    return tableFlusher;
  }

  public Replay getReplay() {
    return replay;
  }

  public long getTotalExecutionNanos() {
    return execution.getExecutionNanos();
  }

  /** Like {@link #getTotalExecutionNanos}, without the current block. */
  public long getFinishedExecutionNanos() {
    return execution.getExecutionNanos() - execution.getBlockExecutionNanos();
  }

  /** Returns the size of the queued inputs and slices, all of which a snapshot holds. */
  public long getQueuedBytes() {
    return inbox.getSizeBytes() + outbox.getSizeBytes();
  }

  public boolean isRunning() {
    return lifecycle.isRunning();
  }

  public boolean isFrozen() {
    return lifecycle.getPhase() == Phase.FROZEN;
  }

  boolean isClosed() {
    return lifecycle.getPhase() == Phase.CLOSED;
  }

  public boolean isStopped() {
    return lifecycle.getPhase() == Phase.STOPPED;
  }

  /** See {@link #haltProcessing}. A halted task may well be running. */
  public boolean isHalted() {
    return spill.isHalted();
  }

  /**
   * Lets the task repeat what earlier owners have processed, and process nothing else. Call it
   * before the replay. See {@link InputSpill}.
   */
  public void haltProcessing(String reason, boolean hasFailedAfterFirstKey) {
    spillKeyCheck.setEnabled(hasFailedAfterFirstKey);
    spill.setHaltReason(reason);
  }

  /** Ends a halt, with the current version of the pipeline. */
  public void continueProcessing(List<FailedRecord> recordsToSkip) {
    callGuard.addRecordsToSkip(recordsToSkip);
    spill.setHaltReason(null);
    spillKeyCheck.setEnabled(false);
    upgradeVersion();
    advance();
  }

  /** Returns whether a recovery from a checkpoint of this moment would need the task's faults. */
  public boolean hasPendingFault() {
    return isHalted() || (spill.isActive() && !callGuard.listUnmatchedRequests().isEmpty());
  }

  public boolean isAwaitingCheckpoint() {
    return lifecycle.getPhase() == Phase.AWAITING_CHECKPOINT;
  }

  /**
   * Returns whether the task is as current as any earlier owner was, so that clients may use it.
   */
  public boolean isServing() {
    return isRunning() || lifecycle.getPhase() == Phase.FROZEN;
  }

  public OutputPartition getOutputPartition(String topic) {
    return outputs.getPartition(topic);
  }

  /** Returns null if the task has neither written nor served {@code topic}. */
  public @Nullable OutputPartition findOutputPartition(String topic) {
    return outputs.findPartition(topic);
  }

  /** See {@link TaskState#createDetachedView}. */
  public TaskState createStateView() {
    return state.createDetachedView();
  }

  @Override
  public int getVersion() {
    return execution.getVersion();
  }

  /** Returns a version before which the task needs no code. It is 0 until a block has begun. */
  public int getOldestNeededVersion() {
    return binding.getVersion();
  }

  /** Adopts the chains of the current version, before any of its code runs. */
  public void adoptLayout() {
    idleReport = null;
    outbox.adoptLayout(services.versions().getLayout());
  }

  @Override
  public void upgradeVersion() {
    wakeUp();
    execution.setVersion(services.versions().getLayout().version());
    sealBlock();
  }

  /** Upgrades before the task's turn if its version may lack an input that a later one restores. */
  public void upgradeIfInputIsMissing() {
    if (getVersion() < services.versions().getLayout().version()) {
      Topology topology = services.versions().findTopology(getVersion(), /* coreIndex= */ 0);
      if (topology == null || !topology.getChain(id).isSource()) {
        upgradeVersion();
      }
    }
  }

  /** Offers a producer's batch to a task that {@link #isServing}. */
  public void offerBatch(
      ProducerBatch batch, @Nullable Forwarder forwarder, Consumer<ProduceResult> callback) {
    wakeUp();
    ingress.offer(batch, forwarder, tracksProducers, callback);
  }

  public SliceIntake openSliceIntake() {
    return new SliceIntake(this, services, admission, positions, tracer);
  }

  /** Prepares for a group commit: retries waiting batches, and logs the time if a timer is due. */
  void tick(long nowMs) {
    wakeUp();
    queues.updateSizes();
    limitResidentProducers(nowMs);
    ingress.advance();
    calls.advance();
    if (watermarks.getRequiredVersion() > getVersion() && isRunning()) {
      upgradeVersion();
    }
    long taskTimeMs = inbox.readTimeMs(nowMs);
    Block next = inbox.peekUnprocessed();
    outbox.advanceTime(taskTimeMs);
    backlogLimit.recordTick(outbox.isCongested());
    backlogLimit.recordQueueDelay(next == null ? 0 : taskTimeMs - next.timeMs(), taskTimeMs);
    if (isServing()) {
      recordAvailability(taskTimeMs);
    }
    if (next != null) {
      if (queues.blocksProcessing() || spill.isActive()) {
        replay.finishBefore(next);
      }
      if (isRunning()) {
        spill.storeBlocks();
      }
      loadSpilledBlocks();
      execution.scheduleIfRunnable(); // Its version may have loaded, or a congestion has ended.
    } else if (admission.canOpenBlock()
        && (admission.hasQueuedOutputs() || !admission.isAwaitingUploads())
        && needsEmptyBlock(taskTimeMs)) {
      if (admission.isAwaitingUploads()) {
        // A later block time would fire timers, which can refill the output queue without bound.
        inbox.openAtBlockTime(listOutputLimits());
      } else {
        inbox.open(nowMs);
      }
      services.groupCommit().onEmptyBlockOpened(this, isSource());
    } else {
      sleepIfIdle(nowMs);
    }
  }

  /**
   * Returns false if the task needs the tick at {@code nowMs}.
   *
   * @param isDisrupted whether the worker holds producers back, which some tasks must record
   */
  boolean trySkipTick(long nowMs, boolean isDisrupted) {
    if (nowMs >= sleepEndMs || (isDisrupted && tracksProducers)) {
      return false;
    }
    skippedTickMs = nowMs;
    return true;
  }

  @Override
  public void wakeUp() {
    if (sleepEndMs != 0) {
      sleepEndMs = 0;
      if (skippedTickMs != 0) {
        stalls.recordIdleTime(skippedTickMs);
        outbox.advanceTime(skippedTickMs);
        backlogLimit.recordQueueDelay(0, skippedTickMs);
        skippedTickMs = 0;
      }
    }
  }

  /** A task's share shrinks when its worker gets more tasks. */
  private void limitResidentProducers(long nowMs) {
    ProducerTable producers = positions.getProducers();
    producers.setMaxResidentCount(services.limits().getResidentProducerCount());
    if (isRunning() && getStore().isWritable()) {
      producers.archiveExcessProducers(MAX_ARCHIVED_PRODUCERS_PER_TICK, nowMs);
    }
  }

  private void sleepIfIdle(long nowMs) {
    if (isRunning()
        && !DataMigration.isActive()
        && inbox.peekUnprocessed() == null
        && !admission.hasUnfinishedWork()
        && binding.getVersion() == getVersion()
        && ingress.isEmpty()
        && !calls.hasQueues()
        && !tableFlusher.hasRequests()
        && !(outbox.isThrottling() && outbox.getSizeBytes() > 0)
        && !outbox.isRetainingSlices()
        && backlogLimit.isWindowOpen()
        && !(tracksProducers && stalls.hasUnloggedDisconnection())
        && (stalls.wasAvailable() || !tracksProducers)
        && inbox.readTimeMs(nowMs) == nowMs) {
      // The tasks that fell asleep together must not wake together.
      long maxEndMs = nowMs + MAX_SLEEP_MS - (id.shard() * 100L) % (MAX_SLEEP_MS / 2);
      sleepEndMs = Math.max(1, Math.min(maxEndMs, executorWakeupTimeMs));
      limitSleepForWatermarks();
    }
  }

  private void limitSleepForWatermarks() {
    if (sleepEndMs != 0 && watermarks.getRequiredVersion() > getVersion()) {
      wakeUp();
    } else if (sleepEndMs != 0 && watermarks.isUsed()) {
      long blockTimeMs = watermarks.findNextBlockTimeMs(inbox.getBlockTimeMs(), isSource());
      sleepEndMs = Math.clamp(blockTimeMs, 1, sleepEndMs);
    }
  }

  /** Returns the age of the oldest block, if it waits for nothing but the CPU, or else 0. */
  public long getQueueDelayMs(long nowMs) {
    Block next = sleepEndMs == 0 ? inbox.peekUnprocessed() : null;
    return next != null && isRunning() && canProcess()
        ? inbox.readTimeMs(nowMs) - next.timeMs()
        : 0;
  }

  public TaskWatermarks getWatermarks() {
    return watermarks;
  }

  /** Runs {@code action} as soon as no block is half processed, which may be at once. */
  public void runBetweenBlocks(Runnable action) {
    execution.runBetweenBlocks(action);
  }

  /** Runs {@code action} at once if the task is idle, and otherwise after its next block. */
  public void runAfterNextBlock(Runnable action) {
    execution.runAfterNextBlock(action);
  }

  /** Like {@link #runAfterNextBlock}, but an idle task waits for its next input. */
  public void whenBlockEnds(Runnable action) {
    execution.whenBlockEnds(action);
  }

  /** A migration waits for the ends of the task's blocks, so a long one gets more turns. */
  public void setLeaving(boolean isLeaving) {
    execution.setLeaving(isLeaving);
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
        state.getSchemas().takeSnapshot(),
        binding.takeSnapshot(),
        inbox.getSpillRange().isEmpty() ? null : inbox.getSpillRange());
  }

  /** Returns an {@code earlier} snapshot without the slices that have been acknowledged since. */
  public TaskSnapshot removeAcknowledgedSlices(TaskSnapshot earlier) {
    return earlier.withChannels(outbox.removeAcknowledgedSlices(earlier.channels()));
  }

  /** Records that a committed checkpoint holds the inputs before {@code nextBlockNumber}. */
  public void markCheckpointed(long nextBlockNumber) {
    checkpointedBlockNumber = nextBlockNumber;
  }

  /** Returns whether a committed checkpoint holds every input that the task has admitted. */
  public boolean isCheckpointed() {
    return checkpointedBlockNumber == inbox.getNextBlockNumber();
  }

  /** Returns whether a {@link DataMigration} has nothing left to do until the next slice. */
  public boolean isReadyForFinalCheckpoint() {
    return DataMigration.isActive()
        && isRunning()
        && !spill.isActive()
        && inbox.peekUnprocessed() == null
        && outbox.getSizeBytes() == 0
        && hasRunLatestRevision
        && getVersion() == services.versions().getLayout().version()
        && !needsBlockForMigration();
  }

  /** Call it after {@link #markCheckpointed}. {@code name} is null unless that one is final. */
  public void setFinalCheckpoint(@Nullable String name) {
    finalCheckpoint = name;
    idleReport = null;
  }

  public boolean hasFinalCheckpoint() {
    return finalCheckpoint != null && isCheckpointed() && isReadyForFinalCheckpoint();
  }

  /** Timers and watermarks wait for the next engine, since they can cause blocks without end. */
  private boolean needsBlockForMigration() {
    return binding.getVersion() != getVersion()
        || (!hasRunLatestRevision && Revision.getCurrent() == Revision.LATEST)
        || admission.hasUnfinishedWork()
        || binding.getExecutor().needsBlock()
        || rowRequests.hasInputs(getVersion());
  }

  /** See {@link StallTracker#watchPreviousOwners}. */
  public void watchPreviousOwners(PreviousOwners owners) {
    stalls.watchPreviousOwners(owners);
  }

  public TransientState getTransientState() {
    wakeUp();
    ingress.recordDelays();
    return new TransientState(
        callGuard.listRecordsToSkip(),
        isHalted(),
        backlogLimit.getActiveLimit(),
        outbox.isThrottling(),
        stalls.createHandover(inbox.getBlockTimeMs()),
        stalls.describeFailoverWait(),
        ingress.getForwardedProducers().createHandover());
  }

  public void restoreTransientState(TransientState restored) {
    boolean hasRecentOutage = services.hasRecentOutage().getAsBoolean();
    stalls.recordMigration(restored.stall(), inbox.getBlockTimeMs(), hasRecentOutage);
    if (services.hasMoved() && hasRecentOutage) {
      stalls.expectMisdirectedProducers();
    }
    stalls.continueFailoverWait(restored.getFailoverWait());
    ingress.getForwardedProducers().restoreHandover(restored.forwardedProducers());
    long taskTimeMs = inbox.readTimeMs(services.loop().getWallTimeMs());
    callGuard.addRecordsToSkip(restored.recordsToSkip());
    backlogLimit.adoptLimit(restored.maxQueuedRecords(), taskTimeMs);
    outbox.advanceTime(taskTimeMs);
    if (restored.isThrottling()) {
      outbox.startThrottling();
    }
  }

  /** Returns the latest inputs that the task has processed, or null if there were none. */
  public @Nullable BlockSample getSample() {
    return execution.getSample();
  }

  /** A suspended task keeps processing and sending, but admits no input and frees no slice. */
  public void setSuspended(boolean isSuspended) {
    wakeUp();
    outbox.setRetainingSlices(isSuspended);
  }

  /** Stops admitting and processing until {@link #resume}, also in the middle of a block. */
  public void freeze() {
    wakeUp();
    lifecycle.setPhase(Phase.FROZEN);
  }

  /** Starts a task that was frozen, or that awaited a checkpoint. */
  public void resume() {
    lifecycle.setPhase(Phase.RUNNING);
    advance();
  }

  public void close() {
    wakeUp();
    lifecycle.setPhase(Phase.CLOSED);
    ingress.redirectAll();
    ingress.getForwardedProducers().close();
    execution.close();
    queues.close();
    calls.close();
    state.getLimits().leaveBudget();
    outputs.close();
    getStore().close();
  }

  /**
   * Returns the measurements since the last call.
   *
   * @param mayDefer whether a nearly idle task may leave them to a later report
   */
  public TaskReport takeReport(boolean mayDefer) {
    if (mayDefer && idleReport != null && sleepEndMs != 0) {
      // The leader would take a source's reports without records for blocked producers.
      long maxNanos = isSource() ? 0 : MAX_DEFERRED_EXECUTION_NANOS;
      if (execution.getExecutionNanos() - reportedExecutionNanos <= maxNanos) {
        return idleReport;
      }
    }
    long processedRecords = execution.takeRecordCount();
    long executionNanos = execution.getExecutionNanos();
    tracer.addKeySamples(callGuard.getKeySamples(), binding::describeKey);
    tracer.publishMeasurements(
        executionNanos - reportedExecutionNanos,
        ingress.takeThrottlingFlag(),
        isRunning() ? inbox.peekUnprocessed() : null);
    var report =
        new TaskReport(
            id,
            isHalted() ? TaskReport.Phase.STOPPED : lifecycle.getReportedPhase(),
            describeWait(),
            ingress.takeAdmittedRecords(),
            ingress.takeLatestTimestampMs(),
            processedRecords,
            admission.takeAdmittedBytes(),
            executionNanos - reportedExecutionNanos,
            outbox.takeRecordCounts(),
            inbox.countBacklogRecords(),
            getStore().getStateBytes(),
            getStore().getCachedBytes(),
            queues.blocksProcessing(),
            outputs.countDeadLetters(),
            binding.takeProgress(services.loop().getWallTimeMs(), outputs.takeProgress()),
            getStore().estimateFootprint());
    inbox
        .getBatchSizer()
        .setNanosPerRecord(processedRecords == 0 ? 0 : report.executionNanos() / processedRecords);

    admission.recordThroughput(processedRecords, report.executionNanos());

    reportedExecutionNanos = executionNanos;
    boolean isSettled =
        report.phase() == TaskReport.Phase.RUNNING
            && report.detail().isEmpty()
            && report.backlogRecords() == 0
            && !report.isBackpressured();
    idleReport = isSettled ? report.clearCounts() : null;
    return report;
  }

  private String describeWait() {
    return isStopped()
        ? lifecycle.getStopReason()
        : spill.describeWait(services.loop().getWallTimeMs()).orElseGet(this::describeDelay);
  }

  private String describeDelay() {
    if (hasFinalCheckpoint()) {
      return DataMigration.FINAL_CHECKPOINT_PREFIX + finalCheckpoint;
    }
    if (isRunning() && binding.isRewritingState()) {
      return "it is converting the keys that an earlier release has stored";
    }
    return isRunning() && admission.isAwaitingUploads()
        ? "its input is throttled until the object store has caught up"
        : externalValues.describeWait().or(calls::describeWait).orElse("");
  }

  private boolean needsEmptyBlock(long taskTimeMs) {
    if (admission.hasQueuedOutputs() && outbox.blocksIngress()) {
      return false;
    }
    if (DataMigration.isActive()) {
      return needsBlockForMigration();
    }
    executorWakeupTimeMs = execution.getWakeupTimeMs();
    return executorWakeupTimeMs <= taskTimeMs
        || calls.hasResults()
        || rowRequests.hasInputs(getVersion())
        || (tracksProducers && stalls.hasUnloggedDisconnection())
        || watermarks.findNextBlockTimeMs(inbox.getBlockTimeMs(), isSource()) <= taskTimeMs;
  }

  private boolean isSource() {
    return services.versions().getLayout().chains().get(id.chain()).isSource();
  }

  @Override
  public void scheduleIfRunnable() {
    execution.scheduleIfRunnable();
  }

  @Override
  public void sealBlock() {
    tracer.onBlocksSealed();
    inbox.sealIfOpen();
    execution.scheduleIfRunnable();
  }

  @Override
  public void sealBlockWithPriority() {
    tracer.onBlocksSealed();
    inbox.sealIfOpen();
    if (execution.canProcess()) {
      services.scheduler().scheduleFirst(execution);
    }
  }

  /** Returns the number after the last block that is both processed and durable. */
  public long getReleasedEndBlockNumber() {
    return inbox.getReleasedEndNumber();
  }

  @Override
  public long getNextBlockNumber() {
    return inbox.getNextBlockNumber();
  }

  public long getLoggedEndBlockNumber() {
    return inbox.getLoggedEndNumber();
  }

  /** Returns false if the task has begun no block that the log lacks. */
  public boolean mayHaveUnloggedState() {
    return inbox.hasUnloggedBlocks() || inbox.getReadyInputCount() > 0;
  }

  @Override
  public boolean hasUnprocessedBlockBefore(long endBlockNumber) {
    Block next = inbox.peekUnprocessed();
    return next != null && next.number() < endBlockNumber;
  }

  @Override
  public boolean canProcess() {
    return execution.canProcess();
  }

  @Override
  public boolean isWaitingForStore() {
    return execution.isWaitingForStore();
  }

  @Override
  public boolean hasUnloggedBlocks() {
    return inbox.hasUnloggedBlocks();
  }

  @Override
  public boolean hasUnloggedSliceBefore(long endBlockNumber) {
    return inbox.hasUnloggedSliceBefore(endBlockNumber);
  }

  @Override
  public long getDeferredBatchBytes() {
    return inbox.getDeferredBatchBytes();
  }

  /** See {@link Inbox#takeUnlogged}. A task that does not run, or that spills, defers nothing. */
  @Override
  public LogRecord takeLogRecord(long maxDeferredBytes, boolean canDeferSlices) {
    tracer.onBlocksLogged();
    boolean canDefer = isRunning() && !spill.isActive();
    List<Block> blocks =
        canDeferSlices && canDefer && changelog.canOmitSlices()
            ? inbox.takeProcessedUnlogged()
            : inbox.takeUnlogged(canDefer ? maxDeferredBytes : 0);
    var record = new LogRecord(blocks, unloggedChecksums);
    unloggedChecksums = new ArrayList<>();
    return record;
  }

  @Override
  public void releaseOutputs(long endBlockNumber) {
    inbox.markReleased(endBlockNumber);
    outputs.release(endBlockNumber);
    watermarks.onBlocksReleased(endBlockNumber);
    calls.advance();
    ingress.advance();
    sleepIfIdle(services.loop().getWallTimeMs());
  }

  TaskTracer getTracer() {
    return tracer;
  }

  @Override
  public int getCoreIndex() {
    return binding.getCoreIndex();
  }

  @Override
  public void advance() {
    queues.updateSizes();
    loadSpilledBlocks();
    ingress.advance();
    execution.scheduleIfRunnable();
  }

  /** Returns whether the task's phase lets it process {@code block}. */
  boolean allowsProcessing(Block block) {
    if (isHalted() && !replay.hasChecksums(block)) {
      return false;
    }
    return switch (lifecycle.getPhase()) {
      case REPLAYING -> replay.hasReadPast(block);
      case CATCHING_UP, RUNNING -> true;
      case AWAITING_CHECKPOINT, FROZEN, STOPPED, CLOSED -> false;
    };
  }

  /** Logs the checksums of a processed block's outputs, or in a replay compares them. */
  void verifyBlock(Block block) {
    int[] expected = replay.takeChecksums(block);
    ChainExecutor executor = binding.getExecutor();
    int[] actual = executor.getChecksums();
    int outputVersion = executor.getOutputVersion();
    tracksProducers = expected != null || executor.tracksProducers();
    admission.setPendingWork(executor.hasQueuedOutputs(), executor.hasUnfinishedWork());
    if (expected == null) {
      hasRunLatestRevision = executor.getRevision() == Revision.LATEST;
      if (outputVersion != binding.getVersion()) {
        changelog.endSeries(); // The log has only the version that ran the block.
      }
      if (!callGuard.listSkippedCalls().isEmpty()) {
        changelog.endSeries(); // Only a replayed call consumes the operator's request to skip it.
      }
      unloggedChecksums.add(
          new LogRecord.Checksums(
              block.number(),
              binding.getVersion(),
              actual,
              callGuard.listSkippedCalls(),
              executor.getRevision(),
              changelog.finishBlock(block, binding::takeSnapshot)));
      if (changelog.canOmitSlices() && block.hasSlice()) {
        inbox.replaceUnlogged(block.removeSliceRecords());
      }
      services.groupCommit().onProcessed(this);
      finishBlock(block, outputVersion, /* isDurable= */ false);
    } else {
      replay.verifyChecksums(
          block,
          executor.getTopology().getChain(id),
          expected,
          actual,
          () -> finishBlock(block, outputVersion, /* isDurable= */ true));
    }
  }

  /** Numbers and holds the outputs that {@code version} of the pipeline made of {@code block}. */
  void finishBlock(Block block, int version, boolean isDurable) {
    executorWakeupTimeMs = 0;
    tracer.onBlockProcessed(block.number());
    outputs.finishBlock(block, version, /* isReplayed= */ isDurable);
    if (binding.getVersion() != 0) {
      watermarks.onBlockProcessed(block.number(), binding.getExecutor());
    }
    callGuard.finishBlock();
    inbox.removeProcessed();
    queues.onBlockFinished();
    queues.updateSizes();
    if (spill.isActive()) {
      callGuard.extendSearch(); // A producer's retry of the failed record follows the spill.
      loadSpilledBlocks();
    }
    if (isDurable) {
      releaseOutputs(block.number() + 1);
    }
    ingress.advance();
    execution.finishBlock(block);
    executorWakeupTimeMs = execution.getWakeupTimeMs();
  }

  /** Returns what a block that opens at {@code timeMs} depends on, beside its admitted inputs. */
  private List<Input> takeFirstInputs(long timeMs) {
    var inputs = new ArrayList<Input>();
    recordAvailability(timeMs);
    if (tracksProducers) {
      ingress.recordDelays();
      ingress.getForwardedProducers().reportStalls(stalls::recordForwarderStall);
      stalls.recordMisdirectedProducers();
      stalls.recordSilentOwners();
    }
    IngressStall stall = stalls.takeStall();
    if (stall != null && tracksProducers) {
      inputs.add(new Input.IngressStalled(stall));
    }
    if (!admission.isFinishingWork()) {
      inputs.addAll(watermarks.takeInputs(timeMs, getVersion()));
      inputs.addAll(calls.takeResults());
    }
    inputs.addAll(rowRequests.takeInputs(getVersion()));
    inputs.addAll(listOutputLimits());
    if (spill.isActive()) {
      inputs.add(new Input.OutputRelease());
    }
    return inputs;
  }

  /** The store of a frozen task must stay as its last cut has it. */
  private void loadSpilledBlocks() {
    if (lifecycle.getPhase() != Phase.FROZEN && lifecycle.getPhase() != Phase.CLOSED) {
      spill.loadBlocks();
    }
  }

  private void recordAvailability(long timeMs) {
    stalls.recordStart(inbox.getBlockTimeMs(), timeMs);
    stalls.recordAvailability(
        timeMs, ingress.canAdmitBatch(), services.isIsolated().getAsBoolean());
  }

  private List<Input> listOutputLimits() {
    int outputBytes = services.limits().getBlockOutputBytes();
    return outputBytes < BoundedOutput.MAX_BLOCK_BYTES
        ? List.of(new Input.OutputShare(outputBytes))
        : List.of();
  }

  private boolean tryRunExtraTurn(Consumer<BooleanSupplier> steps) {
    return services.scheduler().tryRunExtraTurn(execution, steps);
  }

  private void scheduleExecution() {
    loadSpilledBlocks();
    services.scheduler().schedule(execution);
  }
}
