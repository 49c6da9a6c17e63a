package dev.ebb.worker.ingress;

import dev.ebb.cluster.metadata.FailedRecord;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.worker.context.ClientConnectivity;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.execution.BlockExecutor;
import dev.ebb.worker.execution.TaskCalls;
import dev.ebb.worker.execution.TaskLog;
import dev.ebb.worker.execution.TaskTurns;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.input.BacklogLimit;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.input.InputSpill;
import dev.ebb.worker.input.ProducerTable;
import dev.ebb.worker.output.Outbox;
import java.util.List;
import java.util.Optional;

/** Everything that enters a task: producers' batches, slices, and the passage of time. */
public final class TaskInput {
  /** Bounds the delay of whatever changes without waking the task. */
  private static final long MAX_SLEEP_MS = 10_000;

  private static final int MAX_ARCHIVED_PRODUCERS_PER_TICK = 256;

  private final TaskContext task;
  private final BlockExecutor executor;
  private final TaskTurns turns;
  private final TaskLog log;
  private final Inbox inbox;
  private final Outbox outbox;
  private final InputSpill spill;
  private final BacklogLimit backlogLimit = new BacklogLimit();
  private final StallTracker stalls = new StallTracker();
  private final TaskCalls calls;
  private final Admission admission;
  private final TableFlusher tableFlusher;
  private final SpillKeyCheck spillKeyCheck;
  private final Ingress ingress;
  private final WatermarkInputs watermarks;
  private final BlockOpener opener;

  public TaskInput(TaskContext task, BlockExecutor executor, TaskTurns turns, TaskLog log) {
    this.task = task;
    this.executor = executor;
    this.turns = turns;
    this.log = log;
    inbox = task.inbox();
    outbox = task.outbox();
    spill = task.spill();
    calls = new TaskCalls(task, executor);
    admission = new Admission(task, executor, turns, log, calls, backlogLimit);
    tableFlusher = new TableFlusher(task, executor);
    spillKeyCheck = new SpillKeyCheck(task, executor, turns);
    ingress = new Ingress(task, executor, admission, tableFlusher, spillKeyCheck, stalls);
    watermarks = new WatermarkInputs(task, executor, turns);
    opener =
        new BlockOpener(
            task,
            executor,
            log,
            admission,
            List.of(
                new StallInputs(task, executor, ingress, stalls),
                watermarks,
                calls,
                new RowRequestInputs(task, executor)));
    task.onUnblocked().setListener(this::advance);
    task.sleep().observeIdleTime(this::recordIdleTime);
  }

  public Admission getAdmission() {
    return admission;
  }

  public Ingress getIngress() {
    return ingress;
  }

  public TableFlusher getTableFlusher() {
    return tableFlusher;
  }

  public WatermarkInputs getWatermarks() {
    return watermarks;
  }

  public Optional<String> describeWait() {
    return calls.describeWait();
  }

  public SliceIntake openSliceIntake() {
    return new SliceIntake(task, executor, turns, log, admission);
  }

  /** Upgrades before the task's turn if its version may lack an input that a later one restores. */
  public void upgradeIfInputIsMissing() {
    if (executor.getVersion() < task.pipeline().getLayout().version()) {
      Topology topology =
          task.pipeline().versions().findTopology(executor.getVersion(), /* coreIndex= */ 0);
      if (topology == null || !topology.getChain(task.id()).isSource()) {
        turns.upgradeVersion();
      }
    }
  }

  /** Continues whatever has waited for space in the outbox, or for the store. */
  public void advance() {
    task.queues().updateSizes();
    task.loadSpilledBlocks();
    ingress.advance();
    turns.scheduleIfRunnable();
  }

  /** Fills the space of a block that has left the inbox. */
  public void onBlockRemoved() {
    task.queues().onBlockFinished();
    task.queues().updateSizes();
    if (spill.isActive()) {
      task.callGuard().extendSearch(); // A producer's retry of the failed record follows the spill.
      task.loadSpilledBlocks();
    }
    ingress.advance();
  }

  /** Starts the calls of the released blocks, and answers their producers. */
  public void onBlocksReleased() {
    calls.advance();
    ingress.advance();
    sleepIfIdle(task.loop().getWallTimeMs());
  }

