package dev.ebb.simulated;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Chooser;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulated.fault.Schedules;
import dev.ebb.simulated.workload.BackpressureWorkload;
import dev.ebb.simulated.workload.DiamondWorkload;
import dev.ebb.simulated.workload.Event;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulated.workload.OperatorWorkload;
import dev.ebb.simulated.workload.ReducingWorkload;
import dev.ebb.simulated.workload.TableWorkload;
import dev.ebb.simulated.workload.TimerWorkload;
import dev.ebb.simulated.workload.UpgradeWorkload;
import dev.ebb.simulated.workload.WindowWorkload;
import dev.ebb.simulated.workload.Workload;
import dev.ebb.simulated.workload.WriteHeavyWorkload;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run: a cluster, a workload and faults, all of which follow from the simulation's seed. */
final class Scenario {
  private static final Logger LOG = LoggerFactory.getLogger(Scenario.class);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final Faults faults;
  private final Chooser chooser;
  private final Schedules schedules;

  /** Starts a cluster and its client. */
  Scenario(Simulation simulation, ClusterConfig config, Workload workload) {
    LOG.info("Running {} on {}", workload.getClass().getSimpleName(), config);
    this.simulation = simulation;
    cluster = new SimulatedCluster(simulation, config, workload.createPipeline());
    if (workload instanceof OperatorWorkload operators) {
      operators.setServiceLoop(cluster.getLoop());
    }
    client = new SimulatedClient(cluster, workload);
    faults = new Faults(cluster);
    chooser = new Chooser(cluster);
    schedules = new Schedules(cluster, client, faults);
  }

  /** Draws a scenario and runs it. Any exception or error means that the seed has failed. */
  static void runRandomScenario(Simulation simulation) {
    RandomGenerator random = simulation.getRandom();
    ClusterConfig config = drawConfig(random);
    int kind = random.nextInt(20);
    if (kind == 0) {
      new DivergenceScenario(simulation, config).runAndCountStoppedTasks();
      return;
    }
    if (kind == 1) {
      new DivergenceScenario(simulation, config).runWithDivergenceBeforeHandover();
      return;
    }
    if (kind == 2) {
      new FailingRecordScenario(simulation, config).runAndVerify();
      return;
    }
    Workload workload = drawWorkload(random, config);
    var scenario = new Scenario(simulation, config, workload);
    if (workload instanceof ReducingWorkload reducing && random.nextBoolean()) {
      reducing.setBlocker(scenario.cluster::blockRunningWorker);
    }
    scenario.runSchedules();
    scenario.verifyCompletion();
    if (random.nextInt(4) == 0) {
      scenario.verifySafetyBeyondFaultLimit();
    } else if (random.nextInt(8) == 0) {
      scenario.verifyGarbageCollection();
    }
  }

  /**
   * Like {@link #runRandomScenario}, with a deploy every few seconds, whether the last has ended or
   * not.
   */
  static void runDeployScenario(Simulation simulation) {
    RandomGenerator random = simulation.getRandom();
    ClusterConfig config = drawConfig(random);
    // Without chaining, a stage that is added between two others is a new chain, which is refused.
    Workload workload =
        config.isChainingEnabled() && random.nextInt(4) > 0
            ? new UpgradeWorkload()
            : random.nextBoolean() ? new WindowWorkload() : drawWorkload(random, config);
    new Scenario(simulation, config, workload).runDeploys(workload);
  }

  private static ClusterConfig drawConfig(RandomGenerator random) {
    ClusterConfig drawn = ClusterConfig.draw(random);
    ClusterConfig config = random.nextInt(6) == 0 ? drawn.withoutStandbys() : drawn;
    return random.nextInt(4) == 0 ? config.withIngressChains() : config;
  }

  private static Workload drawWorkload(RandomGenerator random, ClusterConfig config) {
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> new HashChainWorkload();
      case 3, 4 -> new DiamondWorkload();
      case 5 -> new TableWorkload(config.isChainingEnabled());
      case 6, 7 -> new TimerWorkload();
      case 8 -> new WindowWorkload();
      case 9, 10 -> new WriteHeavyWorkload();
      case 11 -> new OperatorWorkload();
      case 12, 13, 14 -> new ReducingWorkload();
      default -> new BackpressureWorkload();
    };
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  Faults getFaults() {
    return faults;
  }

  /** Runs one schedule, after a random time without new faults. */
  void runSchedule(Schedules.Kind kind) {
    simulation.runFor(chooser.drawDuration(200, 5000));
    schedules.runSchedule(kind);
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

  /** It takes minutes of virtual time, since a survey of other workers' bundles is rare. */
  void verifyGarbageCollection() {
    require(
        cluster.tryWaitUntil(() -> !cluster.hasUnusedBundle(), Duration.ofMinutes(3)),
        "a bundle remains that no checkpoint refers to");
  }

  private void runDeploys(Workload workload) {
    client.followAddedPartitions();
    Cancellable deploys =
        cluster
            .getLoop()
            .schedulePeriodically(
                chooser.drawDuration(1000, 12_000),
                () -> cluster.deployPipeline(workload::createVersion));
    runSchedules();
    deploys.cancel();
    faults.repairAll();
    cluster.waitForDeploy();
    verifyCompletion();
  }

  /** Requires no progress. The client still checks every record that it gets. */
  private void verifySafetyBeyondFaultLimit() {
    client.setActiveKeyCount(Event.KEY_COUNT);
    simulation.runFor(chooser.drawDuration(500, 6000));
    if (schedules.tryLoseTwoDisks()) {
      simulation.runFor(Duration.ofSeconds(12));
      cluster.tryWaitUntil(client.startConsumers(), Duration.ofSeconds(3));
    }
  }

  /** In some runs, widens the windows between the steps of every protocol. */
  private void slowDownEnvironment() {
    RandomGenerator random = simulation.getRandom();
    List<SimulatedNode> nodes = cluster.listNodes(_ -> true);
    if (random.nextInt(3) == 0) {
      faults.delayLinks(nodes, nodes, chooser.drawDuration(1, 30), Faults.UNTIL_REPAIRED);
    }
    if (random.nextInt(3) == 0) {
      Duration maxDelay = chooser.drawDuration(1, 50);
      nodes.forEach(node -> faults.delayIo(node, maxDelay, Faults.UNTIL_REPAIRED));
    }
    if (random.nextInt(3) == 0) {
      nodes.forEach(node -> node.getMachine().setPreemptionPeriod(100));
    }
    int cacheMissPeriod = random.nextInt(4);
    nodes.forEach(node -> node.getStateDisk().setCacheMissPeriod(cacheMissPeriod));
  }

  private void runSchedules() {
    slowDownEnvironment();
    // The longer runs reach merges, repairs and the reuse of segment files.
    for (int count = simulation.getRandom().nextInt(10) == 0 ? 12 : 4; count > 0; count--) {
      runSchedule(schedules.drawKind());
    }
    simulation.runFor(chooser.drawDuration(1000, 6000));
  }
}
