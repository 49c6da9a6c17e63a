package dev.ebb.worker.execution;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.CallQueue;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.CombineBuffer;
import dev.ebb.runtime.operator.CopyLoad;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.worker.changelog.ChangelogReplayer;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.BlockChangelog;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A task's executor, which is created again for each core and each version of the pipeline. Change
 * it only between blocks.
 */
public final class ExecutorBinding {
  private final TaskId task;
  private final PipelineVersions versions;
  private final SenderVersions senders;
  private final TaskState state;
  private final CallGuard callGuard;
  private final ChainOutput output;
  private int coreIndex;
  private @Nullable ChainExecutor executor;

  /** What the operators hold while there is no executor. */
  private List<CombineBuffer> combineBuffers;

  ExecutorBinding(TaskContext context, ChainOutput output, List<CombineBuffer> combineBuffers) {
    this.output = output;
    this.combineBuffers = combineBuffers;
    task = context.id();
    state = context.state();
    callGuard = context.callGuard();
    versions = context.pipeline().versions();
    senders = new SenderVersions(versions);
    coreIndex = context.worker().scheduler().getCores().assignCore();
  }

  public int getCoreIndex() {
    return coreIndex;
  }

  /** Returns the executor's version, or 0 if there is no executor. */
  public int getVersion() {
    return executor == null ? 0 : executor.getTopology().getVersion();
  }

  public boolean isRewritingState() {
    return executor != null && executor.isRewritingState();
  }

  /** Returns whether {@code version} is loaded, and otherwise starts to load it. */
  boolean canBind(int version) {
    return version == getVersion() || versions.findTopology(version, coreIndex) != null;
  }

  /** See {@link SenderVersions#loadVersions}. */
  boolean loadSenders(Block block, int version) {
    return senders.loadVersions(block, version, coreIndex);
  }

  ChainExecutor bindVersion(int version) {
    Topology topology = Objects.requireNonNull(versions.findTopology(version, coreIndex));
    executor = new ChainExecutor(task, topology, state, output, takeSnapshot());
    executor.setCallGuard(callGuard);
    executor.setSenderVersions(senders::findTopology);
    combineBuffers = List.of();
    return executor;
  }

  /** Repeats a block without an executor. */
  void applyChangelog(BlockChangelog changelog) {
    combineBuffers =
        ChangelogReplayer.applyChangelog(changelog, state.getStore(), output, takeSnapshot());
    executor = null;
  }

  void moveToCore(int index) {
    dropExecutor();
    coreIndex = index;
  }

  /** Has the next block load the copies of tables again whose rows the task may have lost. */
  void recordAcceptedLoss(long nowMs) {
    CopyLoad.recordAcceptedLoss(state, versions.getLayout().version(), nowMs);
    dropExecutor();
  }

  private void dropExecutor() {
    combineBuffers = takeSnapshot();
    executor = null;
  }

  public TaskProgress takeProgress(long nowMs, List<TaskProgress.Output> outputs) {
    return new TaskProgress(
        executor == null ? List.of() : executor.describeSources(nowMs),
        executor == null ? List.of() : executor.describeWatermarks(nowMs),
        outputs,
        executor == null ? List.of() : executor.listCounts(),
        executor == null ? null : executor.findLoadingTables(),
        executor == null ? List.of() : executor.listRowRequests());
  }

  /** Returns null if there is no executor. */
  public @Nullable String describeKey(Object key) {
    return executor == null ? null : executor.describeKey(key);
  }

  /** Returns null until an executor has loaded its state. */
  @Nullable List<? extends CallQueue> findCallQueues() {
    return executor == null ? null : executor.findCallQueues();
  }

  public List<CombineBuffer> takeSnapshot() {
    return executor == null ? combineBuffers : executor.takeSnapshot();
  }
}
