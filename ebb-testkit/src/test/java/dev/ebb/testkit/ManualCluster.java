package dev.ebb.testkit;

import dev.ebb.api.Format;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.graph.Chain;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.CallResults;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.CombineBuffer;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.runtime.watermark.LinkWatermark;
import dev.ebb.runtime.watermark.WatermarkReport;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.changelog.ChangelogRecorder;
import dev.ebb.worker.changelog.ChangelogReplayer;
import dev.ebb.worker.format.BlockChangelog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The executors of a pipeline. A test decides on their blocks, and on which of them run. */
final class ManualCluster {
  static final long START_MS = 1_800_000_000_000L;

  record Handoff(TaskId source, Bytes record, int version) {}

  final Set<TaskId> pausedTasks = new HashSet<>();

  /** Describes each block's checksums and the number of its outputs. */
  final List<String> blockSummaries = new ArrayList<>();

  long timeMs = START_MS;
  long maxBlockBytes;
  int changelogReplayCount;
  OptionalInt maxEventTimeCalls = OptionalInt.empty();

  /** If present, it causes cache misses, yields, restarts and replays of logged effects. */
  @Nullable RandomGenerator faults;

  private final int shardCount;
  private final Map<TaskId, Task> tasks = new LinkedHashMap<>();
  private final Map<String, List<String>> textsByTopic = new HashMap<>();
  private final TestWatermarkExchange watermarks = new TestWatermarkExchange();
  private final TestCalls calls = new TestCalls();
  private Topology topology;

  ManualCluster(int shardCount, Consumer<Pipeline> definition) {
    this.shardCount = shardCount;
    topology = defineVersion(definition, Layout.EMPTY);
    for (Chain chain : topology.graph().getChains()) {
      for (int shard = 0; shard < topology.getShardCount(chain.index()); shard++) {
        var id = new TaskId(chain.index(), shard);
        tasks.put(id, new Task(id));
      }
    }
  }

  void deployVersion(Consumer<Pipeline> definition) {
    topology = defineVersion(definition, topology.layout());
    restartTasks();
  }

  /** Keeps only what a checkpoint holds. */
  void restartTasks() {
    tasks.values().forEach(Task::restart);
  }

  /** Lets {@code durationMs} pass without a block, and reports that to each task's next one. */
  void stallTasks(long durationMs) {
    var stall = IngressStall.of(IngressStall.Kind.PAUSE, timeMs, timeMs + durationMs);
    timeMs += durationMs;
    tasks.values().forEach(task -> task.executor.offerStall(stall));
  }

  /** Runs one block of the source {@code task}, with the latest watermarks, and no other. */
  void sendTexts(TaskId task, List<String> texts) {
    exchangeWatermarks();
    tasks.get(task).runBlock(texts, List.of());
  }

  /** Gives each task its dead letters, in a block of their own. */
  void replayDeadLetters() {
    tasks.values().forEach(Task::replayDeadLetters);
  }

  /** Runs blocks until no task that is not paused has anything to do at the current time. */
  void runUntilIdle() {
    boolean hasRunBlock;
    do {
      hasRunBlock = false;
      exchangeWatermarks();
      for (Task task : tasks.values()) {
        if (!pausedTasks.contains(task.id)
            && (!task.inbox.isEmpty()
                || !task.nextResults.isEmpty()
                || calls.getWakeupTimeMs(task.id) <= timeMs
                || task.executor.getWakeupTimeMs() <= timeMs
                || watermarks.needsBlock(task.id, timeMs))) {
          task.runNextBlock();
          hasRunBlock = true;
        }
      }
    } while (hasRunBlock);
  }

  /** Lets {@code durationMs} pass, in steps like a worker's ticks. */
  void advanceTime(long durationMs) {
    for (long endMs = timeMs + durationMs; timeMs < endMs; ) {
      timeMs = Math.min(timeMs + 100, endMs);
      runUntilIdle();
    }
  }

  /** Runs a block of each task, whatever its wakeup time, which depends on its restarts. */
  void runRound() {
    for (Task task : tasks.values()) {
      exchangeWatermarks();
      task.runNextBlock();
    }
  }

  List<String> getTexts(String topic) {
    return textsByTopic.computeIfAbsent(topic, _ -> new ArrayList<>());
  }

