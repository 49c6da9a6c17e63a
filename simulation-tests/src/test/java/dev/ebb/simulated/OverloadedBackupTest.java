package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.backup.Backup;
import dev.ebb.backup.Restore;
import dev.ebb.backup.Transfers;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.cluster.SimulatedSourceCluster;
import dev.ebb.simulation.SimulatedObjectStore;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.ownership.CutService;
import dev.ebb.worker.topic.ProducerBatch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadedBackupTest {
  private static final int SHARD_COUNT = 6;
  private static final Duration RELAY_REQUEST_TIMEOUT = Duration.ofSeconds(3);

  private SimulatedCluster cluster;
  private long batchCount;

  @ParameterizedTest(name = "batches of {0} records, calls of {1} ms")
  @CsvSource({"1000, 5", "9000, 5", "100, 40", "9000, 40"})
  void completesWhileBlocksTakeSeconds(int recordCount, int callMs, @TempDir Path directory)
      throws Exception {
    startOverloadedCluster(recordCount, callMs);
    long startMs = cluster.getLoop().getWallTimeMs();

    // Each attempt describes the cluster first, so the first one has succeeded.
    assertThat(writeBackup(new SimulatedSourceCluster(cluster), directory)).isEqualTo(startMs);
  }

  @ParameterizedTest(name = "calls of {0} ms")
  @ValueSource(ints = {500, 900})
  void completesWhileCallsExceedTheSuspensionTimeout(int callMs, @TempDir Path directory)
      throws Exception {
    startOverloadedCluster(100, callMs);
    long startMs = cluster.getLoop().getWallTimeMs();
    var source = new SimulatedSourceCluster(cluster, RELAY_REQUEST_TIMEOUT);

    assertThat(writeBackup(source, directory)).isBetween(startMs, startMs + 30_000);
  }

  @ParameterizedTest(name = "calls of {0} ms")
  @ValueSource(ints = {4000, 9000})
  void completesWhileCallsExceedTheRequestTimeout(int callMs, @TempDir Path directory) {
    startOverloadedCluster(10, callMs);
    var source = new SimulatedSourceCluster(cluster, CutService.ANSWER_TIMEOUT);

    assertThatCode(() -> writeBackup(source, directory)).doesNotThrowAnyException();
  }

  @Test
  void workerAnswersBetweenSlowCallsOfSmallBatches() {
    startOverloadedCluster(10, 2000);
    var source = new SimulatedSourceCluster(cluster, CutService.ANSWER_TIMEOUT);
    long startMs = cluster.getLoop().getWallTimeMs();

    assertThat(source.runSteps(1, List.of(CutService.Step.LOCK))).hasSize(SHARD_COUNT);
    assertThat(cluster.getLoop().getWallTimeMs() - startMs).isLessThan(5000);
  }

  private void startOverloadedCluster(int recordCount, int callMs) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("input")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(_ -> 0L, KeyType.LONG)
        .map(
            "work",
            number -> {
              cluster.blockRunningWorker(Duration.ofMillis(callMs));
              return number;
            },
            Codecs.LONG)
        .sinkTo("output", NumberClient::toMessage);
    cluster =
        new SimulatedCluster(
            new Simulation(1),
            new ClusterConfig(1, false, 3, SHARD_COUNT, true, 1 << 20),
            pipeline);
    var payload =
        Bytes.wrap(
            SimulatedNode.BATCH_CODEC.toByteArray(
                LongStream.range(0, recordCount).mapToObj(NumberClient::toMessage).toList()));
    cluster
        .getLoop()
        .schedulePeriodically(Duration.ofMillis(300), () -> sendBatch(payload, recordCount));
    cluster.getSimulation().runFor(Duration.ofSeconds(20));
  }

  /** Returns the start time of the attempt that has succeeded. */
  private long writeBackup(SimulatedSourceCluster source, Path directory) throws Exception {
    SimulatedObjectStore backup = new Simulation(0).getObjectStore();
    new Backup(
            source,
            cluster.getSimulation().getObjectStore(),
            backup,
            new Transfers(Runnable::run, directory))
        .writeBackup();
    return new Restore(backup, backup, new Transfers(Runnable::run, directory))
        .getSource()
        .timeMs();
  }

  private void sendBatch(Bytes payload, int recordCount) {
    var batch = new ProducerBatch(++batchCount, 0, 0, recordCount, 0, payload);
    int partition = (int) (batchCount % SHARD_COUNT);
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.call(
          service -> service.produce(service.getTopics().getFirst(), partition, batch, _ -> {}));
    }
  }
}
