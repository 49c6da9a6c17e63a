package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RandomFaultTest {
  private static final int FAULT_COUNT = 25;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("ebb.seedCount", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void convergesWithoutLeakingWorkers(long seed) {
    var cluster = new TestCluster(seed, 3, false);
    RandomGenerator random = cluster.simulation.getRandom();
    cluster.waitForWorkers(3);
    for (int i = 0; i < FAULT_COUNT; i++) {
      injectFault(cluster, random);
      runSupervised(cluster, random.nextInt(100, 4000));
    }
    int workerCount = random.nextInt(1, 6);
    cluster.scale(workerCount);
    runSupervised(cluster, 90_000);

    ClusterStatus status = cluster.waitForWorkers(workerCount);
    assertThat(status.waits()).isEmpty();
    assertThat(cluster.listRunningWorkers()).hasSize(workerCount);
    assertThat(cluster.listRunningWorkers().stream().map(cluster::getNode))
        .flatMap(FakeNode::listOwnRoutes)
        .hasSize(TestCluster.TASK_COUNT);
  }

  private static void injectFault(TestCluster cluster, RandomGenerator random) {
    List<Integer> nodes = cluster.listRunningNodes();
    int node = nodes.get(random.nextInt(nodes.size()));
    switch (random.nextInt(5)) {
      case 0 -> cluster.restartNode(node);
      case 1 -> cluster.electLeader(random.nextInt(3));
      case 2 -> cluster.scale(random.nextInt(1, 7));
      case 3 -> {
        cluster.getMachine(node).pause();
        cluster.runForMillis(random.nextInt(8000));
        cluster.getMachine(node).resume();
      }
      default -> {
        int other = (node + random.nextInt(1, 3)) % 3;
        cluster.simulation.partition(cluster.getMachine(node), cluster.getMachine(other));
        cluster.runForMillis(random.nextInt(8000));
        cluster.simulation.heal();
      }
    }
  }

  /** Runs the cluster, and restarts the nodes that learn that they are fenced. */
  private static void runSupervised(TestCluster cluster, int millis) {
    for (int elapsedMs = 0; elapsedMs < millis; elapsedMs += 500) {
      cluster.listRunningNodes().stream()
          .filter(id -> cluster.getNode(id).isFenced)
          .forEach(cluster::restartNode);
      cluster.runForMillis(500);
    }
  }
}
