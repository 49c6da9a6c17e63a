package dev.ebb.worker.execution;

import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.call.SkippedCall;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.ParsePrefix;
import dev.ebb.runtime.output.BoundedOutput;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.changelog.ChangelogRecorder;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.external.TaskExternalValues;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.BlockChangelog;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.LogRecord;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.input.BlockCompactor;
import dev.ebb.worker.input.BlockReader;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.memory.ReplayBudget;
import dev.ebb.worker.memory.SampleBudget;
import dev.ebb.worker.output.Outbox;
import dev.ebb.worker.output.TaskOutputs;
import dev.ebb.worker.scheduler.StepOutcome;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task's blocks through its chain, one batch at a time, and waits when the store must. It
 * starts on a block that is still open, so that little is left to do between a round's start and
 * its commit.
 */
public final class BlockExecutor {
  /** A sample is run many times, so it must not hold a slow record. */
  private static final long MAX_SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();

  private final TaskContext task;
  private final TaskStore store;
  private final Inbox inbox;
  private final CallGuard callGuard;
  private final ChangelogRecorder changelog;
  private final ExecutorBinding binding;
  private final Replay replay;
  private final TaskExternalValues externalValues;
  private final ReplayBudget.Reservation reservation;
  private final SampleBudget.Slot sample;

  /** The version for the blocks that have not begun. A replayed block keeps its own. */
  private int version;

  // The parts that belong to the bound version.
  private ChainExecutor chain;
  private Lookahead lookahead;
  private @Nullable BlockCompactor compactor;

  // The block in progress, if the reader is not null.
  private @Nullable BlockReader reader;
  private long blockStartNanos;
  private boolean isDrained;
  private boolean isProcessed;
  private boolean isReplayingBatches;
  private boolean isWaitingForStore;

  // What the latest block has shown. Until one has run, these are assumptions.
  private boolean tracksProducers = true;
  private boolean hasWatermarks;
  private boolean hasQueuedOutputs;
  private boolean hasUnfinishedWork;

  private long recordCount;

  @SuppressWarnings("NullAway.Init") // The first step binds a version.
  public BlockExecutor(TaskContext task, TaskOutputs outputs, TaskSnapshot snapshot) {
    this.task = task;
    store = task.store();
    inbox = task.inbox();
    callGuard = task.callGuard();
    changelog = new ChangelogRecorder(task.state(), outputs);
    binding = new ExecutorBinding(task, changelog, snapshot.combineBuffers());
    replay = new Replay(task, outputs, binding);
    externalValues = task.pipeline().externalValues().createTaskView();
    reservation = task.worker().limits().getReplayBudget().createReservation();
    sample = task.worker().limits().getSampleBudget().createSlot();
    version = task.pipeline().getLayout().version();
    hasQueuedOutputs = BoundedOutput.hasQueueTable(snapshot.tableNames());
    hasUnfinishedWork = hasQueuedOutputs;
  }

  public ChangelogRecorder getChangelogRecorder() {
    return changelog;
  }

  public ExecutorBinding getBinding() {
    return binding;
  }

  public Replay getReplay() {
    return replay;
  }

  /** Returns the version of the pipeline for each new block. */
  public int getVersion() {
    return version;
  }

  void setVersion(int version) {
    this.version = version;
  }

  /** Returns when an idle task needs an empty block, for a timer or to change its executor. */
  public long getWakeupTimeMs() {
    return binding.getVersion() != version ? 0 : chain.getWakeupTimeMs();
  }

  /** Returns whether the chain's event time depends on how the task holds its producers back. */
  public boolean tracksProducers() {
    return tracksProducers;
  }

  /** Returns whether a stage had a watermark in the latest block. */
  public boolean hasWatermarks() {
    return hasWatermarks;
  }

  /** Returns whether outputs of processed blocks may be waiting in the store. */
  public boolean hasQueuedOutputs() {
    return hasQueuedOutputs;
  }

