package dev.ebb.testkit;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.eventtime.BatchSender;
import dev.ebb.runtime.eventtime.SourceReport;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.CallQueue;
import dev.ebb.runtime.operator.CallResults;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.CounterTable;
import dev.ebb.runtime.operator.EventTimeTables;
import dev.ebb.runtime.operator.HeldRecords;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.runtime.watermark.LinkWatermark;
import dev.ebb.runtime.watermark.WatermarkReport;
import dev.ebb.state.StateUnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One task's production operators over an in-memory store. */
final class TestTask {
  /** The inputs that a task processes at one time, as its log would hold them. */
  record Block(
      long timeMs,
      List<LinkWatermark> watermarks,
      List<CallResults> callResults,
      @Nullable SourceReport sourceReport,
      List<Message> messages,
      List<Bytes> handoffs) {}

  private final TaskId id;
  private final ChainOutput output;
  private final InMemoryTaskStore store = new InMemoryTaskStore();
  private TaskState state = new TaskState(store, List.of(), Map.of());
  private ChainExecutor executor;
  private long nextBlockNumber;

  TestTask(TaskId id, Topology topology, ChainOutput output) {
    this.id = id;
    this.output = output;
    executor = new ChainExecutor(id, topology, state, output, List.of());
  }

  /** Keeps only what a checkpoint holds, and continues with the functions of {@code topology}. */
  void restart(Topology topology) {
    store.clearCache();
    state = state.createDetachedView();
    executor = new ChainExecutor(id, topology, state, output, executor.takeSnapshot());
  }

  long getWakeupTimeMs() {
    return executor.getWakeupTimeMs();
  }

  @Nullable List<? extends CallQueue> findCallQueues() {
    return executor.findCallQueues();
  }

  boolean hasUnfinishedWork() {
    return executor.hasUnfinishedWork();
  }

  /** The task must have no unfinished work. */
  WatermarkReport createWatermarkReport() {
    return Objects.requireNonNull(executor.createWatermarkReport());
  }

  /**
   * Leaves out the watermarks, counters and bounds of queues, which belong to no key and never go
   * away.
   */
  int getStateEntryCount() {

    List<String> tableNames = state.getTableNames();
    var entryTables = new ArrayList<String>();
    store.forEachCommitted(
        (key, _) -> {
          var decoder = new Decoder(key);
          String tableName = tableNames.get((int) decoder.readVarLong());
          if (decoder.getRemaining() > 0 || !HeldRecords.containsTable(tableName)) {
            entryTables.add(tableName);
          }
        });
    entryTables.removeIf(EventTimeTables::containsTable);
    entryTables.removeIf(CounterTable.TABLE_NAME::equals);
    return entryTables.size();
  }

  /** Returns, for each of the chain's stages, a checksum of what it sent. */
  int[] runBlock(Block block) {
    executor.beginBlock(nextBlockNumber++, block.timeMs);
    executor.offerWatermarks(block.watermarks);
    block.callResults.forEach(executor::offerCallResults);
    if (block.sourceReport == null && block.messages.isEmpty() && block.handoffs.isEmpty()) {
      executor.releaseQueuedOutputs();
    }
    drainExecutor();
    if (block.sourceReport != null) {
      executor.offerSender(block.sourceReport);
    } else if (!block.messages.isEmpty()) {
      executor.offerSender(
          new BatchSender.Producer(
              BatchSender.Producer.IN_PROCESS_ID,
              block.timeMs,
              /* activeDurationMs= */ 0,
              block.messages.size()));
    }
    block.messages.forEach(executor::offerMessage);
    block.handoffs.forEach(
        handoff -> executor.offerHandoff(handoff, executor.getTopology().getVersion()));
    drainExecutor();
    executor.finishBlock();
    return executor.getChecksums();
  }

  private void drainExecutor() {
    while (true) {
      try {
        executor.drain(() -> false);
        return;
      } catch (StateUnavailableException _) {
        // The store has cached the key, so the repeated call gets further.
      }
    }
  }
}
