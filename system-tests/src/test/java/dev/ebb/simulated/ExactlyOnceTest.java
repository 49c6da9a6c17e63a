package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks every output of a loaded cluster that scales and fails. */
class ExactlyOnceTest {
  private SimulatedCluster cluster;
  private Simulation simulation;
  private HashChainWorkload workload;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void scalesOutAndIn(boolean isChainingEnabled) {
    startCluster(1, isChainingEnabled);
    cluster.scale(SimulatedCluster.MAX_WORKERS);
    cluster.waitUntil(status -> status.nodes().stream().allMatch(node -> node.tasks() > 0));
    cluster.scale(SimulatedCluster.MIN_WORKERS);
    cluster.waitUntil(status -> status.workers() == SimulatedCluster.MIN_WORKERS);
    workload.finishAndVerify();
    assertThat(cluster.getStatus().migrations().completed()).isGreaterThanOrEqualTo(6);
    assertThat(cluster.getStatus().migrations().maxPauseMs()).isBetween(1, 300);
  }

  @Test
  void survivesPowerLossOfAllMachines() {
    startCluster(2, true);
    cluster.restartAll();
    simulation.runFor(Duration.ofSeconds(10));
    workload.finishAndVerify();
  }

  @Test
  void deletesSupersededCheckpoints() throws IOException {
    startCluster(3, true);
    cluster.scale(SimulatedCluster.MAX_WORKERS);
    simulation.runFor(Duration.ofSeconds(40));
    workload.finishAndVerify();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(simulation.getObjectStore().listObjects("tasks/"))
        .filteredOn(name -> name.endsWith(".manifest"))
        .hasSize(cluster.getStatus().tasks().total());
  }

  /** Run more seeds with {@code -Debb.seeds=N}, from {@code -Debb.firstSeed}. */
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("ebb.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("ebb.seeds", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void survivesRandomFaultsDuringMigrations(long seed) {
    startCluster(seed, seed % 4 != 0);
    RandomGenerator random = simulation.getRandom();
    for (int round = 0; round < 8; round++) {
      cluster.scale(random.nextInt(SimulatedCluster.MIN_WORKERS, SimulatedCluster.MAX_WORKERS + 1));
      runUntilMigrationOrTimeout();
      injectFault(random.nextInt(7), Duration.ofMillis(random.nextInt(100, 6000)));
      simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
    }
    workload.finishAndVerify();
  }

  private void startCluster(long seed, boolean isChainingEnabled) {
    cluster = new SimulatedCluster(seed, HashChainWorkload.createPipeline(), isChainingEnabled);
    simulation = cluster.getSimulation();
    workload = new HashChainWorkload(cluster);
    simulation.runFor(Duration.ofSeconds(5));
  }

  private void runUntilMigrationOrTimeout() {
    for (int step = 0; step < 300 && cluster.getStatus().migrations().inProgress() == 0; step++) {
      simulation.runFor(Duration.ofMillis(10));
    }
    simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(60)));
  }

  private void injectFault(int kind, Duration duration) {
    SimulatedNode node = cluster.chooseBusyNode();
    Machine machine = node.getMachine();
    switch (kind) {
      case 0 -> runBetween(node::crash, duration, node::start);
      case 1 -> runBetween(machine::pause, duration, machine::resume);
      case 2 ->
          runBetween(
              () -> simulation.partition(machine, cluster.getCoordinatorMachine()),
              duration,
              simulation::heal);
      case 3 ->
          runBetween(
              () ->
                  cluster.getNodes().stream()
                      .filter(peer -> peer != node)
                      .forEach(peer -> simulation.partition(machine, peer.getMachine())),
              duration,
              simulation::heal);
      case 4 ->
          runBetween(
              () -> simulation.getObjectStore().setAvailable(false),
              duration,
              () -> simulation.getObjectStore().setAvailable(true));
      case 5 -> cluster.restartCoordinator(duration);
      default -> cluster.restartAll();
    }
  }

  private void runBetween(Runnable fault, Duration duration, Runnable repair) {
    fault.run();
    simulation.runFor(duration);
    repair.run();
  }
}