  public boolean hasUnfinishedWork() {
    return hasUnfinishedWork;
  }

  /** Spilled blocks come before any empty one, so they finish the work themselves. */
  public boolean isFinishingWork() {
    return hasUnfinishedWork && !task.spill().isActive();
  }

  public boolean isWaitingForStore() {
    return isWaitingForStore;
  }

  public Optional<String> describeWait() {
    return externalValues.describeWait();
  }

  /** Returns the records processed since the last call. */
  public long takeRecordCount() {
    long count = recordCount;
    recordCount = 0;
    return count;
  }

  /** Returns the latest inputs that the task has processed, or null if there were none. */
  public @Nullable BlockSample getSample() {
    Block block = sample.getBlock();
    TaskState state = task.state();
    return block == null
        ? null
        : new BlockSample(
            block, binding.getVersion(), state.getTableNames(), state.getSchemas().takeSnapshot());
  }

  boolean isBetweenBlocks() {
    return reader == null;
  }

  /** Returns about how much of the heap the records and outputs of the current block take. */
  long estimateHeldBytes() {
    return reader == null ? 0 : chain.estimateHeldBytes();
  }

  /** Returns whether {@link #runStep} can make progress, without regard to the worker's budgets. */
  boolean hasRunnableBlock() {
    Block block = inbox.peekUnprocessed();
    if (block == null
        || !hasWork()
        || (reader == null && (inbox.needsSpilledBlock() || isBlockedByOutbox(block)))) {
      return false;
    }
    int requiredVersion = findRequiredVersion(block);
    return binding.canBind(requiredVersion)
        && binding.loadSenders(block, requiredVersion)
        && replay.allowsProcessing(block);
  }

  /**
   * Takes a step of the first block, and returns null unless that has completed it. The caller must
   * then hold its outputs, and call {@link #finishBlock}.
   */
  public @Nullable BlockResult runStep(BooleanSupplier shouldYield) {
    Block block = Objects.requireNonNull(inbox.peekUnprocessed());
    if (!isProcessed && checkStoreWritable()) {
      int requiredVersion = findRequiredVersion(block);
      if (replay.hasChangelog(block)) {
        binding.applyChangelog(replay.takeChangelog(block));
        return new BlockResult(
            block, requiredVersion, /* checksums= */ null, /* watermarks= */ null);
      }
      if (requiredVersion != binding.getVersion()) {
        bindVersion(requiredVersion);
      }
      runBatch(shouldYield);
    }
    return isProcessed ? verifyBlock(block) : null;
  }

  /** Removes the block of the latest result from the inbox. */
  public void finishBlock() {
    Block block = Objects.requireNonNull(inbox.peekUnprocessed());
    if (!callGuard.listSkippedCalls().isEmpty()) {
      sample.clear(); // A trial of its records could set and fire the skipped timer.
    } else if (block.countRecords() > 0
        && !block.isParsed() // Only the version that parsed them can read such records.
        && task.loop().getNanoTime() - blockStartNanos < MAX_SAMPLE_NANOS) {
      sample.offerBlock(block);
    }
    reader = null;
    isProcessed = false;
    callGuard.finishBlock();
    inbox.removeProcessed();
  }

  /** Returns whether the next step of a runnable block is one for {@link #runStepsOffLoop}. */
  boolean canRunOffLoop() {
    return findRequiredVersion(Objects.requireNonNull(inbox.peekUnprocessed()))
            == binding.getVersion()
        && !isProcessed
        && store.isWritable()
        && !lookahead.hasWork();
  }

  /**
   * Takes the steps that touch nothing outside the task, so any thread may call it while the loop
   * waits.
   */
  StepOutcome runStepsOffLoop(BooleanSupplier shouldYield) {
    StepOutcome outcome;
    do {
      outcome = processBatch(shouldYield);
    } while (outcome == StepOutcome.IN_PROGRESS && hasWork() && !shouldYield.getAsBoolean());
    return outcome;
  }

