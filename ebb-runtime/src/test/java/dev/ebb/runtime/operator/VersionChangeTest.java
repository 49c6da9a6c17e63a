package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.Table;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.ShardSelector;
import dev.ebb.runtime.keyed.TaskStates;
import dev.ebb.runtime.output.ChainOutput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A new version processes the pending records that it can, and the rest become dead letters. */
class VersionChangeTest {
  private static final TaskId SOURCE = new TaskId(0, 0);

  private record Handoff(TaskId target, Bytes record) {}

  private final List<Handoff> handoffs = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private final List<Message> deadLetters = new ArrayList<>();
  private final List<Long> processedTimestamps = new ArrayList<>();
  private Layout layout = Layout.EMPTY;

  @Test
  void keepsTheHandoffsToARemovedChain() {
    sendMessages(defineVersion(input -> addChain(input, Message::timestampMs)));
    receiveHandoffs(defineVersion(input -> input.sinkTo("out", message -> message)), 1);
    assertThat(errors).hasSize(20).allMatch(error -> error.contains("version 2 has no stage"));
  }

  @Test
  void forwardsTheHandoffsWhoseNewKeyBelongsToAnotherTask() {
    sendMessages(defineVersion(input -> addChain(input, Message::timestampMs)));
    Topology second = defineVersion(input -> addChain(input, _ -> 0L));
    Topology third = defineVersion(input -> addChain(input, _ -> 1L));
    assertThat(selectOwner(0)).isNotEqualTo(selectOwner(1));

    receiveHandoffs(second, 1);
    assertThat(handoffs).isNotEmpty().allMatch(handoff -> handoff.target.equals(selectOwner(0)));
    receiveHandoffs(third, 2);
    assertThat(handoffs).isNotEmpty().allMatch(handoff -> handoff.target.equals(selectOwner(1)));
    receiveHandoffs(third, 3);

    assertThat(handoffs).isEmpty();
    assertThat(errors).isEmpty();
    assertThat(processedTimestamps)
        .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 20).boxed().toList());
  }

  @Test
  void replaysTheHandoffsThatANewKeySelectorHasRejected() {
    sendMessages(defineVersion(input -> addChain(input, Message::timestampMs)));
    receiveHandoffs(defineVersion(input -> addChain(input, _ -> Long.parseLong("no key"))), 1);
    assertThat(errors).hasSize(20);
    errors.clear();

    Topology repaired = defineVersion(input -> addChain(input, _ -> 0L));
    for (Message deadLetter : List.copyOf(deadLetters)) {
      ChainExecutor executor = startBlock(selectOwner(1), repaired, List.of());
      executor.offerDeadLetters(List.of(deadLetter));
      executor.drain(() -> false);
    }
    assertThat(handoffs).allMatch(handoff -> handoff.target.equals(selectOwner(0)));
    receiveHandoffs(repaired, 3);

    assertThat(errors).isEmpty();
    assertThat(processedTimestamps).hasSize(20).doesNotHaveDuplicates();
  }

  @Test
  void keepsTheRowsToARemovedLookupOnlyInTheirTable() {
    sendMessages(defineVersion(input -> addLookup(input, addTable(input))));
    receiveHandoffs(defineVersion(VersionChangeTest::addTable), 1);
    // The 20 records to look up are dead letters in any case.
    assertThat(errors).hasSize(20);
  }

  private static Table<Map<Long, Long>> addTable(Stream<Message> input) {
    return input
        .keyBy(Message::timestampMs, KeyType.LONG)
        .toTable("rows", Message::timestampMs, Codecs.LONG);
  }

  private static void addLookup(Stream<Message> input, Table<Map<Long, Long>> table) {
    input
        .startNewChain()
        .keyBy(_ -> "key", KeyType.STRING)
        .lookUp("find", table, (_, _, _) -> {}, Codecs.LONG);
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

  private TaskId selectOwner(long key) {
    return new TaskId(
        1, new ShardSelector().selectShard(KeyType.LONG, key, layout.getShardCount(1)));
  }

  private void addChain(Stream<Message> input, Function<Message, Long> keySelector) {
    input
        .startNewChain()
        .keyBy(keySelector, KeyType.LONG)
        .process(
            "last", (message, _) -> processedTimestamps.add(message.timestampMs()), Codecs.LONG);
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

  private void receiveHandoffs(Topology topology, int senderVersion) {
    var executors = new HashMap<TaskId, ChainExecutor>();
    List<Handoff> received = List.copyOf(handoffs);
    handoffs.clear();
    for (Handoff handoff : received) {
      ChainExecutor executor =
          executors.computeIfAbsent(handoff.target, task -> startBlock(task, topology, List.of()));
      executor.offerHandoff(handoff.record, senderVersion);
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
      deadLetters.add(Message.CODEC.fromByteArray(message.toByteArray()));
      errors.add(
          deadLetters.getLast().headers().stream()
              .filter(header -> header.name().equals("error"))
              .findAny()
              .orElseThrow()
              .value()
              .decodeUtf8());
    }
  }
}
