package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.metadata.Deployment.ChainDescriptor;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReshardedLayoutTest {
  @Test
  void chainOfARemovedInputTopicKeepsThePartitionCount() {
    var layout =
        new Layout(
            2,
            List.of(
                new ChainDescriptor(List.of(), 4, false, List.of()),
                new ChainDescriptor(List.of("payments"), 4, true, List.of())),
            List.of(describeInput("orders", 0).markRemoved(), describeInput("payments", 1)),
            List.of());

    assertThat(layout.withShardCount(6).getShardCounts()).isEqualTo(new ShardCounts(6, 6));
  }

  private static Layout.StageDescriptor describeInput(String topic, int chain) {
    return new Layout.StageDescriptor(
        topic, Layout.Kind.INPUT_TOPIC, chain, null, "", List.of(), false);
  }
}
