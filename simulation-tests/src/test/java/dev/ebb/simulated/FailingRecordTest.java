package dev.ebb.simulated;

import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulation.Fuzzer;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailingRecordTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void keepsAllOtherResultsExact(long seed) {
    var simulation = new Simulation(seed);
    new FailingRecordScenario(simulation, ClusterConfig.draw(simulation.getRandom()))
        .runAndVerify();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Fuzzer.scaleCount(4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void keepsAllResultsExactWhileStoppedTasksSpill(int seed) {
    var simulation = new Simulation(seed);
    new FailingRecordScenario(simulation, ClusterConfig.draw(simulation.getRandom()))
        .runAndVerify(Duration.ofSeconds(45));
  }

  /** This seed once had slow calls after a stalled read, which together exceeded the timeout. */
  @Test
  void timesEachSpeculativeCallSeparately() {
    Scenario.runRandomScenario(new Simulation(7_310_005));
  }
}
