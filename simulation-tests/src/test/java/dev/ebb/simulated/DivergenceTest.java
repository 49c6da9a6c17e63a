package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulation.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay that gives other outputs than the first run must stop its task, and say where. */
class DivergenceTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void stopsTaskWhoseLastBlocksDiverge(long seed) {
    var config = new ClusterConfig(1, false, 4, 4, true, 1 << 20);

    var scenario = new DivergenceScenario(new Simulation(seed), config);

    assertThat(scenario.runAndCountStoppedTasks()).isPositive();
  }
}
