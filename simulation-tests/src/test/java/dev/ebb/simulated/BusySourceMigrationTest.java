package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.ProducerBatch;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A worker that needs relief must not wait long for its tasks to leave. */
class BusySourceMigrationTest {
  private static final int SHARD_COUNT = 12;

  private Simulation simulation;
  private SimulatedCluster cluster;
  private Duration recordCost = Duration.ZERO;

  /** Only this worker is slow, since the simulation cannot block several at a time. */
  private String sourceHost = "";

  private long batchCount;

  /** The count depends on the blocks that the source has begun, and so on the seed. */
  @Test
  void finishesTheBlocksOfLeavingTasksFirst() {
    var migrationCounts =
        LongStream.rangeClosed(1, 20)
            .map(this::countMigrationsOffOverloadedWorker)
            .summaryStatistics();

    assertThat(migrationCounts.getMin()).isGreaterThanOrEqualTo(SHARD_COUNT / 2);
  }

  /** Each block takes 3 s of CPU time, and so 36 s in turns with all others. */
  private long countMigrationsOffOverloadedWorker(long seed) {
    startOneWorker(seed);
    recordCost = Duration.ofMillis(1);
    sendPeriodically(Duration.ofSeconds(1), 3_000);
    simulation.runFor(Duration.ofSeconds(5));

    cluster.scale(3);
    simulation.runFor(Duration.ofSeconds(50));

    return countMigrations();
  }

  @Test
  void waitsForTheWarmUpOfTheTargetButNotBeyondItsLimit() {
    startOneWorker(1);
    for (SimulatedNode node : cluster.listNodes(node -> node.isWorker() && !isAllocated(node))) {
      node.stop(Machine::crash);
      node.setWarmUpRunner((_, _, _, _, _) -> () -> {});
      node.start();
    }
    // No task has many records, but all of them together need compiled code.
    sendPeriodically(Duration.ofMillis(100), 16);
    simulation.runFor(Duration.ofSeconds(10));

    cluster.scale(2);
    simulation.runFor(Duration.ofSeconds(3));
    recordCost = Duration.ofNanos(600_000); // Saturates the source.
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.findStatus().orElseThrow().migrations().inProgress()).isPositive();
    assertThat(countMigrations()).isZero();

    simulation.runFor(Duration.ofSeconds(4));
    assertThat(countMigrations()).isPositive();
  }

  @Test
  void pausesForUnderOneSecondBesideSlowCalls() {
    startOneWorker(1);
    recordCost = Duration.ofMillis(700);
    sendPeriodically(Duration.ofSeconds(1), 1);
    simulation.runFor(Duration.ofSeconds(5));

    cluster.scale(3);
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(cluster.findStatus().orElseThrow().migrations().maxPauseMs()).isLessThan(1_000);
  }

  private Pipeline createPipeline() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("input")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .filter(
            "work",
            _ -> {
              if (recordCost.isPositive() && sourceHost.equals(simulation.getRunningHost())) {
                cluster.blockRunningWorker(recordCost);
              }
              return false;
            })
        .sinkTo("output", NumberClient::toMessage);
    return pipeline;
  }

  private void startOneWorker(long seed) {
    recordCost = Duration.ZERO;
    batchCount = 0;
    simulation = new Simulation(seed);
    cluster =
        new SimulatedCluster(
            simulation,
            new ClusterConfig(3, false, 3, SHARD_COUNT, true, 1 << 20, 1, 1, 1),
            createPipeline());
    cluster.scale(1);
    cluster.waitForStatus("1 worker remains", status -> status.workers() == 1);
    sourceHost = cluster.listNodes(this::isAllocated).getFirst().getMachine().getHost();
  }

  private boolean isAllocated(SimulatedNode node) {
    return cluster.readMetadata().getMembership().getAllocatedNodes().contains(node.getId());
  }

  private long countMigrations() {
    return cluster.findStatus().orElseThrow().migrations().completed();
  }

  /** Sends one batch of {@code recordCount} records to each partition in each {@code period}. */
  private void sendPeriodically(Duration period, int recordCount) {
    var payload =
        Bytes.wrap(
            SimulatedNode.BATCH_CODEC.toByteArray(
                LongStream.range(0, recordCount).mapToObj(NumberClient::toMessage).toList()));
    cluster
        .getLoop()
        .schedulePeriodically(
            period,
            () -> {
              for (int partition = 0; partition < SHARD_COUNT; partition++) {
                sendBatch(
                    partition, new ProducerBatch(++batchCount, 0, 0, recordCount, 0, payload));
              }
            });
  }

  private void sendBatch(int partition, ProducerBatch batch) {
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.call(
          service -> service.produce(service.getTopics().getFirst(), partition, batch, _ -> {}));
    }
  }
}
