package dev.ebb.runtime.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageGraphTest {
  private final Pipeline pipeline = new Pipeline();

  @Test
  void tracksEventTimeInTheSourceChainEvenWithoutChaining() {
    var timed = new Pipeline();
    timed
        .readFrom("in")
        .map("decode", Format.TEXT::readValue, Codecs.STRING)
        .map("parse", Long::valueOf, Codecs.LONG)
        .trackEventTime("time", time -> time, Duration.ZERO, Duration.ofSeconds(1));

    Topology topology = Topology.createFirst(timed.getStages(), /* isChainingEnabled= */ false, 4);

    assertThat(topology.graph().getChains()).hasSize(1);
  }

  @Test
  void chainsSourceWithFirstKeyAndSplitsAtEachLaterKey() {
    defineTwoKeys();

    assertThat(listChains(true)).containsExactly("in parse first second", "third out");
  }

  @Test
  void countsOnlyTheShortestOfAChainsCombinedPaths() {
    var first = addStage(keyStream(pipeline.readFrom("in")), "first");
    var second = addStage(keyStream(first), "second");
    var third = addStage(keyStream(second), "third");
    var early = second.combine("early", _ -> 0, (_, later) -> later, Duration.ofSeconds(1));
    var late = third.combine("late", _ -> 0, (_, later) -> later, Duration.ofSeconds(1));
    addStage(keyStream(early.union(late)), "totals");

    Layout layout = Topology.createFirst(pipeline.getStages(), true, 4).layout();

    assertThat(layout.chains()).hasSize(4);
    assertThat(layout.getPromptDepth()).isEqualTo(3);
  }

  @Test
  void givesInputsAndDetachedOutputsFewPartitionsInALargeCluster() {
    var first = addStage(keyStream(pipeline.readFrom("in").filter("parse", _ -> true)), "first");
    var second = addStage(keyStream(first), "second");
    second.sinkTo("attached", message -> message);
    second.startNewChain().sinkTo("detached", message -> message);
    Layout layout =
        Topology.createSuccessor(
                pipeline.getStages(),
                true,
                Layout.EMPTY,
                ShardCounts.of(ShardCounts.chooseShardCount(1000)))
            .layout();
    assertThat(layout.chains())
        .map(chain -> String.join(" ", chain.stageNames()))
        .containsExactly("in parse", "first", "second attached", "detached");
    assertThat(layout.listShardCounts()).containsExactly(250, 2000, 250, 63);
    assertThat(layout.withShardCount(600).listShardCounts()).containsExactly(250, 600, 75, 63);
    assertThatThrownBy(() -> layout.withShardCount(250)).hasMessageContaining("at least 251");
  }

  @Test
  void givesEachStageItsOwnChainWithoutChaining() {
    defineTwoKeys();

    assertThat(listChains(false)).containsExactly("in parse", "first", "second", "third out");
  }

  @Test
  void startsChainWhereSourcesMeetOrWhereAsked() {
    addStage(
        addStage(
                keyStream(pipeline.readFrom("left")).union(keyStream(pipeline.readFrom("right"))),
                "join")
            .startNewChain(),
        "after");

    assertThat(listChains(true)).containsExactly("left", "right", "join", "after");
  }

  @Test
  void rejectsRepeatedAndInvalidNames() {
    KeyedStream<Long, Message> stream = addStage(keyStream(pipeline.readFrom("in")), "stage");

    assertThatThrownBy(() -> addStage(stream, "stage"))
        .hasMessage("stage name 'stage' is used twice");
    assertThatThrownBy(() -> stream.sinkTo("in", message -> message))
        .hasMessageStartingWith("topic name 'in' is used twice");
    assertThatThrownBy(() -> stream.sinkTo("dead-letters", message -> message))
        .hasMessageContaining("reserved");
    assertThatThrownBy(() -> addStage(stream, "a/b")).hasMessageContaining("must match");
  }

  private void defineTwoKeys() {
    Stream<Message> parsed = pipeline.readFrom("in").filter("parse", _ -> true);
    addStage(keyStream(addStage(addStage(keyStream(parsed), "first"), "second")), "third")
        .sinkTo("out", message -> message);
  }

  private static KeyedStream<Long, Message> keyStream(Stream<Message> stream) {
    return stream.keyBy(Message::timestampMs, KeyType.LONG);
  }

  private static KeyedStream<Long, Message> addStage(
      KeyedStream<Long, Message> stream, String name) {
    return stream.process(name, (message, context) -> context.emit(message), Message.CODEC);
  }

  private List<String> listChains(boolean isChainingEnabled) {
    return Topology.createFirst(pipeline.getStages(), isChainingEnabled, 4)
        .layout()
        .chains()
        .stream()
        .map(chain -> String.join(" ", chain.stageNames()))
        .toList();
  }
}
