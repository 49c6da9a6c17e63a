package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.workload.WriteHeavyWorkload;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An outage fills disks that hold both the log and the state. The cluster must stop acknowledging,
 * and then free its disks by itself.
 */
class FullDiskTest {
  /** Just more than a log replica needs in order to resume. */
  private static final long CAPACITY_BYTES = 324 << 20;

  private static final long LOG_RESERVE_BYTES = 256 << 20;
  private static final long RAFT_RESERVE_BYTES = 60 << 20;

  enum Outage {
    OBJECT_STORE,
    OBJECT_STORE_AND_WORKER,
    COORDINATOR
  }

  private final Simulation simulation = new Simulation(Long.getLong("ebb.fuzzSeed", 1));
  private final Scenario scenario =
      new Scenario(
          simulation, new ClusterConfig(1, false, 4, 3, true, 256 << 10), new WriteHeavyWorkload());
  private final SimulatedCluster cluster = scenario.getCluster();
  private final List<SimulatedNode> nodes = cluster.listNodes(_ -> true);
  private Duration lastAppendTime = Duration.ZERO;

  @ParameterizedTest
  @EnumSource
  void givesBackpressureAndThenRecovers(Outage outage) {
    for (SimulatedNode node : nodes) {
      node.getLogDisk().setCapacityBytes(CAPACITY_BYTES);
      node.getStateDisk().setCapacityBytes(CAPACITY_BYTES);
      node.getLogDisk().shareVolume(node.getStateDisk());
    }
    // No run is uploaded yet. Otherwise the tasks would stop earlier, at a read of an evicted one.
    switch (outage) {
      case OBJECT_STORE, OBJECT_STORE_AND_WORKER -> simulation.getObjectStore().setAvailable(false);
      case COORDINATOR -> cluster.getLeader().stop(Machine::crash);
    }

    runUntilLogStops();
    if (outage == Outage.OBJECT_STORE) {
      assertThat(collectAnswersToNewBatch()).contains(new ProduceResult.Refused());
    }
    if (outage == Outage.OBJECT_STORE_AND_WORKER) {
      nodes.get(1).stop(Machine::crash);
      simulation.runFor(Duration.ofSeconds(5));
    }
    nodes.forEach(SimulatedNode::start);
    simulation.getObjectStore().setAvailable(true);

    scenario.verifyCompletion();
  }

  @Test
  void corruptRunWithoutACopyIsRebuiltFromTheLog() {
    simulation.runFor(Duration.ofSeconds(15));
    simulation.getObjectStore().setAvailable(false);
    simulation.runFor(Duration.ofSeconds(10));
    SimulatedNode victim =
        Collections.max(
            nodes, Comparator.comparingInt(node -> node.getStateDisk().listFiles().size()));
    var failures = new ArrayList<RuntimeException>();
    victim
        .getMachine()
        .setFailureHandler(
            failure -> {
              failures.add(failure);
              victim.stop(Machine::kill);
            });

    victim.getStateDisk().corruptFiles(1, /* probability= */ 1, simulation.getRandom());
    simulation.getObjectStore().setAvailable(true);
    cluster.waitUntil("the worker stops", () -> !failures.isEmpty());
    victim.start();

    scenario.verifyCompletion();
    assertThat(failures).singleElement().asString().contains("no other copy exists");
  }

  private List<ProduceResult> collectAnswersToNewBatch() {
    var answers = new ArrayList<ProduceResult>();
    var batch = new ProducerBatch(99, (short) 0, 0, 1, 0, Bytes.EMPTY);
    for (SimulatedNode node : nodes) {
      node.call(service -> service.produce(service.getTopics().getFirst(), 0, batch, answers::add));
    }
    simulation.runFor(Duration.ofSeconds(1));
    return answers;
  }

  private void runUntilLogStops() {
    simulation.observeMessages(
        transmission -> {
          if (transmission.message().getClass().getSimpleName().equals("Appended")) {
            lastAppendTime = simulation.getElapsedTime();
          }
        });
    lastAppendTime = simulation.getElapsedTime();
    long minUsableBytes = CAPACITY_BYTES;
    for (int second = 0;
        simulation.getElapsedTime().minus(lastAppendTime).toSeconds() < 30;
        second++) {
      assertThat(second).as("seconds until the log stops").isLessThan(1000);
      simulation.runFor(Duration.ofSeconds(1));
      for (SimulatedNode node : nodes) {
        minUsableBytes = Math.min(minUsableBytes, node.getLogDisk().getUsableBytes());
      }
    }
    assertThat(minUsableBytes).isBetween(RAFT_RESERVE_BYTES, LOG_RESERVE_BYTES + (1 << 20));
  }
}
