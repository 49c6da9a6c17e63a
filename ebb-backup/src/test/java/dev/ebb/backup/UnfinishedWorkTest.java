package dev.ebb.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stage;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.state.objects.DirectoryObjectStore;
import dev.ebb.state.offline.OfflineTaskStore;
import dev.ebb.worker.format.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new shard count must not find outputs or due timers that a block has left to later ones. */
class UnfinishedWorkTest {
  private static final TaskId TASK = new TaskId(0, 0);
  private static final int KEY_COUNT = 1000;
  private static final long NOW_MS = 1_000_000;
  private static final Message LARGE_MESSAGE = new Message(null, Bytes.wrap(new byte[10_000]));

  private int sentCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finishesWorkOfCheckpointWithoutPendingInputs(boolean hasWindow, @TempDir Path directory)
      throws IOException {
    Topology topology = defineTopology(hasWindow);
    var store = new OfflineTaskStore(new DirectoryObjectStore(directory), List.of());
    var state = new TaskState(store, List.of(), Map.of());
    var executor = new ChainExecutor(TASK, topology, state, new CountingOutput(), List.of());
    executor.beginBlock(0, NOW_MS);
    for (long timeMs = 1; timeMs <= KEY_COUNT; timeMs++) {
      executor.offerMessage(new Message(null, null, List.of(), timeMs));
    }
    executor.offerMessage(new Message(null, null, List.of(), NOW_MS / 2));
    drainWithWatermarks(executor);
    executor.finishBlock();
    assertThat(executor.hasUnfinishedWork()).isTrue();

    var task =
        new OfflineTask(
            TASK,
            new OfflineVersions(topology, _ -> topology),
            _ -> List.of(),
            store,
            takeSnapshot(state),
            NOW_MS,
            _ -> {});
    assertThat(task.hasPendingRecords()).isTrue();
    task.processPendingRecords(new SliceQueues(directory));

    assertThat(task.hasPendingRecords()).isFalse();
    assertThat(sentCount + task.getOutputPartitions().get("out").getEndOffset())
        .isEqualTo(hasWindow ? KEY_COUNT : KEY_COUNT + 1);
  }

  @Test
  void releasesHeldRecordsOfStageThatNoLongerUsesEventTime(@TempDir Path directory)
      throws IOException {
    Topology first = defineTopology(/* hasWindow= */ true);
    var store = new OfflineTaskStore(new DirectoryObjectStore(directory), List.of());
    var state = new TaskState(store, List.of(), Map.of());
    var executor = new ChainExecutor(TASK, first, state, new CountingOutput(), List.of());
    executor.limitEventTimeCalls(1);
    executor.beginBlock(0, NOW_MS);
    for (long timeMs : new long[] {1, NOW_MS, NOW_MS}) {
      executor.offerMessage(new Message(null, null, List.of(), timeMs));
      drainWithWatermarks(executor);
    }
    executor.finishBlock();
    Topology second =
        Topology.createSuccessor(
            defineStages(/* hasWindow= */ false), true, first.layout(), ShardCounts.of(1));

    var task =
        new OfflineTask(
            TASK,
            new OfflineVersions(second, _ -> second),
            _ -> List.of(),
            store,
            takeSnapshot(state),
            NOW_MS,
            _ -> {});
    assertThat(task.hasPendingRecords()).isTrue();
    task.processPendingRecords(new SliceQueues(directory));

    assertThat(task.getOutputPartitions().get(Pipeline.DEAD_LETTER_TOPIC).getEndOffset())
        .isEqualTo(1);
  }

  @Test
  void leavesFarOverduePeriodicTimerToTheCluster(@TempDir Path directory) throws IOException {
    assertOneBlockWithFarOverdueTimer(/* hasWindow= */ false, directory);
  }

  @Test
  void leavesFarOverduePeriodicTimerBeforeWindowToTheCluster(@TempDir Path directory)
      throws IOException {
    assertOneBlockWithFarOverdueTimer(/* hasWindow= */ true, directory);
  }

