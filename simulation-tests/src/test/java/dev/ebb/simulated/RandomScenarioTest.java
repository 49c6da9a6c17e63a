package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulation.Simulation;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixed quick set of seeds. {@code tools/simulate} runs any others. */
class RandomScenarioTest {
  static LongStream listSeeds() {
    // The last two silence a worker that has just one peer, which must not be fenced in its place.
    return LongStream.concat(LongStream.range(0, 30), LongStream.of(2_021_423, 2_090_727));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void passesSeed(long seed) {
    computeTraceHash(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {100, 101, 102, 103})
  void replaysSeedExactly(long seed) {
    assertThat(computeTraceHash(seed)).isEqualTo(computeTraceHash(seed));
  }

  @Test
  void givesEachSeedItsOwnTrace() {
    assertThat(computeTraceHash(104)).isNotEqualTo(computeTraceHash(105));
  }

  private static long computeTraceHash(long seed) {
    var simulation = new Simulation(seed);
    Scenario.runRandomScenario(simulation);
    return simulation.getTraceHash();
  }
}
