package dev.ebb.backup;

import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.deploy.Topology;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.input.BlockReader;
import dev.ebb.worker.keyed.TaskState;
import dev.ebb.worker.operator.BoundedOutput;
import dev.ebb.worker.operator.ChainExecutor;
import dev.ebb.worker.operator.ChainOutput;
import dev.ebb.worker.operator.CombineBuffer;
import dev.ebb.worker.output.OutputPartition;
import dev.ebb.worker.output.RecordBuffer;
import dev.ebb.worker.topic.BatchDecoder;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A checkpointed task outside a cluster, which processes what was in flight on the caller's thread.
 * Its time stands still at that of its last block.
 */
public final class OfflineTask {
  private final TaskId id;
  private final Topology topology;
  private final BatchDecoder batchDecoder;
  private final Consumer<Input.Slice> sliceConsumer;
  private final TaskState state;
  private final long timeMs;
  private final Queue<Block> blocks;
  private final Map<TaskId, RecordBuffer> handoffs = new TreeMap<>();
  private final Map<String, OutputPartition> partitions = new TreeMap<>();
  private List<CombineBuffer> combineBuffers;
  private boolean mayHaveQueuedOutputs;
  private long nextBlockNumber;

  /** Creates a task that passes its records for other tasks to {@code sliceConsumer}. */
  public OfflineTask(
      TaskId id,
      Topology topology,
      BatchDecoder batchDecoder,
      TaskStore store,
      TaskSnapshot snapshot,
      Consumer<Input.Slice> sliceConsumer) {
    this.id = id;
    this.topology = topology;
    this.batchDecoder = batchDecoder;
    this.sliceConsumer = sliceConsumer;
    state = new TaskState(store, snapshot.tableNames(), snapshot.stateSchemas());
    timeMs = snapshot.blockTimeMs();
    blocks = new ArrayDeque<>(snapshot.blocks());
    combineBuffers = snapshot.combineBuffers();
    nextBlockNumber = snapshot.nextBlockNumber();
    mayHaveQueuedOutputs = BoundedOutput.hasQueueTable(snapshot.tableNames());
    for (TaskSnapshot.OutputPosition position : snapshot.outputs()) {
      partitions.put(position.topic(), new OutputPartition(state, position));
    }
  }

  public TaskState getState() {
    return state;
  }

  public long getNextBlockNumber() {
    return nextBlockNumber;
  }

  /** Returns the task's output partitions by topic. One that was never used may be absent. */
  public Map<String, OutputPartition> getOutputPartitions() {
    return Collections.unmodifiableMap(partitions);
  }

  /** Queues {@code slice}, whatever its sequence number. */
  public void addSlice(Input.Slice slice) {
    blocks.add(new Block(nextBlockNumber++, timeMs, List.of(slice)));
  }

  /** Returns whether records are queued, or held by a combining stage. */
  public boolean hasPendingRecords() {
    return !blocks.isEmpty()
        || mayHaveQueuedOutputs
        || combineBuffers.stream().anyMatch(buffer -> !buffer.records().isEmpty());
  }

  /** Processes the queued records, after the combining stages have emitted what they hold. */
  public void processPendingRecords() {
    List<CombineBuffer> dueBuffers =
        combineBuffers.stream()
            .map(
                buffer ->
                    new CombineBuffer(buffer.stageName(), 0, buffer.schema(), buffer.records()))
            .toList();
    var executor = new ChainExecutor(id, topology, state, new Output(), dueBuffers);
    blocks.add(new Block(nextBlockNumber++, timeMs, List.of()));
    while (!blocks.isEmpty()) {
      runBlock(executor, blocks.remove());
    }
    while (executor.hasUnfinishedWork()) {
      runBlock(executor, new Block(nextBlockNumber++, timeMs, List.of()));
    }
    mayHaveQueuedOutputs = false;
    combineBuffers = executor.takeSnapshot();
  }

  private void runBlock(ChainExecutor executor, Block block) {
    var reader = new BlockReader(block, batchDecoder);
    reader.beginBlock(executor);
    executor.drain(() -> false);
    while (!reader.isAtEnd()) {
      reader.offerBatch(executor);
      executor.drain(() -> false);
    }
    executor.finishBlock();
    partitions.values().forEach(partition -> partition.finishBlock(block.timeMs()).run());
    handoffs.forEach(
        (target, buffer) ->
            buffer.drain(
                Integer.MAX_VALUE,
                (count, records) ->
                    sliceConsumer.accept(
                        new Input.Slice(
                            id, target, 0, executor.getOutputVersion(), count, timeMs, records))));
    handoffs.clear();
  }

  private final class Output implements ChainOutput {
    @Override
    public void appendHandoff(int targetChain, int targetShard, Encoder record) {
      handoffs
          .computeIfAbsent(new TaskId(targetChain, targetShard), _ -> new RecordBuffer())
          .append(record);
    }

    @Override
    public void appendMessage(String topic, long timestampMs, Encoder message) {
      partitions
          .computeIfAbsent(
              topic,
              _ -> new OutputPartition(state, TaskSnapshot.OutputPosition.createEmpty(topic)))
          .append(timestampMs, message);
    }
  }
}
