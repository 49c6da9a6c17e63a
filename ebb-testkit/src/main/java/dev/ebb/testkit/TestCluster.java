package dev.ebb.testkit;

import dev.ebb.api.Message;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.eventtime.SourceReport;
import dev.ebb.runtime.graph.Chain;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.operator.CallResults;
import dev.ebb.runtime.output.ChainOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All tasks of a pipeline, with the handoffs between them and a log of their blocks. */
final class TestCluster {
  private record LogEntry(int stepNumber, TaskId task, TestTask.Block block, int[] checksums) {}

  /** A record of an output topic. */
  record OutputRecord(int partition, Message message) {}

  private final Topology topology;
  private final BiConsumer<String, OutputRecord> onOutput;
  private final Map<TaskId, TestTask> tasks = new LinkedHashMap<>();
  private final TestChannels channels;
  private final List<LogEntry> log = new ArrayList<>();
  private final TestWatermarkExchange watermarks = new TestWatermarkExchange();
  private final TestCalls calls = new TestCalls();
  private long timeMs;
  private boolean allowsOverlap;

  /** Counts the test's calls from 1. Step 0 starts the tasks. */
  private int stepNumber = -1;

  TestCluster(
      Topology topology,
      long startTimeMs,
      TestChannels channels,
      BiConsumer<String, OutputRecord> onOutput) {
    this.topology = topology;
    this.channels = channels;
    this.onOutput = onOutput;
    timeMs = startTimeMs;
    for (Chain chain : topology.graph().getChains()) {
      for (int shard = 0; shard < topology.getShardCount(chain.index()); shard++) {
        var id = new TaskId(chain.index(), shard);
        tasks.put(id, new TestTask(id, topology, new Output(id)));
      }
    }
  }

  long getTimeMs() {
    return timeMs;
  }

  int getStateEntryCount() {
    return tasks.values().stream().mapToInt(TestTask::getStateEntryCount).sum();
  }

  /** Processes {@code messages} and all that they cause at the current time. */
  void sendBatch(TaskId source, @Nullable SourceReport report, List<Message> messages) {
    stepNumber++;
    runBlock(source, report, messages, List.of());
    while (!channels.isEmpty() && !(allowsOverlap && channels.chooseToDelay())) {
      deliverNext();
    }
    if (channels.isEmpty()) {
      exchangeWatermarks();
    }
  }

  /** See {@link TestDriver#sendConcurrently}. */
  void sendConcurrently(Runnable sends) {
    allowsOverlap = true;
    try {
      sends.run();
    } finally {
      allowsOverlap = false;
    }
    deliverHandoffs();
    exchangeWatermarks();
  }

  /** Stops at each wakeup on the way, so that every timer fires at exactly its time. */
  void advanceTime(long endTimeMs) {
    deliverHandoffs();
    stepNumber++;
    while (true) {
      long nextTimeMs =
          Math.min(getWakeupTimeMs(findNextTask()), watermarks.findNextAwaitedTimeMs(timeMs));
      timeMs = Math.clamp(nextTimeMs, timeMs, endTimeMs);
      for (var next = findNextTask(); getWakeupTimeMs(next) <= timeMs; next = findNextTask()) {
        runHandoffs(next.getKey(), List.of());
        deliverHandoffs();
      }
      exchangeWatermarks();
      if (nextTimeMs > endTimeMs) {
        return;
      }
    }
  }

  /** See {@link TestDriver#awaitCalls}. */
  void awaitCalls() {
    advanceTime(timeMs);
    while (calls.getNextTimeoutMs() != Long.MAX_VALUE) {
      long timeoutMs = calls.getNextTimeoutMs();
      advanceTime(calls.awaitCompletion(timeoutMs - timeMs) ? timeMs : timeoutMs);
    }
  }

