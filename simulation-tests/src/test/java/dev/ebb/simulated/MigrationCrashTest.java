package dev.ebb.simulated;

import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.MigrationStep;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Crashes each participant of a migration at each of its steps. */
class MigrationCrashTest {
  private enum Victim {
    SOURCE,
    TARGET,
    LEADER
  }

  static List<Arguments> listCases() {
    return Arrays.stream(MigrationStep.values())
        .flatMap(step -> Arrays.stream(Victim.values()).map(victim -> Arguments.of(victim, step)))
        .toList();
  }

  @ParameterizedTest(name = "{0} at {1}")
  @MethodSource("listCases")
  void survivesCrash(Victim victim, MigrationStep step) {
    var simulation = new Simulation(1);
    var scenario =
        new Scenario(
            simulation, new ClusterConfig(3, false, 5, 4, true, 1 << 20), new HashChainWorkload());
    SimulatedCluster cluster = scenario.getCluster();
    simulation.runFor(Duration.ofSeconds(2));
    cluster.scale(5);

    MigrationStep.Migration migration = step.runUntilReached(cluster).orElseThrow();
    SimulatedNode node =
        switch (victim) {
          case SOURCE -> migration.source();
          case TARGET -> migration.target();
          case LEADER -> cluster.getLeader();
        };
    node.stop(Machine::crash);
    simulation.runFor(Duration.ofSeconds(2));
    node.start();

    scenario.verifyCompletion();
  }
}
