package dev.ebb.simulated;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Chooser;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulated.fault.MigrationStep;
import dev.ebb.simulated.fault.Schedules;
import dev.ebb.simulated.workload.DiamondWorkload;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulated.workload.NondeterministicWorkload;
import dev.ebb.simulated.workload.TimerWorkload;
import dev.ebb.simulated.workload.Workload;
import dev.ebb.simulated.workload.WriteHeavyWorkload;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run: a cluster, a workload and faults, all of which follow from the simulation's seed. */
final class Scenario {
  private static final Logger LOG = LoggerFactory.getLogger(Scenario.class);
  private static final int SCHEDULE_COUNT = 4;

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final Faults faults;
  private final Chooser chooser;

  /** Starts a cluster and its client. */
  Scenario(Simulation simulation, ClusterConfig config, Workload workload) {
    LOG.info("Running {} on {}", workload.getClass().getSimpleName(), config);
    this.simulation = simulation;
    cluster = new SimulatedCluster(simulation, config, workload.createPipeline());
    client = new SimulatedClient(cluster, workload);
    faults = new Faults(cluster);
    chooser = new Chooser(cluster);
  }

  /** Draws a scenario and runs it. Any exception or error means that the seed has failed. */
  static void runRandomScenario(Simulation simulation) {
    RandomGenerator random = simulation.getRandom();
    Workload workload =
        switch (random.nextInt(13)) {
          case 0, 1, 2 -> new HashChainWorkload();
          case 3, 4, 5 -> new DiamondWorkload();
          case 6, 7, 8 -> new TimerWorkload();
          case 9, 10, 11 -> new WriteHeavyWorkload();
          default -> new NondeterministicWorkload();
        };
    var scenario = new Scenario(simulation, ClusterConfig.draw(random), workload);
    if (workload instanceof NondeterministicWorkload) {
      scenario.verifyDivergenceIsDetected();
    } else {
      scenario.runSchedules();
      scenario.verifyCompletion();
    }
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  /** Ends the faults and the input. All outputs must then arrive, and read the same again. */
  void verifyCompletion() {
    LOG.info("Ending all faults");
    faults.repairAll();
    simulation.runFor(Duration.ofSeconds(1));
    client.setActiveKeyCount(0);
    cluster.waitUntil("all events are acknowledged", client::isFullyAcknowledged);
    cluster.waitUntil("all outputs arrive", client::isComplete);
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    cluster.waitUntil("all outputs can be read again", client.startConsumers());
    require(client.isComplete(), "further outputs arrived after the expected ones");
  }

  /**
   * Crashes an owner once its outputs are old enough for their checksums to be in the log. The
   * replay must then give the same outputs, or stop and name the stage.
   */
  void verifyDivergenceIsDetected() {
    simulation.runFor(chooser.drawDuration(200, 3000));
    chooser.changeWorkerCount();
    SimulatedNode victim =
        MigrationStep.HANDOVER
            .runUntilReached(cluster)
            .map(MigrationStep.Migration::target)
            .orElseGet(chooser::chooseOwner);
    client.setActiveKeyCount(0);
    cluster.waitUntil("all outputs arrive", client::isComplete);
    simulation.runFor(Duration.ofMillis(300));
    faults.crashNode(victim, Duration.ofMillis(500));
    simulation.runFor(Duration.ofSeconds(3));
    cluster.waitForStatus(
        "all tasks run or stop",
        status -> status.tasks().running() + status.tasks().stopped() == status.tasks().total());
    cluster.tryWaitUntil(client.startConsumers(), Duration.ofSeconds(2));
    String stage = "stage '" + NondeterministicWorkload.STAGE_NAME + "'";
    cluster.waitForStatus(
        "each stopped task names " + stage,
        status ->
            status.tasks().stopped() == 0
                || status.waits().stream().anyMatch(reason -> reason.contains(stage)));
  }

  private void runSchedules() {
    var schedules = new Schedules(cluster, client, faults);
    for (int count = 0; count < SCHEDULE_COUNT; count++) {
      simulation.runFor(chooser.drawDuration(200, 5000));
      schedules.runSchedule(schedules.drawKind());
    }
    simulation.runFor(chooser.drawDuration(1000, 6000));
  }
}
