package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.StateExport;
import dev.ebb.state.engine.TestCluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares stores with maps under random transactions, checkpoints, migrations and faults. */
final class StateModelTest {
  private static final int STEP_COUNT = 250;

  private ModelCluster cluster;
  private Simulation simulation;
  private RandomGenerator random;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void storesMatchTheModel(long seed) throws IOException {
    cluster = new ModelCluster(seed);
    simulation = cluster.simulation;
    random = simulation.getRandom();

    for (int step = 0; step < STEP_COUNT; step++) {
      ModelTask task = cluster.choose(cluster.tasks);
      switch (random.nextInt(16)) {
        case 0, 1, 2 -> task.startCheckpoint();
        case 3 -> task.recover();
        case 4 -> migrate(task);
        case 5 -> task.corruptCheckpointedFile();
        case 6 -> cluster.interruptObjectStore();
        case 7 -> simulation.runFor(Duration.ofMillis(random.nextInt(2000)));
        default -> task.runTransactions(random.nextInt(200), true);
      }
      // Its wait lets all background work finish, so half of the seeds leave it out.
      if (seed % 2 == 1 && step % 20 == 0) {
        task.saveWorkingSet();
      }
    }

    cluster.verifyAndCloseTasks();
  }

  private void migrate(ModelTask task) throws IOException {
    task.finishCheckpoint();
    CompletableFuture<StateExport> started = task.client.store.startExport();
    task.runTransactions(random.nextInt(10), false);
    StateExport export = simulation.await(started);
    Bytes directory = export.omitWorkingSet();
    Node targetNode = cluster.chooseNode();
    StoreClient target =
        targetNode.openInactive(task.id, ++task.epoch, export.getRuns(), task.node);
    var imported = new CompletableFuture<Boolean>();
    target.store.importWorkingSet(
        directory, (_, step) -> step.run(), () -> imported.complete(true));
    task.runTransactions(random.nextInt(50), true);
    simulation.await(imported);
    for (int remaining = random.nextInt(60); remaining > 0; remaining--) {
      target.store.importChunk(export.readChunk(random.nextInt(4000)));
      task.runTransactions(random.nextInt(3), random.nextBoolean());
    }
    if (random.nextInt(4) == 0) {
      target.store.close();
      export.close();
      task.client.store.setEpoch(task.epoch);
      return;
    }
    target.importRemainder(export, 4000);
    task.client.store.close();
    target.store.adoptWorkingSet(export.getWorkingSet());
    target.store.activate();
    task.client = target;
    task.node = targetNode;
  }
}