  private void assertOneBlockWithFarOverdueTimer(boolean hasWindow, Path directory)
      throws IOException {
    var pipeline = new Pipeline();
    KeyedStream<Long, Long> times =
        pipeline
            .readFrom("in")
            .trackEventTime("time", Message::timestampMs, Duration.ZERO, Duration.ofHours(1))
            .keyBy(Message::timestampMs, KeyType.LONG)
            .process("periodic", new PeriodicTimer(), Codecs.LONG);
    KeyedStream<Long, ?> results =
        hasWindow
            ? times
                .window(Windows.tumbling(Duration.ofMinutes(1)), timeMs -> timeMs)
                .aggregate("count", _ -> 1, Integer::sum, Codecs.INT)
            : times;
    results.sinkTo("out", _ -> LARGE_MESSAGE);
    Topology topology =
        Topology.createFirst(pipeline.getStages(), /* isChainingEnabled= */ true, 1);
    var store = new OfflineTaskStore(new DirectoryObjectStore(directory), List.of());
    var state = new TaskState(store, List.of(), Map.of());
    var executor = new ChainExecutor(TASK, topology, state, new CountingOutput(), List.of());
    long watermarkMs = Duration.ofDays(20_000).toMillis();
    executor.limitEventTimeCalls(1);
    executor.beginBlock(0, watermarkMs);
    executor.offerMessage(new Message(null, null, List.of(), watermarkMs));
    drainWithWatermarks(executor);
    executor.finishBlock();
    var blockCount = new AtomicInteger();

    new OfflineTask(
            TASK,
            new OfflineVersions(topology, _ -> topology),
            _ -> List.of(),
            store,
            takeSnapshot(state),
            watermarkMs,
            _ -> assertThat(blockCount.incrementAndGet()).as("blocks of timer calls").isOne())
        .processPendingRecords(new SliceQueues(directory));
  }

  /** Processes the offered records, and then the watermarks that they give the only task. */
  private static void drainWithWatermarks(ChainExecutor executor) {
    executor.drain(() -> false);
    executor.offerWatermarks(executor.createWatermarkReport().createSummary().links());
    executor.drain(() -> false);
  }

  private static Topology defineTopology(boolean hasWindow) {
    return Topology.createFirst(defineStages(hasWindow), /* isChainingEnabled= */ true, 1);
  }

  private static List<Stage> defineStages(boolean hasWindow) {
    var pipeline = new Pipeline();
    KeyedStream<Long, Message> messages =
        pipeline
            .readFrom("in")
            .trackEventTime("time", Message::timestampMs, Duration.ZERO, Duration.ofHours(1))
            .keyBy(Message::timestampMs, KeyType.LONG);
    KeyedStream<Long, ?> results =
        hasWindow
            ? messages
                .window(Windows.tumbling(Duration.ofMinutes(1)), Message::timestampMs)
                .aggregate("count", _ -> 1, Integer::sum, Codecs.INT)
            : messages;
    results.sinkTo("out", _ -> LARGE_MESSAGE);
    return pipeline.getStages();
  }

  static TaskSnapshot takeSnapshot(TaskState state) {
    return new TaskSnapshot(
        1,
        NOW_MS,
        List.of(),
        0,
        TaskSnapshot.ProducerSnapshot.EMPTY,
        List.of(),
        List.of(),
        List.of(),
        state.getTableNames(),
        state.getSchemas().takeSnapshot(),
        List.of());
  }

  /** Fires for each millisecond of event time since 1970. */
  private static final class PeriodicTimer implements KeyedProcessFunction<Long, Message, Long> {
    @Override
    public boolean usesEventTime() {
      return true;
    }

    @Override
    public void process(Message message, KeyedContext<Long, Long> context) {
      context.setTimer(1);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, Long> context) {
      context.setTimer(timeMs + 1);
    }
  }

  private final class CountingOutput implements ChainOutput {
    @Override
    public void appendHandoff(int targetChain, int targetShard, Encoder record) {
      throw new UnsupportedOperationException("the pipeline has one task");
    }

    @Override
    public void appendMessage(String topic, long timestampMs, Encoder message) {
      sentCount++;
    }
  }
}