  /** Prepares for a group commit: retries waiting batches, and logs the time if a timer is due. */
  public void tick(long nowMs) {
    task.sleep().wakeUp();
    task.queues().updateSizes();
    limitResidentProducers(nowMs);
    ingress.advance();
    long timeMs = inbox.readTimeMs(nowMs);
    Block next = inbox.peekUnprocessed();
    outbox.advanceTime(timeMs);
    backlogLimit.recordTick(outbox.isCongested());
    backlogLimit.recordQueueDelay(next == null ? 0 : timeMs - next.timeMs(), timeMs);
    opener.tickSources(timeMs);
    if (next != null) {
      advanceBacklog(next);
    } else if (!opener.tryOpenEmptyBlock(nowMs, timeMs)) {
      sleepIfIdle(nowMs);
    }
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
    task.callGuard().addRecordsToSkip(recordsToSkip);
    spill.setHaltReason(null);
    spillKeyCheck.setEnabled(false);
    turns.upgradeVersion();
    advance();
  }

  /** See {@link #haltProcessing}. A halted task may well be running. */
  public boolean isHalted() {
    return spill.isHalted();
  }

  /** Returns whether a recovery from a checkpoint of this moment would need the task's faults. */
  public boolean hasPendingFault() {
    return isHalted() || (spill.isActive() && !task.callGuard().listUnmatchedRequests().isEmpty());
  }

  /** A suspended task keeps processing and sending, but admits no input and frees no slice. */
  public void setSuspended(boolean isSuspended) {
    task.sleep().wakeUp();
    outbox.setRetainingSlices(isSuspended);
  }

  /** See {@link StallTracker#watchPreviousOwners}. */
  public void watchPreviousOwners(PreviousOwners owners) {
    stalls.watchPreviousOwners(owners);
  }

  public TransientState getTransientState() {
    task.sleep().wakeUp();
    ingress.recordDelays();
    return new TransientState(
        task.callGuard().listRecordsToSkip(),
        isHalted(),
        backlogLimit.getActiveLimit(),
        outbox.isThrottling(),
        stalls.createHandover(inbox.getBlockTimeMs()),
        stalls.describeFailoverWait(),
        ingress.getForwardedProducers().createHandover());
  }

  public void restoreTransientState(TransientState restored) {
    ClientConnectivity clients = task.worker().clients();
    boolean hasRecentOutage = clients.hasRecentOutage();
    stalls.recordMigration(restored.stall(), inbox.getBlockTimeMs(), hasRecentOutage);
    if (clients.hasMoved() && hasRecentOutage) {
      stalls.expectMisdirectedProducers();
    }
    stalls.continueFailoverWait(restored.failoverWait());
    ingress.getForwardedProducers().restoreHandover(restored.forwardedProducers());
    long timeMs = inbox.readTimeMs(task.loop().getWallTimeMs());
    task.callGuard().addRecordsToSkip(restored.recordsToSkip());
    backlogLimit.adoptLimit(restored.maxQueuedRecords(), timeMs);
    outbox.advanceTime(timeMs);
    if (restored.isThrottling()) {
      outbox.startThrottling();
    }
  }

  /** Sends the producers to the next owner. */
  public void close() {
    ingress.redirectAll();
    ingress.getForwardedProducers().close();
    calls.close();
  }

  private void advanceBacklog(Block next) {
    if (task.queues().blocksProcessing() || spill.isActive()) {
      executor.getReplay().finishBefore(next);
    }
    if (task.lifecycle().isRunning()) {
      spill.storeBlocks();
    }
    task.loadSpilledBlocks();
    turns.scheduleIfRunnable(); // Its version may have loaded, or a congestion has ended.
  }

  /** A task's share shrinks when its worker gets more tasks. */
  private void limitResidentProducers(long nowMs) {
    ProducerTable producers = task.positions().getProducers();
    producers.setMaxResidentCount(task.worker().limits().getResidentProducerCount());
    if (task.lifecycle().isRunning() && task.store().isWritable()) {
      producers.archiveExcessProducers(MAX_ARCHIVED_PRODUCERS_PER_TICK, nowMs);
    }
  }

  private void sleepIfIdle(long nowMs) {
    if (task.lifecycle().isRunning()
        && admission.isIdle()
        && ingress.isEmpty()
        && !tableFlusher.hasRequests()
        && !opener.needsTicks()
        && inbox.readTimeMs(nowMs) == nowMs) {
      long wakeupTimeMs = opener.getWakeupTimeMs();
      if (wakeupTimeMs > nowMs) {
        // The tasks that fell asleep together must not wake together.
        long maxEndMs = nowMs + MAX_SLEEP_MS - (task.id().shard() * 100L) % (MAX_SLEEP_MS / 2);
        task.sleep().sleepUntil(Math.min(maxEndMs, wakeupTimeMs));
      } else {
        task.sleep().wakeUp();
      }
    }
  }

  private void recordIdleTime(long timeMs) {
    stalls.recordIdleTime(timeMs);
    outbox.advanceTime(timeMs);
    backlogLimit.recordQueueDelay(0, timeMs);
  }
}
