package dev.ebb.testkit;

import dev.ebb.api.Format;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.ChainOutput;
import dev.ebb.state.StateUnavailableException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The first task of a pipeline, which restarts before each block and drops its handoffs. */
final class SingleTask implements ChainOutput {
  static final long START_MS = 1_800_000_000_000L;

  /** If present, it causes cache misses and yields. */
  @Nullable RandomGenerator faults;

  private final InMemoryTaskStore store = new InMemoryTaskStore();
  private final Map<String, List<String>> textsByTopic = new HashMap<>();
  private Topology topology;
  private TaskState state;
  private long timeMs = START_MS;
  private long blockNumber;
  private @Nullable ChainExecutor lastExecutor;

  SingleTask(int shardCount, List<String> tableNames, Consumer<Pipeline> definition) {
    var pipeline = new Pipeline();
    definition.accept(pipeline);
    this(Topology.createFirst(pipeline.getStages(), true, shardCount), tableNames);
  }

  SingleTask(Topology topology, List<String> tableNames) {
    this.topology = topology;
    state = new TaskState(store, tableNames, Map.of());
  }

  Topology getTopology() {
    return topology;
  }

  void setTopology(Topology topology) {
    this.topology = topology;
  }

  void advanceTime(long durationMs) {
    advanceTime(Revision.LATEST, durationMs);
  }

  void advanceTime(Revision revision, long durationMs) {
    timeMs += durationMs;
    runBlock(revision);
  }

  void runBlock(Revision revision, String... texts) {
    state = state.createDetachedView();
    lastExecutor = new ChainExecutor(new TaskId(0, 0), topology, state, this, List.of());
    runBlockWithoutRestart(revision, texts);
  }

  void runBlockWithoutRestart(Revision revision, String... texts) {
    ChainExecutor executor = Objects.requireNonNull(lastExecutor);
    executor.setRevision(revision);
    executor.beginBlock(blockNumber++, timeMs);
    drainExecutor(executor);
    Arrays.stream(texts).map(Format.TEXT::toMessage).forEach(executor::offerMessage);
    drainExecutor(executor);
    executor.finishBlock();
  }

  List<String> getTexts(String topic) {
    return textsByTopic.computeIfAbsent(topic, _ -> new ArrayList<>());
  }

  @Override
  public void appendHandoff(int targetChain, int targetShard, Encoder record) {}

  @Override
  public void appendMessage(String topic, long timestampMs, Encoder encoded) {
    Bytes value = Message.CODEC.fromByteArray(encoded.toByteArray()).value();
    getTexts(topic).add(value == null ? "" : value.decodeUtf8());
  }

  private void drainExecutor(ChainExecutor executor) {
    if (faults != null) {
      store.clearCache();
    }
    for (boolean isDrained = false; !isDrained; ) {
      try {
        isDrained = executor.drain(() -> faults != null && faults.nextBoolean());
      } catch (StateUnavailableException _) {
        // The store has cached the key, so the repeated call gets further.
      }
    }
  }
}
