package dev.ebb.simulated.ordered;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.backup.Restore;
import dev.ebb.backup.Transfers;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedBackups;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.fault.Chooser;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulated.fault.RandomFaults;
import dev.ebb.simulation.SimulatedObjectStore;
import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run in which no fault may change a window, a pair or a lookup of {@link OrderedFeeds}. */
public final class OrderedScenario {
  private static final Logger LOG = LoggerFactory.getLogger(OrderedScenario.class);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration LONG_OUTAGE_DURATION = Duration.ofMinutes(10);
  private static final int OVERLOAD_RECORD_BYTES = 48 << 10;
  private static final Set<Step> COSTLY_STEPS = Set.of(Step.LONG_OUTAGE, Step.RESHARDING);

  /** What a run does to its cluster. The first ones return at once, so that they overlap. */
  public enum Step {
    PAUSE,
    KILL,
    LINK_FAILURE,
    CLOCK_JUMP,
    RANDOM_FAULT,
    MIGRATION,
    SLOW_CALL,
    OVERLOAD,
    LONG_OUTAGE,
    RESHARDING
  }

  private final RandomGenerator random;
  private final Duration maxDisorder;
  private final OrderedWorkload workload;
  private SimulatedCluster cluster;
  private OrderedFeeds feeds;
  private Faults faults;
  private RandomFaults randomFaults;
  private Chooser chooser;
  private Duration nextCallDuration = Duration.ZERO;

  /** Draws a cluster and its pipeline's settings, and starts the feeds. */
  public OrderedScenario(Simulation simulation) {
    random = simulation.getRandom();
    maxDisorder = Duration.ofSeconds(random.nextInt(2, 6));
    var settings = EventTimeSettings.of(maxDisorder, Duration.ofSeconds(1L << random.nextInt(6)));
    if (random.nextBoolean()) {
      settings = settings.withMaxSkew(Duration.ofMinutes(1));
    }
    workload = new OrderedWorkload(settings, /* joinsTrackedStreams= */ random.nextBoolean());
    ClusterConfig config = ClusterConfig.draw(random);
    LOG.info("Running ordered feeds with {} on {}", settings, config);
    var started =
        new SimulatedCluster(
            simulation,
            random.nextInt(4) == 0 ? config.withIngressChains() : config,
            workload.createPipeline(this::delayCall));
    startFeeds(started, started.getLoop().getWallTimeMs() + 2000);
  }

  /** Draws a scenario and runs it. Any exception or error means that the seed has failed. */
  public static void runRandomScenario(Simulation simulation)
      throws IOException, InterruptedException {
    var scenario = new OrderedScenario(simulation);
    RandomGenerator random = simulation.getRandom();
    for (int count = random.nextInt(2, 7); count > 0; count--) {
      boolean allowsCostlyStep = random.nextInt(3) == 0;
      List<Step> steps =
          Stream.of(Step.values())
              .filter(step -> allowsCostlyStep || !COSTLY_STEPS.contains(step))
              .toList();
      scenario.runStep(steps.get(random.nextInt(steps.size())));
    }
    scenario.verifyOutputs();
  }

  /** Runs {@code step}, after a random time. */
  public void runStep(Step step) throws IOException, InterruptedException {
    cluster.getSimulation().runFor(chooser.drawDuration(500, 20_000));
    LOG.info("Starting step {}", step);
    Duration duration = chooser.drawDuration(300, 30_000);
    switch (step) {
      case PAUSE -> faults.pauseNode(chooser.chooseOwner(), duration);
      case KILL -> faults.crashNode(chooser.chooseOwner(), duration);
      case LINK_FAILURE ->
          faults.partitionNode(chooser.chooseOwner(), List.of(chooser.chooseOwner()), duration);
      case CLOCK_JUMP ->
          faults.shiftClock(
              chooser.chooseOwner(), Duration.ofDays(random.nextInt(-365, 366)), duration);
      case RANDOM_FAULT -> randomFaults.injectFault();
      case MIGRATION -> chooser.changeWorkerCount();
      case SLOW_CALL -> nextCallDuration = chooser.drawDuration(600, 8000);
      case OVERLOAD -> overloadWorker();
      case LONG_OUTAGE -> runLongOutage();
      case RESHARDING -> reshardCluster();
    }
  }

