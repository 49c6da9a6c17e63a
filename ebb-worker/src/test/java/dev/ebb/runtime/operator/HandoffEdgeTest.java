package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.handoff.HandoffRun;
import dev.ebb.runtime.handoff.SliceWriter;
import dev.ebb.worker.format.Input;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** On each kind of edge, a {@link HandoffRun} must have the effect of its encoded handoffs. */
class HandoffEdgeTest {
  private static final int RECORD_COUNT = 600;

  private interface First {
    record Item(int id, String name) {}
  }

  private interface Second {
    record Item(long id, String name, @Nullable String note) {}
  }

  @Test
  void reachesAChainWithoutKeys() {
    Topology topology =
        createFirst(pipeline -> print(SingleTask.readWords(pipeline).startNewChain()));

    assertThat(compareForms(topology, topology).outputs).hasSize(RECORD_COUNT);
  }

  @Test
  void carriesSendTimes() {
    Topology topology =
        createFirst(
            pipeline ->
                print(
                    readItems(pipeline)
                        .keyBy(item -> item.id() % 100, KeyType.INT)
                        .deduplicate(Duration.ofMinutes(1))
                        .keepFirst("unique")));

    assertThat(compareForms(topology, topology).outputs).hasSize(100);
  }

  @Test
  void reachesAVersionWithOtherFields() {
    Topology sender = createFirst(HandoffEdgeTest::printByName);
    Topology receiver =
        createSuccessor(
            sender,
            pipeline ->
                print(
                    SingleTask.readWords(pipeline)
                        .keyBy(word -> word, KeyType.STRING)
                        .<Second.Item>process(
                            "items", (_, _) -> {}, Codecs.ofRecord(Second.Item.class))
                        .keyBy(Second.Item::name, KeyType.STRING)));

    assertThat(compareForms(sender, receiver).outputs)
        .hasSize(RECORD_COUNT)
        .startsWith(new Second.Item(0, "item-0", null).toString());
  }

  @Test
  void becomesDeadLettersAfterItsLinkIsRemoved() {
    Topology sender = createFirst(HandoffEdgeTest::printByName);
    Topology receiver = createSuccessor(sender, pipeline -> print(readItems(pipeline)));

    assertThat(compareForms(sender, receiver).deadLetters).hasSize(RECORD_COUNT);
  }

  /** Returns the task that has read the runs. */
  private static SingleTask compareForms(Topology sender, Topology receiver) {
    var source = new SingleTask(sender, 0, List.of());
    source.runWords(
        0, IntStream.range(0, RECORD_COUNT).mapToObj(Integer::toString).toArray(String[]::new));
    var encoded = new Encoder();
    source.handoffs.forEach(encoded::writeBytes);
    var runs = new ArrayList<Input.Slice>();
    SliceWriter.writeSlices(
        source.handoffBuffer,
        /* packsTexts= */ true,
        (chain, shard, recordCount, payload) ->
            runs.add(
                new Input.Slice(
                    new TaskId(0, 0), new TaskId(chain, shard), 0, 1, recordCount, 0, payload)));
    assertThat(runs).hasSize(1);
    Input.Slice run = runs.getFirst();
    assertThat(HandoffRun.startsWithRun(run.payload())).isTrue();

    var expected = new SingleTask(receiver, 1, List.of());
    expected.runBlock(
        1, new Input.Slice(run.source(), run.target(), 0, 1, RECORD_COUNT, 0, encoded.asBytes()));
    var actual = new SingleTask(receiver, 1, List.of());
    actual.runBlock(1, run);

    assertThat(actual.outputs).isEqualTo(expected.outputs);
    assertThat(actual.deadLetters.stream().map(Message::value).toList())
        .isEqualTo(expected.deadLetters.stream().map(Message::value).toList());
    assertThat(actual.executor.getChecksums()).isEqualTo(expected.executor.getChecksums());
    return actual;
  }

  private static void printByName(Pipeline pipeline) {
    print(readItems(pipeline).keyBy(First.Item::name, KeyType.STRING));
  }

  private static Stream<First.Item> readItems(Pipeline pipeline) {
    return SingleTask.readWords(pipeline)
        .keyBy(word -> word, KeyType.STRING)
        .process(
            "items",
            (word, context) -> context.emit(new First.Item(Integer.parseInt(word), "item-" + word)),
            Codecs.ofRecord(First.Item.class));
  }

  private static void print(Stream<?> items) {
    items.map("print", Object::toString, Codecs.STRING).sinkTo("results", Format.TEXT::toMessage);
  }

  private static Topology createFirst(Consumer<Pipeline> definition) {
    var pipeline = new Pipeline();
    definition.accept(pipeline);
    return Topology.createFirst(pipeline.getStages(), true, 1);
  }

  private static Topology createSuccessor(Topology previous, Consumer<Pipeline> definition) {
    var pipeline = new Pipeline();
    definition.accept(pipeline);
    return Topology.createSuccessor(
        pipeline.getStages(), true, previous.layout(), new ShardCounts(1, 1));
  }
}
