package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.backup.Backup;
import dev.ebb.backup.Restore;
import dev.ebb.backup.RestoredStore;
import dev.ebb.backup.Transfers;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.runtime.keyed.ShardSelector;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.cluster.SimulatedSourceCluster;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.FetchResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A dead letter is replayed by the task that holds it, so it must move with its record's key. */
class ReshardedDeadLettersTest {
  private static final int NEW_SHARD_COUNT = 6;

  @Test
  void movesEachDeadLetterToTheOwnerOfItsKey(@TempDir Path directory) throws Exception {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .keyBy(NumberClient::toNumber, KeyType.LONG)
        .process(
            "fail",
            (_, _) -> {
              throw new IllegalStateException();
            },
            Codecs.LONG);
    var source =
        new SimulatedCluster(
            new Simulation(1), new ClusterConfig(1, false, 3, 4, true, 1 << 20), pipeline);
    var client = new NumberClient(source);
    source.getSimulation().runFor(Duration.ofSeconds(2));
    client.stopProducing();
    source.getSimulation().runFor(Duration.ofSeconds(1));

    SimulatedCluster restored = restoreWithMoreShards(source, directory);

    var numbers = new ArrayList<Long>();
    for (int partition = 0; partition < NEW_SHARD_COUNT; partition++) {
      for (Message deadLetter : readDeadLetters(restored, partition)) {
        numbers.add(NumberClient.toNumber(deadLetter));
        assertThat(
                new ShardSelector().selectShard(KeyType.LONG, numbers.getLast(), NEW_SHARD_COUNT))
            .isEqualTo(partition);
      }
    }
    assertThat(numbers).isNotEmpty().containsExactlyInAnyOrderElementsOf(client.acknowledged);
  }

  private static SimulatedCluster restoreWithMoreShards(SimulatedCluster source, Path directory)
      throws Exception {
    ObjectStore backup = new Simulation(0).getObjectStore();
    new Backup(
            new SimulatedSourceCluster(source),
            source.getSimulation().getObjectStore(),
            backup,
            new Transfers(source.getLoop()::execute, directory))
        .writeBackup();
    var simulation = new Simulation(2);
    simulation.runFor(source.getSimulation().getElapsedTime());
    new Restore(backup, simulation.getObjectStore(), new Transfers(Runnable::run, directory))
        .reshardTasks(
            source::loadPipeline,
            payload -> SimulatedNode.BATCH_CODEC.decode(new Decoder(payload)),
            NEW_SHARD_COUNT,
            new Restore.Timing(source.getLoop().getWallTimeMs(), Duration.ofMinutes(1)));
    return new SimulatedCluster(
        simulation,
        source,
        new RestoredStore(simulation.getObjectStore()).findSeed().orElseThrow());
  }

  private static List<Message> readDeadLetters(SimulatedCluster cluster, int partition) {
    var answer = new CompletableFuture<List<Message>>();
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.call(
          service ->
              service.fetch(
                  service.getTopics().stream()
                      .filter(topic -> topic.name().equals(Pipeline.DEAD_LETTER_TOPIC))
                      .findAny()
                      .orElseThrow(),
                  partition,
                  0,
                  1 << 20,
                  result -> {
                    if (result instanceof FetchResult.Records records) {
                      answer.complete(records.messages());
                    }
                  }));
    }
    return cluster.getSimulation().await(answer);
  }
}
