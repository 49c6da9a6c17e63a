package dev.ebb.runtime.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardCountSelectorTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "6, 3", "24, 8", "72, 9", "256, 32"})
  void givesLaterChainsFewShardsByDefault(int shardCount, int expectedCount) {
    Layout layout = createLayout(Layout.EMPTY, shardCount, Map.of(), "first", "second");

    assertThat(layout.listShardCounts()).containsExactly(shardCount, expectedCount);
  }

  @Test
  void keepsTheProportionOfARequestedCountInARestore() {
    Layout layout =
        createLayout(Layout.EMPTY, 72, Map.of("second", 36), "first", "second", "third");

    assertThat(layout.listShardCounts()).containsExactly(72, 36, 9);
    assertThat(layout.withShardCount(24).listShardCounts()).containsExactly(24, 12, 8);
  }

  @Test
  void appliesARequestedCountToTheNewChainOfADeploy() {
    Layout first = createLayout(Layout.EMPTY, 72, Map.of("second", 2), "first", "second");

    Layout second = createLayout(first, 72, Map.of("third", 20), "first", "second", "third");

    assertThat(second.listShardCounts()).containsExactly(72, 2, 20);
    assertThatThrownBy(() -> createLayout(first, 72, Map.of("second", 4), "first", "second"))
        .hasMessageContaining("has 2 shards, not 4");
  }

  @Test
  void refusesCountsThatCannotApply() {
    assertThatThrownBy(() -> createLayout(Layout.EMPTY, 8, Map.of("secnod", 2), "first", "second"))
        .hasMessageContaining("does not have: [secnod]");
    assertThatThrownBy(() -> createLayout(Layout.EMPTY, 8, Map.of("first", 2), "first", "second"))
        .hasMessageContaining("has 8 shards, not 2");
    assertThatThrownBy(() -> createLayout(Layout.EMPTY, 8, Map.of("second", 9), "first", "second"))
        .hasMessageContaining("must be from 1 to the first chain's, 8, but is 9");
    assertThatThrownBy(
            () -> createLayout(Layout.EMPTY, 8, Map.of("second", 2, "out", 3), "first", "second"))
        .hasMessageContaining("form one chain");
  }

  private static Layout createLayout(
      Layout previous, int shardCount, Map<String, Integer> countsByStage, String... stageNames) {
    var pipeline = new Pipeline();
    Stream<Message> stream = pipeline.readFrom("in");
    for (String name : stageNames) {
      stream =
          stream
              .keyBy(Message::timestampMs, KeyType.LONG)
              .process(name, (message, context) -> context.emit(message), Message.CODEC);
    }
    stream.sinkTo("out", message -> message);
    var counts = new ShardCounts(shardCount, shardCount, countsByStage);
    return Topology.createSuccessor(pipeline.getStages(), true, previous, counts).layout();
  }
}