  Map<String, List<String>> getTextsByTopic() {
    return textsByTopic;
  }

  List<Handoff> getInbox(TaskId task) {
    return tasks.get(task).inbox;
  }

  int getStateEntryCount() {
    return tasks.values().stream().mapToInt(Task::countLiveEntries).sum();
  }

  /** Returns the names of the tables that have an entry in any task. */
  Set<String> listUsedTables() {
    var names = new HashSet<String>();
    for (Task task : tasks.values()) {
      task.store.forEachCommitted(
          (key, _) -> names.add(task.state.getTableName((int) new Decoder(key).readVarLong())));
    }
    return names;
  }

  private Topology defineVersion(Consumer<Pipeline> definition, Layout previous) {
    var pipeline = new Pipeline();
    definition.accept(pipeline);
    pipeline.validate();
    return Topology.createSuccessor(
        pipeline.getStages(), /* isChainingEnabled= */ true, previous, ShardCounts.of(shardCount));
  }

  /** Like a worker, it publishes a task's watermarks once the targets have its handoffs. */
  private void exchangeWatermarks() {
    Set<TaskId> busySenders =
        tasks.values().stream()
            .flatMap(task -> task.inbox.stream())
            .map(Handoff::source)
            .collect(Collectors.toSet());
    tasks.values().stream()
        .filter(task -> !busySenders.contains(task.id))
        .forEach(task -> watermarks.publishReport(task.id, task.report));
    watermarks.distributeSummary(topology);
  }

  private boolean drawFault(int period) {
    return faults != null && faults.nextInt(period) == 0;
  }

  private final class Task implements ChainOutput {
    final TaskId id;
    final List<Handoff> inbox = new ArrayList<>();
    final List<Message> deadLetters = new ArrayList<>();
    InMemoryTaskStore store = new InMemoryTaskStore();
    TaskState state = new TaskState(store, List.of(), Map.of());
    ChainExecutor executor;
    WatermarkReport report = WatermarkReport.EMPTY;
    List<LinkWatermark> blockWatermarks = List.of();
    List<CallResults> blockResults = List.of();
    final List<CallResults> nextResults = new ArrayList<>();
    long replayedExpiryTime;
    long nextBlockNumber;
    long blockBytes;
    int blockRecordCount;
    boolean hasUnfinishedWork;

    Task(TaskId id) {
      this.id = id;
      executor = new ChainExecutor(id, topology, state, this, List.of());
    }

    /** A changelog lacks the expiry time, so the store keeps expired entries until a block runs. */
    int countLiveEntries() {
      store.advanceExpiryTime(replayedExpiryTime);
      return store.getEntryCount();
    }

    void restart() {
      state = state.createDetachedView();
      executor = new ChainExecutor(id, topology, state, this, executor.takeSnapshot());
    }

    void replayDeadLetters() {
      executor.beginBlock(nextBlockNumber++, timeMs);
      drainExecutor();
      executor.offerDeadLetters(List.copyOf(deadLetters));
      deadLetters.clear();
      drainExecutor();
      executor.finishBlock();
    }

    /** Like a worker, it finishes earlier work before it admits inputs. */
    void runNextBlock() {
      while (hasUnfinishedWork) {
        runBlock(List.of(), List.of());
      }
      List<Handoff> handoffs = List.copyOf(inbox);
      inbox.clear();
      runBlock(List.of(), handoffs);
    }

    void runBlock(List<String> texts, List<Handoff> handoffs) {
      if (drawFault(4)) {
        restart();
      }
      blockWatermarks = hasUnfinishedWork ? List.of() : watermarks.takeWatermarks(id, timeMs);
      blockResults = List.copyOf(nextResults);
      nextResults.clear();
      blockBytes = 0;
      blockRecordCount = 0;
      List<CombineBuffer> replayedBuffers =
          drawFault(3) ? tryReplayChangelog(texts, handoffs) : null;
      if (replayedBuffers == null) {
        executeBlock(texts, handoffs);
      }
      nextBlockNumber++;
      hasUnfinishedWork = executor.hasUnfinishedWork();
      maxBlockBytes = Math.max(maxBlockBytes, blockBytes);
      blockSummaries.add(
          id + " " + Arrays.toString(executor.getChecksums()) + " " + blockRecordCount);
      if (replayedBuffers != null) {
        executor = new ChainExecutor(id, topology, state, this, replayedBuffers);
      }
    }

