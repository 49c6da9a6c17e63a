package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Pipeline;
import dev.ebb.backup.Backup;
import dev.ebb.backup.Restore;
import dev.ebb.backup.RestoredStore;
import dev.ebb.backup.Transfers;
import dev.ebb.cluster.catalog.CatalogAnswer;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.Renumbering;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.cluster.SimulatedSourceCluster;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The {@link Renumbering} with which a restored cluster loads its consumer groups. */
class RestoredRenumberingTest extends RestoreFixture {
  @BeforeEach
  void backUpCluster() throws Exception {
    var pipeline = new Pipeline();
    readNumbers(pipeline).sinkTo("numbers", NumberClient::toMessage);
    startCluster(pipeline);
    sendNumbers(0, LongStream.of(1, 2));
    writeBackup();
  }

  @Test
  void isAbsentWithTheSameShardCount() throws Exception {
    restoreCluster(SHARD_COUNT, Duration.ZERO);

    assertThat(loadRenumbering()).isEqualTo(Renumbering.NONE);
  }

  @Test
  void coversOnlyPositiveOffsetsOfTheRestoredPartitions() throws Exception {
    restoreCluster(3, Duration.ZERO);

    Renumbering renumbering = loadRenumbering();
    assertThat(
            List.of(
                new CommittedOffset("numbers", 0, 1, ""),
                new CommittedOffset("numbers", 2, 1, ""),
                new CommittedOffset(Pipeline.DEAD_LETTER_TOPIC, 2, 1, "")))
        .allMatch(renumbering::isForeignOffset);
    assertThat(
            List.of(
                new CommittedOffset("numbers", 0, 0, ""),
                new CommittedOffset("added", 0, 1, ""),
                new CommittedOffset(Pipeline.DEAD_LETTER_TOPIC, 3, 1, "")))
        .noneMatch(renumbering::isForeignOffset);
  }

  @Test
  void survivesASecondRestoreWithTheSameShardCount() throws Exception {
    restoreCluster(3, Duration.ZERO);
    Renumbering expected = loadRenumbering();
    var transfers = new Transfers(Runnable::run, directory);
    var backup = new Simulation(3).getObjectStore();
    var source = cluster.getSimulation().getObjectStore();
    new Backup(new SimulatedSourceCluster(cluster), source, backup, transfers).writeBackup();

    var destination = new Simulation(4).getObjectStore();
    new Restore(backup, destination, transfers).copyTasks(0);

    assertThat(new RestoredStore(destination).findSeed().orElseThrow().catalog())
        .contains(new CatalogChange.SetRenumbering(expected));
  }

  private Renumbering loadRenumbering() {
    var answers = new ArrayList<CatalogAnswer.Group>();
    SimulatedNode worker = cluster.listNodes(SimulatedNode::isWorker).getFirst();
    worker.call(
        service -> {
          var _ = service.getCatalog().loadGroup("group").thenAccept(answers::add);
        });
    cluster.waitUntil("the group is loaded", () -> !answers.isEmpty());
    return answers.getFirst().renumbering();
  }
}
