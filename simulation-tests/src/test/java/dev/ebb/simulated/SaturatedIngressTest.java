package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A producer that times out resends all its requests, which takes a saturated worker's CPU. */
class SaturatedIngressTest {
  private static final int SHARD_COUNT = 4;
  private static final int RECORDS_PER_BATCH = 50;
  private static final Duration RECORD_COST = Duration.ofNanos(200_000);
  private static final long REQUEST_TIMEOUT_MS = 1500;

  private final Simulation simulation = new Simulation(1);
  private final Bytes payload =
      Bytes.wrap(
          SimulatedNode.BATCH_CODEC.toByteArray(
              LongStream.range(0, RECORDS_PER_BATCH).mapToObj(NumberClient::toMessage).toList()));
  private SimulatedCluster cluster;
  private LongSummaryStatistics acknowledgementDelaysMs = new LongSummaryStatistics();
  private long batchCount;

  @Test
  void acknowledgesWithinTheRecommendedTimeoutAndKeepsItsThroughput() {
    cluster =
        new SimulatedCluster(
            simulation,
            new ClusterConfig(3, false, 1, SHARD_COUNT, true, 1 << 20, 1, 1, 1),
            createPipeline());
    cluster.waitForStatus("all tasks run", status -> status.tasks().running() == SHARD_COUNT);
    // This is twice the capacity.
    cluster.getLoop().schedulePeriodically(Duration.ofMillis(20), this::sendBatches);
    simulation.runFor(Duration.ofSeconds(10));

    acknowledgementDelaysMs = new LongSummaryStatistics();
    Duration duration = Duration.ofSeconds(10);
    simulation.runFor(duration);

    assertThat(acknowledgementDelaysMs.getMax()).isLessThan(REQUEST_TIMEOUT_MS);
    assertThat(acknowledgementDelaysMs.getCount() * RECORDS_PER_BATCH)
        .isGreaterThan(duration.dividedBy(RECORD_COST) * 9 / 10);
  }

  private Pipeline createPipeline() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("input")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .filter(
            "work",
            _ -> {
              cluster.blockRunningWorker(RECORD_COST);
              return false;
            })
        .sinkTo("output", NumberClient::toMessage);
    return pipeline;
  }

  private void sendBatches() {
    SimulatedNode worker = cluster.listNodes(SimulatedNode::isWorker).getFirst();
    long startNanos = cluster.getLoop().getNanoTime();
    for (int index = 0; index < SHARD_COUNT; index++) {
      int partition = index;
      var batch = new ProducerBatch(++batchCount, 0, 0, RECORDS_PER_BATCH, 0, payload);
      worker.call(
          service ->
              service.produce(
                  service.getTopics().getFirst(),
                  partition,
                  batch,
                  result -> recordResult(result, startNanos)));
    }
  }

  private void recordResult(ProduceResult result, long startNanos) {
    if (result instanceof ProduceResult.Acknowledged) {
      acknowledgementDelaysMs.accept(
          Duration.ofNanos(cluster.getLoop().getNanoTime() - startNanos).toMillis());
    }
  }
}