    /**
     * Runs the block on a copy of the store, as an owner that then fails, and applies its effects.
     * Returns the combine buffers after it, or null if it has logged no effects and must run again.
     */
    private @Nullable List<CombineBuffer> tryReplayChangelog(
        List<String> texts, List<Handoff> handoffs) {
      InMemoryTaskStore checkpointStore = store;
      TaskState checkpointState = state.createDetachedView();
      List<CombineBuffer> buffers = executor.takeSnapshot();
      store = new InMemoryTaskStore();
      checkpointStore.forEachCommitted((key, value) -> store.writeCommitted(key, value.array()));
      state = new TaskState(store, state.getTableNames(), state.getSchemas().takeSnapshot());
      ChangelogRecorder recorder = ChangelogSeries.startSeries(state, buffers);
      executor = new ChainExecutor(id, topology, state, recorder, buffers);
      recorder.recordStep(
          () -> {
            executeBlock(texts, handoffs);
            return true;
          });
      BlockChangelog effects =
          recorder.finishBlock(ChangelogSeries.LARGE_BLOCK, executor::takeSnapshot);
      long expiryTime = store.getExpiryTime();
      store = checkpointStore;
      state = checkpointState;
      if (effects == null) {
        executor = new ChainExecutor(id, topology, state, this, buffers);
        return null;
      }
      changelogReplayCount++;
      replayedExpiryTime = expiryTime;
      return ChangelogReplayer.applyChangelog(effects, store, this, buffers);
    }

    private void executeBlock(List<String> texts, List<Handoff> handoffs) {
      maxEventTimeCalls.ifPresent(executor::limitEventTimeCalls);
      executor.beginBlock(nextBlockNumber, timeMs);
      executor.offerWatermarks(blockWatermarks);
      blockResults.forEach(executor::offerCallResults);
      if (texts.isEmpty() && handoffs.isEmpty()) {
        executor.releaseQueuedOutputs();
      }
      drainExecutor();
      offerInBatches(texts, text -> executor.offerMessage(Format.TEXT.toMessage(text)));
      offerInBatches(handoffs, handoff -> executor.offerHandoff(handoff.record, handoff.version));
      executor.finishBlock();
      if (nextResults.isEmpty()) { // A block without logged effects runs twice.
        nextResults.addAll(calls.takeResults(id, executor.findCallQueues(), timeMs));
      }
      report = Objects.requireNonNullElse(executor.createWatermarkReport(), report);
    }

    @Override
    public void appendHandoff(int targetChain, int targetShard, Encoder record) {
      countRecord(record);
      getInbox(new TaskId(targetChain, targetShard))
          .add(new Handoff(id, Bytes.wrap(record.toByteArray()), executor.getOutputVersion()));
    }

    /** Keeps a value without its padding of spaces, and of a dead letter only its key. */
    @Override
    public void appendMessage(String topic, long timestampMs, Encoder encoded) {
      countRecord(encoded);
      Message message = Message.CODEC.fromByteArray(encoded.toByteArray());
      if (topic.equals(Pipeline.DEAD_LETTER_TOPIC)) {
        deadLetters.add(message);
      }
      Bytes text = topic.equals(Pipeline.DEAD_LETTER_TOPIC) ? message.key() : message.value();
      getTexts(topic).add(text == null ? "" : text.decodeUtf8().stripTrailing());
    }

    private void countRecord(Encoder record) {
      blockBytes += record.getSize();
      blockRecordCount++;
    }

    private <T> void offerInBatches(List<T> inputs, Consumer<T> offer) {
      for (int start = 0; start < inputs.size(); start += ChainExecutor.BATCH_SIZE) {
        inputs
            .subList(start, Math.min(start + ChainExecutor.BATCH_SIZE, inputs.size()))
            .forEach(offer);
        drainExecutor();
      }
    }

    private void drainExecutor() {
      if (drawFault(3)) {
        store.clearCache();
      }
      while (true) {
        try {
          if (executor.drain(() -> drawFault(5))) {
            return;
          }
        } catch (StateUnavailableException _) {
          // The store has cached the key, so the repeated call gets further.
        }
      }
    }
  }
}