  /** Starts the reads of later blocks, and waits for those that a step has missed. */
  void awaitReads() {
    lookahead.addBlocks(inbox.listLeadingBlocks().stream().takeWhile(this::canRunAhead).toList());
    awaitReadsAfterLookahead();
  }

  void close() {
    releaseReplayBudget();
    sample.clear();
  }

  private boolean hasWork() {
    // The task's next tick asks again.
    if (isWaitingForStore || (isReplayingBatches && isDrained && !reservation.allowsDecoding())) {
      return false;
    }
    return inbox.hasSealedBlock()
        || (reader == null
            ? inbox.getReadyInputCount() > 0
            : !isDrained || reader.getOpenedInputCount() < inbox.getReadyInputCount());
  }

  /** Throttling does not delay a replay, which must end before the task can checkpoint. */
  private boolean isBlockedByOutbox(Block block) {
    Outbox outbox = task.outbox();
    return outbox.blocksProcessing()
        && (!replay.hasReadPast(block)
            || outbox.getSizeBytes() >= task.worker().limits().getOutboxBytes());
  }

  private int findRequiredVersion(Block block) {
    return reader == null ? replay.getVersion(block, version) : binding.getVersion();
  }

  private void bindVersion(int requiredVersion) {
    chain = binding.bindVersion(requiredVersion);
    chain.setExternalValues(externalValues);
    chain.observeStages(task.tracer()::onStageEnded);
    lookahead =
        new Lookahead(
            task.id(),
            task.worker(),
            task.pipeline(),
            chain.getTopology(),
            task.state(),
            callGuard);
    ParsePrefix prefix = chain.findParsePrefix();
    compactor = prefix == null ? null : new BlockCompactor(prefix, inbox);
  }

  private void runBatch(BooleanSupplier shouldYield) {
    if (lookahead.hasWork()) {
      lookahead.runBatchOnCredit(shouldYield);
      awaitReadsAfterLookahead();
      return;
    }
    StepOutcome outcome = processBatch(shouldYield);
    if (outcome == StepOutcome.READS_PENDING) {
      awaitReads();
    } else if (outcome == StepOutcome.CACHE_FULL && checkStoreWritable()) {
      runBatch(() -> true);
    }
  }

  /** Finishes the batch in progress, or offers the next. It may stop early, to yield. */
  private StepOutcome processBatch(BooleanSupplier shouldYield) {
    try {
      if (reader == null && chain.isRewritingState()) {
        changelog.endSeries(); // No block's changelog has these writes.
        chain.rewriteState(shouldYield);
        return StepOutcome.IN_PROGRESS;
      }
      return changelog.recordStep(() -> advanceBlock(shouldYield));
    } catch (StateUnavailableException e) {
      return e.isCacheFull() ? StepOutcome.CACHE_FULL : StepOutcome.READS_PENDING;
    }
  }

  private StepOutcome advanceBlock(BooleanSupplier shouldYield) {
    BlockReader current = reader != null ? reader : beginBlock();
    if (!isDrained) {
      task.tracer().onStagesStarted();
      isDrained = chain.drain(shouldYield);
      return StepOutcome.IN_PROGRESS;
    }
    int batchSize = current.offerBatch(chain);
    recordCount += batchSize;
    isDrained = batchSize == 0 && current.isAtEnd() && inbox.hasSealedBlock();
    if (!isDrained) {
      return StepOutcome.IN_PROGRESS;
    }
    chain.finishBlock();
    releaseReplayBudget();
    isProcessed = true;
    return StepOutcome.BLOCK_PROCESSED;
  }

