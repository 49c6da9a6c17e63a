package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StatusBuilderTest {
  private final TestCluster cluster = new TestCluster(1, 3, false);

  @Test
  void dividesTheLoadOfAWorkerByItsCoreCount() {
    cluster.waitForWorkers(3);
    double singleCoreLoad = measureLoad();
    cluster.getNode(3).coreCount = 4;
    assertThat(measureLoad()).isPositive().isEqualTo(singleCoreLoad / 4);
  }

  private double measureLoad() {
    cluster.runForMillis(2000);
    return cluster.getStatus().nodes().stream()
        .filter(node -> node.id() == 3)
        .findAny()
        .orElseThrow()
        .load();
  }
}
