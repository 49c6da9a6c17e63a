package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.graph.Topology;
import org.junit.jupiter.api.Test;

class IngressLayoutTest {
  private final Pipeline pipeline = new Pipeline();
  private final KeyedStream<Long, Message> keyed =
      pipeline.readFrom("in").keyBy(Message::timestampMs, KeyType.LONG);

  @Test
  void keepsItsCountsIfTheFirstKeyLeadsToASink() {
    keyed.sinkTo("out", message -> message);

    Layout layout = createLayout(new ShardCounts(8, 4));

    assertThat(layout.getShardCounts()).isEqualTo(new ShardCounts(8, 4));
    assertThat(layout.withShardCount(6).getShardCounts()).isEqualTo(new ShardCounts(6, 4));
  }

  @Test
  void shrinksForAWarmUpWithTheSameChains() {
    keyed
        .process("first", (message, context) -> context.emit(message), Message.CODEC)
        .startNewChain()
        .sinkTo("out", message -> message);

    Layout layout = createLayout(new ShardCounts(2000, 250));

    assertThat(layout.withPartitionCount(4).listShardCounts()).containsExactly(4, 5, 2);
    assertThat(createLayout(new ShardCounts(24, 24)).withPartitionCount(4).listShardCounts())
        .containsExactly(4, 2);
  }

  private Layout createLayout(ShardCounts counts) {
    return Topology.createSuccessor(pipeline.getStages(), true, Layout.EMPTY, counts).layout();
  }
}
