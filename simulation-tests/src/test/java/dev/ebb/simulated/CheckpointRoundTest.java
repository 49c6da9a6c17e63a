package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.storage.Bundle;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointRoundTest {
  private static final int WORKER_COUNT = 3;

  private final Simulation simulation = new Simulation(Long.getLong("ebb.fuzzSeed", 1));
  private int commitCount;

  @ParameterizedTest
  @ValueSource(ints = {3, 24})
  void workerWritesAndCommitsOncePerRoundWhateverTheShardCount(int shardCount) {
    Scenario scenario = createScenario(shardCount);
    countCommits();
    simulation.runFor(Duration.ofSeconds(100));

    assertThat(simulation.getObjectStore().listWrittenNames())
        .filteredOn(name -> name.startsWith(Bundle.PREFIX) || name.startsWith("tasks/"))
        .hasSizeBetween(10, 12 * WORKER_COUNT);
    assertThat(commitCount).isBetween(10, 12 * WORKER_COUNT);
    scenario.verifyCompletion();
  }

  @ParameterizedTest(name = "with standbys: {0}")
  @CsvSource({"true, 3, 4", "false, 9, 10"})
  void tasksWithStandbysAreCheckpointedLessOften(
      boolean keepsStandbys, int minRoundCount, int maxRoundCount) {
    ClusterConfig config = createConfig(6);
    var scenario =
        new Scenario(
            simulation, keepsStandbys ? config : config.withoutStandbys(), new HashChainWorkload());
    simulation.runFor(Duration.ofSeconds(40));
    countCommits();

    simulation.runFor(Duration.ofSeconds(90));

    assertThat(commitCount).isBetween(minRoundCount * WORKER_COUNT, maxRoundCount * WORKER_COUNT);
    scenario.verifyCompletion();
  }

  @Test
  void bundlesAreDeletedAfterTheirTasksHaveMovedAndTheirWriterHasFailed() {
    Scenario scenario = createScenario(6);
    SimulatedCluster cluster = scenario.getCluster();
    simulation.runFor(Duration.ofSeconds(30));
    Incarnation writer = cluster.readMetadata().getOwnerships().listLiveRoutes().getFirst().owner();
    String prefix = Bundle.PREFIX + writer;
    cluster.scale(WORKER_COUNT + 1);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(simulation.getObjectStore().inspectNames(prefix)).isNotEmpty();

    cluster.getNode(writer.node()).stop(Machine::crash);

    scenario.verifyCompletion();
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(simulation.getObjectStore().inspectNames(prefix)).isEmpty();
    scenario.verifyGarbageCollection();
  }

  private void countCommits() {
    simulation.observeMessages(
        sent -> {
          if (sent.message() instanceof ControlMessage.Submit(_, Command.CommitCheckpoints _)) {
            commitCount++;
          }
        });
  }

  private Scenario createScenario(int shardCount) {
    return new Scenario(simulation, createConfig(shardCount), new HashChainWorkload());
  }

  private static ClusterConfig createConfig(int shardCount) {
    return new ClusterConfig(1, false, WORKER_COUNT + 1, shardCount, true, 1 << 20);
  }
}