  /** Ends the faults, and waits for the outputs of all readings so far. */
  public void verifyOutputs() {
    cluster.getSimulation().runFor(chooser.drawDuration(5000, 30_000));
    faults.repairAll();
    long endTimeMs =
        (cluster.getLoop().getWallTimeMs() / OrderedWorkload.WINDOW_MS + 10)
            * OrderedWorkload.WINDOW_MS;
    workload.setEndTime(endTimeMs);
    waitForFeeds(() -> feeds.hasSentAllBefore(endTimeMs + maxDisorder.toMillis()));
    require(
        cluster.tryWaitUntil(() -> workload.findMissingOutputs().isEmpty(), CATCH_UP_TIMEOUT),
        "%d outputs are missing, such as %s",
        workload.findMissingOutputs().size(),
        workload.findMissingOutputs().stream().limit(3).toList());
  }

  private void startFeeds(SimulatedCluster started, long firstTimeMs) {
    cluster = started;
    faults = new Faults(cluster);
    randomFaults = new RandomFaults(cluster, faults);
    chooser = new Chooser(cluster);
    feeds = new OrderedFeeds(cluster, workload, maxDisorder, firstTimeMs);
    waitForFeeds(feeds::isWarmedUp);
  }

  private void waitForFeeds(BooleanSupplier condition) {
    require(cluster.tryWaitUntil(condition, CATCH_UP_TIMEOUT), "the feeds have not caught up");
  }

  private void delayCall() {
    Duration duration = nextCallDuration;
    nextCallDuration = Duration.ZERO;
    if (duration.isPositive()) {
      cluster.blockRunningWorker(duration);
    }
  }

  /** Large records and a slow disk fill the queues, so that batches wait and are refused. */
  private void overloadWorker() {
    Duration duration = chooser.drawDuration(4000, 10_000);
    faults.delayIo(chooser.chooseOwner(), chooser.drawDuration(300, 2000), duration);
    feeds.setPadding(OVERLOAD_RECORD_BYTES);
    cluster.getSimulation().runFor(duration);
    feeds.setPadding(0);
  }

  /** Without the object store, no other worker can take over the paused one's tasks. */
  private void runLongOutage() {
    if (random.nextBoolean()) {
      cluster.listNodes(_ -> true).forEach(node -> faults.crashNode(node, LONG_OUTAGE_DURATION));
    } else {
      faults.stopObjectStore(LONG_OUTAGE_DURATION);
      faults.pauseNode(chooser.chooseOwner(), LONG_OUTAGE_DURATION);
    }
    cluster.getSimulation().runFor(LONG_OUTAGE_DURATION);
  }

  /** The feeds stop for the backup, and send their backlog to the restored cluster. */
  private void reshardCluster() throws IOException, InterruptedException {
    faults.repairAll();
    nextCallDuration = Duration.ZERO;
    long stopTimeMs = cluster.getLoop().getWallTimeMs() + 1;
    feeds.setStopTime(stopTimeMs);
    waitForFeeds(() -> feeds.hasSentAllBefore(stopTimeMs) && feeds.isFullyAcknowledged());
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    SimulatedCluster restored = restoreBackup();
    workload.recordRestore();
    startFeeds(restored, stopTimeMs);
  }

  private SimulatedCluster restoreBackup() throws IOException, InterruptedException {
    var transfers = new Transfers(Runnable::run, Path.of(System.getProperty("java.io.tmpdir")));
    SimulatedObjectStore backup = new Simulation(0).getObjectStore();
    SimulatedBackups.writeBackup(cluster, backup, transfers);
    var next = new Simulation(random.nextLong());
    next.runFor(cluster.getSimulation().getElapsedTime().plus(chooser.drawDuration(1000, 60_000)));
    long nowMs = next.addMachine("restore").getLoop().getWallTimeMs();
    var restore = new Restore(backup, next.getObjectStore(), transfers);
    ClusterConfig config = cluster.getConfig();
    int minShardCount =
        config.partitionCount() < config.shardCount() ? config.partitionCount() + 1 : 1;
    if (random.nextInt(4) == 0) {
      restore.copyTasks(nowMs);
    } else {
      SimulatedBackups.reshardTasks(
          restore,
          cluster,
          random.nextInt(minShardCount, 8),
          new Restore.Timing(nowMs, Duration.ofMinutes(1)));
    }
    return SimulatedBackups.startCluster(next, cluster);
  }
}
