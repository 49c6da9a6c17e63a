package dev.ebb.backup;

import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.CombineBuffer;
import dev.ebb.runtime.operator.HeldRecords;
import dev.ebb.runtime.output.BoundedOutput;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.input.BlockReader;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.output.OutputPartition;
import dev.ebb.worker.output.RecordBuffer;
import dev.ebb.worker.topic.BatchDecoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A checkpointed task outside a cluster, which processes what was in flight on the caller's thread.
 * Its time stands still at that of the restore, which is when a cluster would process those
 * records.
 */
final class OfflineTask {
  private final TaskId id;
  private final OfflineVersions versions;
  private final BatchDecoder batchDecoder;
  private final Transfers.Action<List<Input.Slice>> onBlockEnd;
  private final CallGuard guard = new CallGuard(Runnable::run);
  private final TaskState state;
  private final long timeMs;
  private final Inbox inbox;
  private final Map<TaskId, RecordBuffer> handoffs = new TreeMap<>();
  private final Map<String, OutputPartition> partitions = new TreeMap<>();
  private List<CombineBuffer> combineBuffers;
  private boolean mayHaveUnfinishedWork;
  private long nextBlockNumber;

  /** Keeps the time since the backup from counting as idle time. */
  private List<Input> pendingStall;

  /** Creates a task that passes the slices of each finished block to {@code onBlockEnd}. */
  OfflineTask(
      TaskId id,
      OfflineVersions versions,
      BatchDecoder batchDecoder,
      TaskStore store,
      TaskSnapshot snapshot,
      long nowMs,
      Transfers.Action<List<Input.Slice>> onBlockEnd) {
    this.id = id;
    this.versions = versions;
    this.batchDecoder = batchDecoder;
    this.onBlockEnd = onBlockEnd;
    state = new TaskState(store, snapshot.tableNames(), snapshot.stateSchemas());
    timeMs = Math.max(nowMs, snapshot.blockTimeMs());
    pendingStall =
        List.of(
            new Input.IngressStalled(
                IngressStall.of(IngressStall.Kind.DISCONNECTION, snapshot.blockTimeMs(), timeMs)));
    inbox = new Inbox(snapshot, state);
    combineBuffers = snapshot.combineBuffers();
    nextBlockNumber = snapshot.nextBlockNumber();
    mayHaveUnfinishedWork =
        BoundedOutput.hasQueueTable(snapshot.tableNames())
            || HeldRecords.hasQueueTable(snapshot.tableNames())
            // A block finishes the upgrade of the keys, which all shards must have in one form.
            || versions.getCurrent().layout().firstBinaryVersion() > 1
            || versions.getCurrent().getChain(id).stages().stream()
                .anyMatch(stage -> stage.usesEventTime() || stage.findTable() != null);
    for (TaskSnapshot.OutputPosition position : snapshot.outputs()) {
      partitions.put(position.topic(), new OutputPartition(state, position));
    }
  }

  TaskId getId() {
    return id;
  }

  CallGuard getCallGuard() {
    return guard;
  }

  Layout getLayout() {
    return versions.getCurrent().layout();
  }

  long getTimeMs() {
    return timeMs;
  }

  TaskState getState() {
    return state;
  }

  long getNextBlockNumber() {
    return nextBlockNumber;
  }

  /** Returns the task's output partitions by topic. One that was never used may be absent. */
  Map<String, OutputPartition> getOutputPartitions() {
    return Collections.unmodifiableMap(partitions);
  }

  /** Returns whether records may be queued, held by a combining stage, or due from timers. */
  boolean hasPendingRecords() {
    return inbox.peekUnprocessed() != null
        || mayHaveUnfinishedWork
        || combineBuffers.stream().anyMatch(buffer -> !buffer.records().isEmpty());
  }

  /**
   * Processes the queued records and the due timers, has the combining stages emit what they hold,
   * and then processes this task's {@code slices}, whatever their sequence numbers.
   */
  void processPendingRecords(SliceQueues slices) throws IOException {
    List<CombineBuffer> dueBuffers =
        combineBuffers.stream()
            .map(
                buffer ->
                    new CombineBuffer(buffer.stageName(), 0, buffer.schema(), buffer.records()))
            .toList();
    var executor = new ChainExecutor(id, versions.getCurrent(), state, new Output(), dueBuffers);
    executor.setCallGuard(guard);
    executor.retainPostponedTimers();
    executor.setSenderVersions(versions::findSender);
    for (Block block = inbox.peekUnprocessed(); block != null; block = inbox.peekUnprocessed()) {
      inbox.loadBlocks(/* maxBytes= */ 0);
      runBlock(executor, block);
      inbox.removeProcessed();
    }
    processInputs(executor, pendingStall);
    pendingStall = List.of();
    slices.takeSlices(id, slice -> processInputs(executor, List.of(slice)));
    mayHaveUnfinishedWork = false;
    combineBuffers = executor.takeSnapshot();
  }

  private void processInputs(ChainExecutor executor, List<Input> inputs) throws IOException {
    runBlock(executor, new Block(nextBlockNumber++, timeMs, inputs));
    while (executor.hasUnfinishedWork()) {
      runBlock(executor, new Block(nextBlockNumber++, timeMs, List.of()));
    }
  }

  private void runBlock(ChainExecutor executor, Block block) throws IOException {
    versions.loadSenders(block);
    guard.beginBlock(/* loggedSkips= */ null);
    var reader = new BlockReader(block, batchDecoder);
    reader.beginBlock(executor);
    executor.drain(() -> false);
    while (!reader.isAtEnd()) {
      reader.offerBatch(executor);
      executor.drain(() -> false);
    }
    executor.finishBlock();
    guard.finishBlock();
    partitions.values().forEach(partition -> partition.finishBlock(block.timeMs()).run());
    var slices = new ArrayList<Input.Slice>();
    handoffs.forEach(
        (target, buffer) ->
            buffer.drain(
                Integer.MAX_VALUE,
                (count, records) ->
                    slices.add(
                        new Input.Slice(
                            id, target, 0, executor.getOutputVersion(), count, timeMs, records))));
    handoffs.clear();
    onBlockEnd.run(slices);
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
