package dev.ebb.worker.task;

import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.context.PipelineContext;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.context.TaskLifecycle;
import dev.ebb.worker.context.TaskLifecycle.Phase;
import dev.ebb.worker.context.TaskSleep;
import dev.ebb.worker.context.WorkerResources;
import dev.ebb.worker.execution.BlockExecutor;
import dev.ebb.worker.execution.BlockResult;
import dev.ebb.worker.execution.Replay;
import dev.ebb.worker.execution.TaskLog;
import dev.ebb.worker.execution.TaskSteps;
import dev.ebb.worker.execution.TaskTurns;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.LogRecord;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.forwarding.Forwarder;
import dev.ebb.worker.ingress.SliceIntake;
import dev.ebb.worker.ingress.TaskInput;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.input.InputPositions;
import dev.ebb.worker.output.TaskOutputs;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard of one chain on its owner: a deterministic state machine over its blocks. A block takes
 * five steps: {@link #admitInput}, {@link #executeBlock}, {@link #takeLogRecord}, {@link
 * #releaseOutputs} and {@link #takeSnapshot}. Its outputs leave once it is durable, because a
 * replay would then cause the same ones, or notice.
 */
public final class Task implements TaskSteps {
  private final TaskContext context;
  private final TaskOutputs outputs;
  private final BlockExecutor executor;
  private final TaskTurns turns;
  private final TaskLog log;
  private final TaskInput input;
  private final TaskReporter reporter;
  private List<LogRecord.Checksums> unloggedChecksums = new ArrayList<>();

  /** Creates a task that expects the rest of its log through {@link #getReplay}. */
  public Task(
      TaskId id,
      WorkerResources worker,
      PipelineContext pipeline,
      TaskStore store,
      TaskSnapshot snapshot) {
    context = TaskContext.restore(id, worker, pipeline, store, snapshot);
    outputs =
        new TaskOutputs(
            id,
            worker.loop(),
            pipeline.versions(),
            worker.metrics(),
            worker.tracer(),
            context.tracer(),
            context.state(),
            context.outbox(),
            snapshot);
    executor = new BlockExecutor(context, outputs, snapshot);
    turns = new TaskTurns(context, executor, this);
    log = new TaskLog(context.inbox(), executor, turns, this);
    input = new TaskInput(context, executor, turns, log);
    reporter = new TaskReporter(context, input, executor, turns, outputs);
  }

  /**
   * Adds a producer's batch to the open block of a task that {@link #isServing}, or queues it. The
   * answer follows {@link #releaseOutputs}.
   */
  public void admitInput(
      ProducerBatch batch, @Nullable Forwarder forwarder, Consumer<ProduceResult> callback) {
    input.getIngress().offer(batch, forwarder, callback);
  }

  /** Like {@link #admitInput}, for the slices of one frame. */
  public SliceIntake openSliceIntake() {
    return input.openSliceIntake();
  }

  @Override
  public void executeBlock(BooleanSupplier shouldYield) {
    BlockResult result = executor.runStep(shouldYield);
    if (result == null) {
      return;
    }
    Block block = result.block();
    outputs.holdOutputs(block, result.outputVersion(), result.watermarks(), result.isDurable());
    executor.finishBlock();
    LogRecord.Checksums checksums = result.checksums();
    if (checksums != null) {
      unloggedChecksums.add(checksums);
      context.worker().groupCommit().onProcessed(log);
    }
    input.onBlockRemoved();
    if (result.isDurable()) {
      releaseOutputs(block.number() + 1);
    }
    turns.finishBlock();
  }

  /** See {@link Inbox#takeUnlogged}. A task that does not run, or that spills, defers nothing. */
  @Override
  public LogRecord takeLogRecord(long maxDeferredBytes, boolean canDeferSlices) {
    context.tracer().onBlocksLogged();
    boolean canDefer = isRunning() && !context.spill().isActive();
    Inbox inbox = context.inbox();
    List<Block> blocks =
        canDeferSlices && canDefer && executor.getChangelogRecorder().canOmitSlices()
            ? inbox.takeProcessedUnlogged()
            : inbox.takeUnlogged(canDefer ? maxDeferredBytes : 0);
    var record = new LogRecord(blocks, unloggedChecksums);
    unloggedChecksums = new ArrayList<>();
    return record;
  }

  @Override
  public void releaseOutputs(long endBlockNumber) {
    context.inbox().markReleased(endBlockNumber);
    outputs.release(endBlockNumber);
    input.onBlocksReleased();
  }

  /** Captures the task with all inputs admitted so far, logged or not. Call it between blocks. */
  public TaskSnapshot takeSnapshot() {
    Inbox inbox = context.inbox();
    InputPositions positions = context.positions();
    inbox.sealIfOpen();
    return new TaskSnapshot(
        inbox.getNextBlockNumber(),
        inbox.getBlockTimeMs(),
        inbox.listUnprocessedBlocks(),
        positions.getNextIngressOffset(),
        positions.getProducers().takeSnapshot(),
        positions.listSources(),
        context.outbox().takeSnapshot(),
        outputs.takeSnapshot(),
        context.state().getTableNames(),
        context.state().getSchemas().takeSnapshot(),
        executor.getBinding().takeSnapshot(),
        inbox.getSpillRange().isEmpty() ? null : inbox.getSpillRange());
  }

  /** Adopts the chains of the current version, before any of its code runs. */
  public void adoptLayout() {
    reporter.onLayoutChanged();
    context.outbox().adoptLayout(context.pipeline().getLayout());
  }

  /** Stops admitting and processing until {@link #resume}, also in the middle of a block. */
  public void freeze() {
    context.sleep().wakeUp();
    context.lifecycle().enterPhase(Phase.FROZEN);
  }

  /** Starts a task that was frozen, or that awaited a checkpoint. */
  public void resume() {
    context.lifecycle().enterPhase(Phase.RUNNING);
    input.advance();
  }

  public void close() {
    context.sleep().wakeUp();
    context.lifecycle().enterPhase(Phase.CLOSED);
    input.close();
    turns.close();
    context.queues().close();
    context.state().getLimits().leaveBudget();
    outputs.close();
    getStore().close();
  }

  public TaskId getId() {
    return context.id();
  }

  public boolean isRunning() {
    return context.lifecycle().isRunning();
  }

  /** See {@link TaskLifecycle#isServing}. */
  public boolean isServing() {
    return context.lifecycle().isServing();
  }

  public TaskLifecycle getLifecycle() {
    return context.lifecycle();
  }

  public TaskStore getStore() {
    return context.store();
  }

  /** See {@link TaskState#createDetachedView}. */
  public TaskState createStateView() {
    return context.state().createDetachedView();
  }

  public TaskInput getInput() {
    return input;
  }

  public BlockExecutor getExecutor() {
    return executor;
  }

  public Replay getReplay() {
    return executor.getReplay();
  }

  public TaskTurns getTurns() {
    return turns;
  }

  public TaskLog getLog() {
    return log;
  }

  public TaskOutputs getOutputs() {
    return outputs;
  }

  public TaskReporter getReporter() {
    return reporter;
  }

  TaskSleep getSleep() {
    return context.sleep();
  }
}
