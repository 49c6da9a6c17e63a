package dev.ebb.faults.nemesis;

import dev.ebb.faults.client.Polling;
import dev.ebb.faults.client.Workload;
import dev.ebb.faults.cluster.Cluster;
import dev.ebb.faults.cluster.NodeProcess;
import dev.ebb.faults.cluster.Status;
import dev.ebb.faults.history.Entry;
import dev.ebb.faults.history.History;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The scenarios of a campaign. Each throws {@link TimeoutException} if the cluster stays down. */
public final class Nemesis {
  /** Ebb survives one bad disk among a segment's replicas, and repairs the segment after 15 s. */
  private static final Duration DISK_FAULT_INTERVAL = Duration.ofSeconds(25);

  private static final Duration WARM_UP = Duration.ofSeconds(15);
  private static final Duration COORDINATOR_OUTAGE = Duration.ofMinutes(1);
  private static final Duration STORE_OUTAGE = Duration.ofMinutes(1);
  private static final Duration CONSUMER_OUTAGE = Duration.ofMinutes(1);
  private static final int MAX_OVERLAPPING_FAULTS = 4;

  /** Exceeds the time in which a new process has a longer failure timeout. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(25);

  /** Exceeds the limit, so that the fault's end cannot hide a missing failover. */
  private static final Duration SINGLE_FAULT_DURATION = Duration.ofSeconds(8);

  private final Cluster cluster;
  private final Workload workload;
  private final History history;
  private final RandomGenerator random;
  private final Duration recoveryTimeout;

  public Nemesis(
      Cluster cluster, Workload workload, History history, long seed, Duration recoveryTimeout) {
    this.cluster = cluster;
    this.workload = workload;
    this.history = history;
    this.recoveryTimeout = recoveryTimeout;
    random = new SplittableRandom(seed);
  }

  /** Injects faults in bursts, in which each one strikes during the recovery from the previous. */
  public void injectFaults(int faultCount, Set<FaultKind> kinds)
      throws InterruptedException, TimeoutException {
    List<FaultKind> weightedKinds =
        kinds.stream()
            .sorted()
            .flatMap(kind -> Collections.nCopies(kind.getWeight(), kind).stream())
            .toList();
    var injector = new FaultInjector(cluster, history, random);
    Instant nextDiskFault = Instant.now();
    int injectedCount = 0;
    while (injectedCount < faultCount) {
      boolean hasLostData = false;
      boolean isHealthy = true;
      for (int count = random.nextInt(MAX_OVERLAPPING_FAULTS);
          count >= 0 && injectedCount < faultCount;
          count--) {
        FaultKind kind = weightedKinds.get(random.nextInt(weightedKinds.size()));
        if (kind.losesData() && (hasLostData || Instant.now().isBefore(nextDiskFault))) {
          continue;
        }
        if (kind.needsHealthyCluster()) {
          awaitRecovery();
        }
        boolean awaitsFailover = isHealthy && kind.allowsFailover() && random.nextBoolean();
        // Migrations make clients refresh their metadata, which would help them to fail over.
        if (!kind.needsMigration() && !awaitsFailover) {
          cluster
              .getAdmin()
              .requestWorkerCount(
                  random.nextInt(
                      cluster.getSize().minWorkerCount(), cluster.getSize().maxWorkerCount() + 1));
          Thread.sleep(random.nextInt(700));
        }
        restartCrashedNodes();
        if (injector.injectFault(kind, awaitsFailover ? this::awaitOutputs : null)) {
          isHealthy = false;
          injectedCount++;
          hasLostData |= kind.losesData();
        }
      }
      awaitRecovery();
      if (hasLostData) {
        nextDiskFault = Instant.now().plus(DISK_FAULT_INTERVAL);
      }
    }
  }

  /** Measures the delay of each of {@code kinds} that a healthy cluster must work around. */
  public void injectSingleFaults(Set<FaultKind> kinds)
      throws InterruptedException, TimeoutException {
    var injector = new FaultInjector(cluster, history, random);
    cluster.getAdmin().requestWorkerCount(cluster.getSize().maxWorkerCount());
    workload.setMinimizingDelay(true);
    for (FaultKind kind : kinds) {
      if (!kind.allowsFailover() || kind.needsMigration()) {
        continue;
      }
      awaitRecovery();
      Thread.sleep(SETTLING_TIME);
      long startMs = System.currentTimeMillis();
      if (injector.injectFault(kind, () -> Thread.sleep(SINGLE_FAULT_DURATION))) {
        awaitRecovery();
        history.append(
            new Entry.Window(startMs, System.currentTimeMillis(), Entry.Condition.SINGLE_FAULT));
      }
    }
    workload.setMinimizingDelay(false);
  }

