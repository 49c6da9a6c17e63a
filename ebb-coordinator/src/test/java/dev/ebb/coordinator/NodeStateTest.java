package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodeStateTest {
  private final TestCluster cluster = new TestCluster(1, 2, false);

  @Test
  void showsAWorkerAsStartingUnderTheIdOfAReleasedOne() {
    cluster.waitForWorkers(2);
    cluster.scale(1);
    cluster.waitForStatus(90, status -> status.workers() == 1);
    cluster.runForMillis(10_000);

    cluster.scale(2);

    assertThat(cluster.waitForStatus(30, status -> status.workers() == 2).nodes())
        .map(ClusterStatus.Node::state)
        .contains("starting")
        .doesNotContain("fenced");
    assertThat(cluster.waitForWorkers(2).nodes())
        .map(ClusterStatus.Node::state)
        .containsOnly("active");
  }
}
