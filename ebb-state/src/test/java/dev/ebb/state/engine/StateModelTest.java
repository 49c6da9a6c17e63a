package dev.ebb.state.engine;

import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares stores with maps under random transactions, checkpoints, recoveries and faults. */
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
        case 3, 4 -> task.recover();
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
}