  /** Measures latency at steady load, and then while the worker count rises and falls. */
  public void scaleWithoutFaults(int cycleCount) throws InterruptedException, TimeoutException {
    // The first cycle warms up every worker's JVM.
    scaleUpAndDown();
    Thread.sleep(WARM_UP);
    long startMs = System.currentTimeMillis();
    Thread.sleep(WARM_UP);
    long steadyEndMs = System.currentTimeMillis();
    history.append(new Entry.Window(startMs, steadyEndMs, Entry.Condition.STEADY_LOAD));
    for (int cycle = 0; cycle < cycleCount; cycle++) {
      scaleUpAndDown();
    }
    history.append(
        new Entry.Window(steadyEndMs, System.currentTimeMillis(), Entry.Condition.MIGRATIONS));
    awaitRecovery();
  }

  /** Measures latency from the moment that all coordinators are killed. */
  public void stopCoordinators() throws InterruptedException, TimeoutException {
    Thread.sleep(WARM_UP);
    long startMs = System.currentTimeMillis();
    history.appendFault("coordinator_outage", cluster.getCoordinators().toString());
    cluster.getCoordinators().forEach(NodeProcess::killProcess);
    Thread.sleep(COORDINATOR_OUTAGE);
    history.append(
        new Entry.Window(startMs, System.currentTimeMillis(), Entry.Condition.COORDINATOR_OUTAGE));
    cluster.getCoordinators().forEach(NodeProcess::startProcess);
    awaitRecovery();
  }

  /** Measures latency from the moment that the object store fails. */
  public void stopStore() throws InterruptedException, TimeoutException {
    Thread.sleep(WARM_UP);
    long startMs = System.currentTimeMillis();
    history.appendFault("long_store_outage", STORE_OUTAGE.toString());
    cluster.setStoreAvailable(false);
    Thread.sleep(STORE_OUTAGE);
    history.append(
        new Entry.Window(startMs, System.currentTimeMillis(), Entry.Condition.STORE_OUTAGE));
    cluster.setStoreAvailable(true);
    awaitRecovery();
  }

  /** Measures latency without any consumer, and then beside slow ones. */
  public void slowDownConsumers() throws InterruptedException, TimeoutException {
    Thread.sleep(WARM_UP);
    long startMs = System.currentTimeMillis();
    workload.pauseConsumers(CONSUMER_OUTAGE);
    history.append(
        new Entry.Window(startMs, System.currentTimeMillis(), Entry.Condition.NO_CONSUMER));
    awaitRecovery();
    startMs = System.currentTimeMillis();
    workload.runSlowConsumers(CONSUMER_OUTAGE);
    history.append(
        new Entry.Window(startMs, System.currentTimeMillis(), Entry.Condition.SLOW_CONSUMERS));
    awaitRecovery();
  }

  private void scaleUpAndDown() throws InterruptedException, TimeoutException {
    for (int workerCount :
        List.of(cluster.getSize().maxWorkerCount(), cluster.getSize().minWorkerCount())) {
      cluster.getAdmin().requestWorkerCount(workerCount);
      awaitStatus(
          workerCount + " workers with tasks",
          status ->
              status.migrations().inProgress() == 0
                  && status.listWorkers("draining").isEmpty()
                  && status.nodes().stream().filter(node -> node.tasks() > 0).count()
                      == workerCount);
    }
  }

  private void awaitRecovery() throws InterruptedException, TimeoutException {
    Instant start = Instant.now();
    awaitStatus("a healthy cluster", cluster::isHealthy);
    awaitOutputs();
    System.out.printf(
        "%s recovered in %d ms: %s%n",
        Instant.now(),
        Duration.between(start, Instant.now()).toMillis(),
        workload.describeProgress());
  }

  private void awaitOutputs() throws InterruptedException, TimeoutException {
    if (!workload.awaitSentEvents(recoveryTimeout)) {
      throw createTimeout("the outputs of the events sent");
    }
  }

  private void awaitStatus(String description, Predicate<Status> condition)
      throws InterruptedException, TimeoutException {
    BooleanSupplier isMet =
        () -> {
          restartCrashedNodes();
          return cluster.getAdmin().fetchStatus().filter(condition).isPresent();
        };
    if (!Polling.waitUntil(recoveryTimeout, isMet)) {
      throw createTimeout(description);
    }
  }

  /** Records an error for each exit that no failing record explains. */
  public void restartCrashedNodes() {
    for (NodeProcess node : cluster.getNodes()) {
      node.restartIfExited()
          .ifPresent(code -> history.appendError(node + " exited by itself, with code " + code));
    }
  }

  private TimeoutException createTimeout(String description) {
    cluster.getNodes().forEach(NodeProcess::dumpThreads);
    return new TimeoutException(
        "waited %d s for %s; %s; %s"
            .formatted(
                recoveryTimeout.toSeconds(),
                description,
                workload.describeProgress(),
                cluster.getAdmin().fetchStatus()));
  }
}
