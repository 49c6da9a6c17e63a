package dev.ebb.state.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulation.Simulation;
import dev.ebb.state.engine.TestCluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Nodes with caches from tiny to ample, and the tasks of a randomized test. */
final class ModelCluster {
  final Simulation simulation;
  final RandomGenerator random;
  final List<ModelTask> tasks;
  private final List<Node> nodes = new ArrayList<>();

  ModelCluster(long seed) {
    var cluster = new TestCluster(seed);
    simulation = cluster.simulation;
    random = simulation.getRandom();
    for (long cacheBytes : new long[] {8 << 10, 128 << 10, 2 << 20}) {
      var indexLimits =
          new IndexLimits(1 << random.nextInt(6), 1 << random.nextInt(14), 1 << random.nextInt(14));
      nodes.add(cluster.addNode(cacheBytes, indexLimits));
      nodes.getLast().getDisk().setCacheMissPeriod(random.nextInt(4));
    }
    tasks = List.of(new ModelTask(this, 0), new ModelTask(this, 1), new ModelTask(this, 2));
  }

  Node chooseNode() {
    return choose(nodes);
  }

  <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  void interruptObjectStore() {
    simulation.getObjectStore().setAvailable(false);
    Duration duration = Duration.ofMillis(random.nextInt(3000));
    nodes
        .getFirst()
        .machine
        .getLoop()
        .schedule(duration, () -> simulation.getObjectStore().setAvailable(true));
  }

  /** Checks each task before and after a recovery, and that closing it leaves nothing behind. */
  void verifyAndCloseTasks() throws IOException {
    for (ModelTask task : tasks) {
      task.assertAllKeys();
      task.finishCheckpoint();
      task.startCheckpoint();
      task.finishCheckpoint();
      task.recover();
      task.assertAllKeys();
      task.client.store.close();
    }
    simulation.runFor(Duration.ofHours(26));
    for (Node node : nodes) {
      assertThat(node.engine.getCachedBytes()).isZero();
      assertThat(node.engine.getIndexCache().getPageBytes()).isZero();
      assertThat(node.getDisk().listFiles()).isEmpty();
    }
  }
}