  private BlockReader beginBlock() {
    Block block = Objects.requireNonNull(inbox.peekUnprocessed());
    var created = new BlockReader(block, task.worker().batchDecoder());
    reader = created;
    isReplayingBatches =
        !task.lifecycle().isServing()
            && block.inputs().stream().anyMatch(Input.Produced.class::isInstance);
    if (isReplayingBatches) {
      created.observeDecodedBytes(reservation::setDecodedBytes);
    }
    blockStartNanos = task.loop().getNanoTime();
    isDrained = false;
    callGuard.beginBlock(replay.findSkippedCalls(block));
    externalValues.beginBlock(replay.findReplacementCounts(block));
    created.beginBlock(chain);
    if (compactor != null) {
      compactor.beginBlock(block);
    }
    return created;
  }

  /** Returns null, and stops the task, if the outputs differ from an earlier owner's. */
  private @Nullable BlockResult verifyBlock(Block block) {
    int[] checksums = chain.getChecksums();
    boolean isRepeated = replay.hasChecksums(block);
    if (!replay.tryAcceptBlock(block, chain.getTopology(), checksums)) {
      return null;
    }
    if (compactor != null) {
      compactor.finishBlock(block);
    }
    tracksProducers = isRepeated || chain.tracksProducers();
    hasWatermarks = chain.hasWatermarks();
    hasQueuedOutputs = chain.hasQueuedOutputs();
    hasUnfinishedWork = chain.hasUnfinishedWork();
    return new BlockResult(
        block,
        chain.getOutputVersion(),
        isRepeated ? null : describeBlock(block, checksums),
        hasWatermarks ? chain.createWatermarkReport() : null);
  }

  /** Returns what the log must hold for a replay of {@code block}, beside its inputs. */
  private LogRecord.Checksums describeBlock(Block block, int[] checksums) {
    List<SkippedCall> skippedCalls = callGuard.listSkippedCalls();
    // The log has only the version that ran the block, and only a replayed call consumes the
    // operator's request to skip it.
    if (chain.getOutputVersion() != binding.getVersion() || !skippedCalls.isEmpty()) {
      changelog.endSeries();
    }
    BlockChangelog effects = changelog.finishBlock(block, binding::takeSnapshot);
    if (changelog.canOmitSlices() && block.hasSlice()) {
      inbox.replaceUnlogged(block.removeSliceRecords());
    }
    return new LogRecord.Checksums(
        block.number(),
        binding.getVersion(),
        checksums,
        skippedCalls,
        effects,
        externalValues.listReplacementCounts());
  }

  private void releaseReplayBudget() {
    isReplayingBatches = false;
    reservation.setDecodedBytes(0);
  }

  /** A failure within a repeated block must be that of a repeated call. */
  private boolean canRunAhead(Block block) {
    return replay.getVersion(block, version) == binding.getVersion()
        && !SenderVersions.hasEarlierSender(block, binding.getVersion())
        && (!callGuard.isRepeatingBlock() || replay.hasReadPast(block));
  }

  /** Returns whether the store takes writes, and otherwise waits until it does. */
  private boolean checkStoreWritable() {
    boolean isWritable = store.isWritable();
    if (!isWritable) {
      store.whenWritable(beginWait());
    }
    return isWritable;
  }

  private void awaitReadsAfterLookahead() {
    if (lookahead.hasWork()) {
      return;
    }
    int readCount = store.getPendingReadCount();
    long startNanos = task.loop().getNanoTime();
    Runnable endWait = beginWait();
    Runnable onReadsComplete =
        () -> {
          inbox
              .getBatchSizer()
              .recordWaitForReads(readCount, task.loop().getNanoTime() - startNanos);
          endWait.run();
        };
    boolean isSuperseded = binding.getVersion() < task.pipeline().getLayout().version();
    externalValues.whenMissIsLoaded(
        isSuperseded, () -> lookahead.whenReadsComplete(onReadsComplete));
  }

  /** Returns the action that ends the wait. */
  private Runnable beginWait() {
    isWaitingForStore = true;
    task.tracer().setReadingState(true);
    return () -> {
      isWaitingForStore = false;
      task.tracer().setReadingState(false);
      task.onUnblocked().run();
    };
  }
}
