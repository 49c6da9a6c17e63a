package dev.ebb.worker.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.worker.deploy.Topology;
import dev.ebb.worker.keyed.ShardSelector;
import dev.ebb.worker.keyed.TaskStates;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The pending records that a new version cannot process become dead letters. */
class VersionChangeTest {
  private static final TaskId SOURCE = new TaskId(0, 0);

  private record Handoff(TaskId target, Bytes record) {}

  private final List<Handoff> handoffs = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private Layout layout = Layout.EMPTY;

  @Test
  void keepsTheHandoffsToARemovedChain() {
    sendMessages(defineVersion(input -> addChain(input, Message::timestampMs)));
    receiveHandoffs(defineVersion(input -> input.sinkTo("out", message -> message)));
    assertThat(errors).hasSize(20).allMatch(error -> error.contains("version 2 has no stage"));
  }

  @Test
  void keepsTheHandoffsWhoseNewKeyBelongsToAnotherTask() {
    sendMessages(defineVersion(input -> addChain(input, Message::timestampMs)));
    receiveHandoffs(defineVersion(input -> addChain(input, _ -> 0L)));
    int ownerShard = new ShardSelector().selectShard(KeyType.LONG, 0L, layout.getShardCount(1));
    assertThat(errors)
        .isNotEmpty()
        .hasSameSizeAs(
            handoffs.stream().filter(handoff -> handoff.target.shard() != ownerShard).toList())
        .allMatch(error -> error.contains("selects the key 0"));
  }

  @Test
  void keepsTheBufferOfARemovedCombiningStage() {
    ChainExecutor first =
        sendMessages(
            defineVersion(
                input ->
                    addChain(
                        input.combine(
                            "merge",
                            message -> message.timestampMs() % 3,
                            (left, _) -> left,
                            Duration.ofHours(1)),
                        Message::timestampMs)));
    startBlock(
        SOURCE,
        defineVersion(input -> addChain(input, Message::timestampMs)),
        first.takeSnapshot());
    assertThat(errors).hasSize(3);
  }

  private static void addChain(Stream<Message> input, Function<Message, Long> keySelector) {
    input
        .startNewChain()
        .keyBy(keySelector, KeyType.LONG)
        .process("last", (_, _) -> {}, Codecs.LONG);
  }

  private Topology defineVersion(Consumer<Stream<Message>> definition) {
    var pipeline = new Pipeline();
    definition.accept(pipeline.readFrom("in"));
    Topology topology =
        Topology.createSuccessor(pipeline.getStages(), true, layout, ShardCounts.of(4));
    layout = topology.layout();
    return topology;
  }

  private ChainExecutor sendMessages(Topology topology) {
    ChainExecutor executor = startBlock(SOURCE, topology, List.of());
    for (long timestampMs = 0; timestampMs < 20; timestampMs++) {
      executor.offerMessage(new Message(null, null, List.of(), timestampMs));
    }
    executor.drain(() -> false);
    return executor;
  }

  private void receiveHandoffs(Topology topology) {
    var executors = new HashMap<TaskId, ChainExecutor>();
    for (Handoff handoff : handoffs) {
      ChainExecutor executor =
          executors.computeIfAbsent(handoff.target, task -> startBlock(task, topology, List.of()));
      executor.offerHandoff(handoff.record, 1);
      executor.drain(() -> false);
    }
  }

  private ChainExecutor startBlock(TaskId task, Topology topology, List<CombineBuffer> buffers) {
    var executor =
        new ChainExecutor(task, topology, TaskStates.openEmptyState(), new Output(), buffers);
    executor.beginBlock(0, 1);
    executor.drain(() -> false);
    return executor;
  }

  private final class Output implements ChainOutput {
    @Override
    public void appendHandoff(int targetChain, int targetShard, Encoder record) {
      handoffs.add(
          new Handoff(new TaskId(targetChain, targetShard), Bytes.wrap(record.toByteArray())));
    }

    @Override
    public void appendMessage(String topic, long timestampMs, Encoder message) {
      assertThat(topic).isEqualTo(Pipeline.DEAD_LETTER_TOPIC);
      errors.add(
          Message.CODEC.fromByteArray(message.toByteArray()).headers().get(1).value().decodeUtf8());
    }
  }
}
