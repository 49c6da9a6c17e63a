package dev.ebb.worker.output;

import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.runtime.handoff.HandoffBuffer;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.runtime.watermark.WatermarkReport;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.metrics.WorkerMetrics;
import dev.ebb.worker.trace.TaskTracer;
import dev.ebb.worker.trace.Tracer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds what each block has sent, until the block and its checksums are durable. */
public final class TaskOutputs implements ChainOutput {
  /** Each of {@code traceTargets} continues the block's trace along some of its outputs. */
  private record HeldBlock(
      Block block, List<Consumer<Trace>> traceTargets, List<Runnable> releases) {}

  private final TaskId task;
  private final EventLoop loop;
  private final PipelineVersions versions;
  private final WorkerMetrics metrics;
  private final Tracer workerTracer;
  private final TaskTracer tracer;
  private final TaskState state;
  private final Outbox outbox;
  private final WatermarkPublisher watermarks;
  private final Map<String, OutputPartition> partitions = new LinkedHashMap<>();
  private final Map<String, Long> newRecordCounts = new HashMap<>();
  private final ArrayDeque<HeldBlock> heldBlocks = new ArrayDeque<>();

  public TaskOutputs(
      TaskId task,
      EventLoop loop,
      PipelineVersions versions,
      WorkerMetrics metrics,
      Tracer workerTracer,
      TaskTracer tracer,
      TaskState state,
      Outbox outbox,
      TaskSnapshot snapshot) {
    this.task = task;
    this.loop = loop;
    this.versions = versions;
    this.metrics = metrics;
    this.workerTracer = workerTracer;
    this.tracer = tracer;
    this.state = state;
    this.outbox = outbox;
    watermarks = new WatermarkPublisher(outbox, loop::getNanoTime);
    snapshot
        .outputs()
        .forEach(
            position -> partitions.put(position.topic(), new OutputPartition(state, position)));
    partitions.values().forEach(TaskOutputs::countRecords); // Ready for the first report.
  }

  @Override
  public void appendHandoff(int targetChain, int targetShard, Encoder record) {
    outbox.append(targetChain, targetShard, record);
  }

  @Override
  public void appendHandoffs(HandoffBuffer handoffs) {
    outbox.appendAll(handoffs);
  }

  @Override
  public void appendMessage(String topic, long timestampMs, Encoder message) {
    getPartition(topic).append(timestampMs, message);
  }

  public OutputPartition getPartition(String topic) {
    OutputPartition partition = partitions.get(topic);
    if (partition == null) {
      partition = new OutputPartition(state, TaskSnapshot.OutputPosition.createEmpty(topic));
      partitions.put(topic, partition);
    }
    return partition;
  }

  public @Nullable OutputPartition findPartition(String topic) {
    return partitions.get(topic);
  }

  public List<TaskProgress.Output> takeProgress() {
    var outputs = new ArrayList<TaskProgress.Output>();
    partitions.forEach(
        (topic, partition) ->
            outputs.add(
                new TaskProgress.Output(
                    topic, countRecords(partition), newRecordCounts.getOrDefault(topic, 0L))));
    newRecordCounts.clear();
    return outputs;
  }

  public long countDeadLetters() {
    OutputPartition partition = partitions.get(Pipeline.DEAD_LETTER_TOPIC);
    return partition == null ? 0 : countRecords(partition);
  }

  /**
   * Numbers the records of {@code block}. A snapshot includes them from now on.
   *
   * @param isReplayed whether an earlier owner has output them, so that their latency does not
   *     count
   */
  public void holdOutputs(
      Block block, int version, @Nullable WatermarkReport report, boolean isReplayed) {
    tracer.onBlockProcessed(block.number());
    HeldSlices slices = outbox.finishBlock(block, version);
    var traceTargets = new ArrayList<Consumer<Trace>>();
    traceTargets.add(trace -> slices.attachTrace(trace, tracer.getRandom()));
    var releases = new ArrayList<Runnable>();
    releases.add(slices::releaseSlices);
    for (OutputPartition partition : partitions.values()) {
      if (partition.hasOpenRecords()) {
        TaskSnapshot.OutputPosition start = partition.takeSnapshot();
        releases.add(partition.finishBlock(block.timeMs()));
        long recordCount = partition.takeSnapshot().endOffset() - start.endOffset();
        traceTargets.add(
            trace ->
                workerTracer.onOutput(
                    start.topic(), task, start.endOffset(), trace.withWeight(recordCount)));
        if (!isReplayed) {
          newRecordCounts.merge(start.topic(), recordCount, Long::sum);
          releases.add(() -> metrics.addOutputs(block, recordCount));
        }
        releases.add(() -> notifyWatchers(partition));
      }
    }
    heldBlocks.add(new HeldBlock(block, traceTargets, releases));
    if (report != null) {
      watermarks.addReport(block.number(), report);
    }
  }

  /** Lets the records of the blocks before {@code endBlockNumber} leave the task. */
  public void release(long endBlockNumber) {
    while (!heldBlocks.isEmpty() && heldBlocks.getFirst().block.number() < endBlockNumber) {
      HeldBlock held = heldBlocks.removeFirst();
      Trace trace = tracer.takeTrace(held.block.number());
      if (trace != null) {
        held.traceTargets.forEach(target -> target.accept(trace));
      }
      held.releases.forEach(Runnable::run);
    }
    watermarks.onBlocksReleased(endBlockNumber);
  }

  public PublishedWatermarks publishWatermarks() {
    return watermarks.publishWatermarks();
  }

  /** Returns an {@code earlier} snapshot without the slices that have been acknowledged since. */
  public TaskSnapshot removeAcknowledgedSlices(TaskSnapshot earlier) {
    return earlier.withChannels(outbox.removeAcknowledgedSlices(earlier.channels()));
  }

  /**
   * Starts a {@link Discontinuity} in every channel and topic, used so far or not. Returns false if
   * that must wait for the store, and then runs {@code retry}.
   */
  public boolean trySkipAhead(int chain, Runnable retry) {
    if (!heldBlocks.isEmpty()) {
      release(heldBlocks.getLast().block.number() + 1);
    }
    var skipped = new ArrayList<>(List.of(getPartition(Pipeline.DEAD_LETTER_TOPIC)));
    versions.getLayout().stages().stream()
        .filter(stage -> stage.chain() == chain && stage.kind() == Layout.Kind.OUTPUT_TOPIC)
        .forEach(stage -> skipped.add(getPartition(stage.name())));
    try {
      skipped.forEach(OutputPartition::loadRecordCounts);
    } catch (StateUnavailableException _) {
      state.getStore().whenReadsComplete(retry);
      return false;
    }
    outbox.skipAhead();
    skipped.forEach(partition -> partition.skipAhead(loop.getWallTimeMs()));
    return true;
  }

  public List<TaskSnapshot.OutputPosition> takeSnapshot() {
    return partitions.values().stream().map(OutputPartition::takeSnapshot).toList();
  }

  public void close() {
    heldBlocks.clear();
    outbox.close();
    partitions.values().forEach(this::notifyWatchers);
  }

  private static long countRecords(OutputPartition partition) {
    try {
      return partition.countRecords();
    } catch (StateUnavailableException _) {
      return 0; // The read has started.
    }
  }

  private void notifyWatchers(OutputPartition partition) {
    partition.takeWatchers().forEach(loop::execute);
  }
}
