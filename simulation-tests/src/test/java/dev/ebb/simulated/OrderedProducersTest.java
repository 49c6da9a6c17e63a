package dev.ebb.simulated;

import dev.ebb.simulated.ordered.OrderedScenario;
import dev.ebb.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Ordered producers get the same windows, pairs and lookups with faults as without. */
class OrderedProducersTest {
  @Test
  void givesExpectedOutputsWithoutFaults() {
    new OrderedScenario(new Simulation(Campaign.FIRST_ORDERED_SEED)).verifyOutputs();
  }

  @ParameterizedTest
  @EnumSource
  void givesExpectedOutputsDespiteStep(OrderedScenario.Step step) throws Exception {
    var scenario = new OrderedScenario(new Simulation(Campaign.FIRST_ORDERED_SEED));
    scenario.runStep(step);
    scenario.verifyOutputs();
  }
}
