package dev.ebb.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.Catalog;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.ShardSelector;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.runtime.watermark.WatermarkReport;
import dev.ebb.state.objects.DirectoryObjectStore;
import dev.ebb.state.offline.OfflineTaskStore;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.ownership.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReshardedHeldRecordsTest {
  private static final int OLD_SHARD_COUNT = 2;
  private static final int KEY_COUNT = 12;
  private static final int RECORDS_PER_KEY = 8;
  private static final long PERIOD_MS = 1000;
  private static final long OVERDUE_KEY = 0;
  private static final ValueState.Descriptor<Long> LAST_TIMER =
      new ValueState.Descriptor<>("last-timer", Codecs.LONG, 0L);

  private record Call(long timestampMs, long watermarkMs, long lastTimerMs) {}

  private record Shard(
      TaskId id,
      OfflineTaskStore store,
      TaskState state,
      ChainExecutor executor,
      Queue<Bytes> handoffs) {}

  private final List<Shard> shards = new ArrayList<>();
  private final Map<Long, List<Call>> callsByKey = new TreeMap<>();
  private final Map<TaskId, WatermarkReport> reports = new TreeMap<>();
  private final Map<Long, Long> secondWatermarksByKey = new TreeMap<>();
  @TempDir private Path directory;
  private long nowMs;
  private boolean hasSecondStage;

  @ParameterizedTest(name = "{0} shards")
  @ValueSource(ints = {1, 3, 4, 31})
  void eachRecordFollowsTheTimersThatWereDueAtItsArrival(int shardCount) throws IOException {
    sendRecords(Integer.MAX_VALUE);
    Map<Long, List<Call>> expected = Map.copyOf(callsByKey);
    assertThat(expected.values())
        .hasSize(KEY_COUNT)
        .allMatch(calls -> calls.size() == RECORDS_PER_KEY);

    sendRecords(/* maxCallCount= */ 20);
    assertThat(callsByKey.values()).allMatch(calls -> calls.size() < RECORDS_PER_KEY / 2);
    reshardTasks(shardCount);
    shards.forEach(shard -> runBlock(shard, List.of()));

    assertThat(callsByKey).isEqualTo(expected);
  }

  /** Only one key's timer is overdue, so the two old shards' watermarks behind it differ. */
  @Test
  void eachKeyKeepsItsWatermarkBehindOverdueTimers() throws IOException {
    hasSecondStage = true;
    sendRecords(/* maxCallCount= */ 20);
    long closedTimeMs = nowMs - 10 * PERIOD_MS;
    reshardTasks(1);
    secondWatermarksByKey.clear();

    shards.forEach(shard -> shard.executor.limitEventTimeCalls(20));
    runBlock(shards.getFirst(), createMessages());
    shards.forEach(shard -> runBlock(shard, List.of()));

    var selector = new ShardSelector();
    int overdueShard = selector.selectShard(KeyType.LONG, OVERDUE_KEY, OLD_SHARD_COUNT);
    assertThat(secondWatermarksByKey)
        .hasSize(KEY_COUNT)
        .allSatisfy(
            (key, watermarkMs) ->
                assertThat(watermarkMs < closedTimeMs)
                    .as("key %d has the watermark %d", key, watermarkMs)
                    .isEqualTo(
                        selector.selectShard(KeyType.LONG, key, OLD_SHARD_COUNT) == overdueShard));
  }

  private List<Message> createMessages() {
    return LongStream.range(0, KEY_COUNT)
        .mapToObj(key -> new Message(null, null, List.of(), nowMs - PERIOD_MS + key))
        .toList();
  }

  private void sendRecords(int maxCallCount) {
    shards.clear();
    reports.clear();
    callsByKey.clear();
    nowMs = 900 * PERIOD_MS;
    for (int index = 0; index < OLD_SHARD_COUNT; index++) {
      var store = new OfflineTaskStore(new DirectoryObjectStore(directory), List.of());
      addShard(OLD_SHARD_COUNT, store, new TaskState(store, List.of(), Map.of()));
      shards.getLast().executor.limitEventTimeCalls(maxCallCount);
    }
    for (int count = 0; count < RECORDS_PER_KEY / OLD_SHARD_COUNT; count++) {
      for (Shard shard : shards) {
        nowMs += 3 * PERIOD_MS;
        runBlock(shard, createMessages());
      }
    }
    runBlock(shards.getFirst(), List.of());
  }

  private void reshardTasks(int shardCount) throws IOException {
    Topology topology = defineTopology(OLD_SHARD_COUNT);
    var versions = new OfflineVersions(topology, _ -> topology);
    var tasks = new ArrayList<DrainedTask>();
    for (Shard old : shards) {
      TaskSnapshot snapshot = UnfinishedWorkTest.takeSnapshot(old.state);
      var task =
          new OfflineTask(old.id, versions, _ -> List.of(), old.store, snapshot, nowMs, _ -> {});
      tasks.add(new DrainedTask(old.id, snapshot, old.store, task));
    }
    var destination = new DirectoryObjectStore(directory.resolve("store"));
    destination.initialize();
    var offsets = new OffsetTranslator(Map.of(), topology, defineTopology(shardCount), 0);
    var deployment =
        new Deployment(
            "test", "", Map.of(), Map.of(), true, null, defineTopology(shardCount).layout());
    var attempt =
        new RestoreAttempt(
            destination, new ClusterDescription("source", 0, deployment, Catalog.Snapshot.EMPTY));
    new ChainResharder(
            topology.graph().getChains().getFirst(),
            new ChainKeys(versions, 0, /* isLossAllowed= */ false),
            tasks,
            shardCount,
            directory)
        .writeShards(List.of(), offsets, attempt);
    attempt.commitRestore(new ClusterSeed(deployment), new Transfers(Runnable::run, directory));
    shards.clear();
    reports.clear();
    for (int index = 0; index < shardCount; index++) {
      Manifest manifest =
          Manifest.decode(destination.get(ClusterSeed.getCheckpointName(new TaskId(0, index))));
      var store = new OfflineTaskStore(destination, manifest.runs());
      TaskSnapshot snapshot = manifest.snapshot();
      addShard(
          shardCount, store, new TaskState(store, snapshot.tableNames(), snapshot.stateSchemas()));
    }
  }

  private void addShard(int shardCount, OfflineTaskStore store, TaskState state) {
    var id = new TaskId(0, shards.size());
    var executor =
        new ChainExecutor(id, defineTopology(shardCount), state, new HandoffOutput(), List.of());
    shards.add(new Shard(id, store, state, executor, new ArrayDeque<>()));
  }

  private void runBlock(Shard shard, List<Message> messages) {
    shard.executor.beginBlock(nowMs, nowMs);
    shard.executor.drain(() -> false);
    while (!shard.handoffs.isEmpty()) {
      shard.executor.offerHandoff(
          shard.handoffs.remove(), shard.executor.getTopology().getVersion());
      shard.executor.drain(() -> false);
    }
    shard.executor.offerWatermarks(
        WatermarkReport.mergeReports(reports.values()).createSummary().links());
    shard.executor.drain(() -> false);
    messages.forEach(shard.executor::offerMessage);
    shard.executor.drain(() -> false);
    shard.executor.finishBlock();
    reports.put(shard.id, shard.executor.createWatermarkReport());
  }

  private Topology defineTopology(int shardCount) {
    var pipeline = new Pipeline();
    KeyedStream<Long, Message> messages =
        pipeline
            .readFrom("in")
            .trackEventTime("time", Message::timestampMs, Duration.ZERO, Duration.ofHours(1))
            .keyBy(message -> message.timestampMs() % PERIOD_MS, KeyType.LONG);
    if (hasSecondStage) {
      messages = messages.filter("fork", _ -> true); // Keeps both branches in one chain.
    }
    KeyedStream<Long, Long> outputs =
        messages.process("periodic", new PeriodicTimer(), Codecs.LONG);
    if (hasSecondStage) {
      outputs =
          outputs
              .union(messages.map("bypass", Message::timestampMs, Codecs.LONG))
              .process("second", new WatermarkReader(), Codecs.LONG);
    }
    outputs.sinkTo("out", _ -> new Message(null, null));
    return Topology.createFirst(pipeline.getStages(), /* isChainingEnabled= */ true, shardCount);
  }

  private final class PeriodicTimer implements KeyedProcessFunction<Long, Message, Long> {
    @Override
    public boolean usesEventTime() {
      return true;
    }

    @Override
    public void process(Message message, KeyedContext<Long, Long> context) {
      long lastTimerMs = context.getState(LAST_TIMER).get();
      if (!hasSecondStage || context.getKey() == OVERDUE_KEY) {
        context.setTimer(lastTimerMs + PERIOD_MS);
      }
      callsByKey
          .computeIfAbsent(context.getKey(), _ -> new ArrayList<>())
          .add(new Call(message.timestampMs(), context.getWatermarkMs(), lastTimerMs));
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, Long> context) {
      context.getState(LAST_TIMER).set(timeMs);
      context.setTimer(timeMs + PERIOD_MS);
    }
  }

  private final class WatermarkReader implements KeyedProcessFunction<Long, Long, Long> {
    @Override
    public boolean usesEventTime() {
      return true;
    }

    @Override
    public void process(Long record, KeyedContext<Long, Long> context) {
      secondWatermarksByKey.put(context.getKey(), context.getWatermarkMs());
    }
  }

  private final class HandoffOutput implements ChainOutput {
    @Override
    public void appendHandoff(int targetChain, int targetShard, Encoder record) {
      shards.get(targetShard).handoffs.add(Bytes.wrap(record.toByteArray()));
    }

    @Override
    public void appendMessage(String topic, long timestampMs, Encoder message) {
      throw new UnsupportedOperationException("the pipeline emits nothing");
    }
  }
}