  /** Replays the log with a restart before every block, and new functions before every step. */
  void verifyReplay(Supplier<Topology> topologyFactory) {
    var replicas = new HashMap<TaskId, TestTask>();
    Topology current = topology;
    int currentStepNumber = -1;
    for (LogEntry entry : log) {
      if (entry.stepNumber != currentStepNumber) {
        currentStepNumber = entry.stepNumber;
        current = topologyFactory.get();
      }
      TestTask replica =
          replicas.computeIfAbsent(entry.task, id -> new TestTask(id, topology, ChainOutput.NONE));
      replica.restart(current);
      int stageIndex = Arrays.mismatch(entry.checksums, replica.runBlock(entry.block));
      if (stageIndex >= 0) {
        throw createDivergenceError(entry, stageIndex);
      }
    }
  }

  private AssertionError createDivergenceError(LogEntry entry, int stageIndex) {
    List<String> stageNames =
        topology.getChain(entry.task).stages().stream().map(Stage::name).toList();
    return new AssertionError(
        ("the replay of step %d gave other outputs at '%s', so one of the stages %s is not"
                + " deterministic. Look for state in a field, the system clock, unseeded"
                + " randomness, or the order of a hash set.")
            .formatted(
                entry.stepNumber,
                stageNames.get(stageIndex),
                stageNames.subList(0, stageIndex + 1)));
  }

  private Map.Entry<TaskId, TestTask> findNextTask() {
    return Collections.min(tasks.entrySet(), Comparator.comparingLong(this::getWakeupTimeMs));
  }

  private long getWakeupTimeMs(Map.Entry<TaskId, TestTask> task) {
    return Math.min(task.getValue().getWakeupTimeMs(), calls.getWakeupTimeMs(task.getKey()));
  }

  /** No handoff may be pending. */
  private void exchangeWatermarks() {
    List<TaskId> dueTasks;
    do {
      watermarks.distributeSummary(topology);
      dueTasks =
          tasks.keySet().stream().filter(task -> watermarks.needsBlock(task, timeMs)).toList();
      dueTasks.forEach(task -> runHandoffs(task, List.of()));
      deliverHandoffs();
    } while (!dueTasks.isEmpty());
  }

  private void deliverHandoffs() {
    while (!channels.isEmpty()) {
      deliverNext();
    }
  }

  private void deliverNext() {
    TestChannels.Delivery delivery = channels.takeDelivery();
    runHandoffs(delivery.target(), delivery.handoffs());
  }

  private void runHandoffs(TaskId task, List<Bytes> handoffs) {
    runBlock(task, null, List.of(), handoffs);
  }

  private void runBlock(
      TaskId task, @Nullable SourceReport report, List<Message> messages, List<Bytes> handoffs) {
    var block =
        new TestTask.Block(
            timeMs, watermarks.takeWatermarks(task, timeMs), List.of(), report, messages, handoffs);
    TestTask target = Objects.requireNonNull(tasks.get(task));
    log.add(new LogEntry(stepNumber, task, block, target.runBlock(block)));
    while (true) {
      List<CallResults> results = calls.takeResults(task, target.findCallQueues(), timeMs);
      if (results.isEmpty() && !target.hasUnfinishedWork()) {
        break;
      }
      var emptyBlock = new TestTask.Block(timeMs, List.of(), results, null, List.of(), List.of());
      log.add(new LogEntry(stepNumber, task, emptyBlock, target.runBlock(emptyBlock)));
    }
    watermarks.publishReport(task, target.createWatermarkReport());
  }

  private final class Output implements ChainOutput {
    private final TaskId task;

    Output(TaskId task) {
      this.task = task;
    }

    @Override
    public void appendHandoff(int targetChain, int targetShard, Encoder record) {
      channels.addHandoff(
          task, new TaskId(targetChain, targetShard), Bytes.wrap(record.toByteArray()));
    }

    @Override
    public void appendMessage(String topic, long timestampMs, Encoder message) {
      onOutput.accept(
          topic,
          new OutputRecord(task.shard(), Message.CODEC.fromByteArray(message.toByteArray())));
    }
  }
}
