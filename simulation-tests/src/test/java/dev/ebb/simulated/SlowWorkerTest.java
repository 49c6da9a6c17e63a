package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.ProducerBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of three workers, which has four tasks, becomes slow. */
class SlowWorkerTest {
  private static final int SHARD_COUNT = 12;
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(50);
  private static final int BATCH_SIZE = 10;

  /** Loads the worker to 0.3. The others cost nothing, as only one loop can block at a time. */
  private static final Duration USUAL_RECORD_COST = Duration.ofNanos(375_000);

  /** Loads it to 1.2. */
  private static final Duration SLOW_RECORD_COST = Duration.ofNanos(1_500_000);

  private final Simulation simulation = new Simulation(1);
  private final List<Object> messages = new ArrayList<>();
  private SimulatedCluster cluster;
  private String slowHost = "";
  private Duration recordCost = USUAL_RECORD_COST;
  private long batchCount;

  @BeforeEach
  void startCluster() {
    cluster =
        new SimulatedCluster(
            simulation,
            new ClusterConfig(3, false, 3, SHARD_COUNT, true, 1 << 20, 3, 1, 1),
            createPipeline());
    cluster.waitForStatus("all tasks run", status -> status.isReady());
    slowHost = cluster.listNodes(SimulatedNode::isWorker).getFirst().getMachine().getHost();
    simulation.observeMessages(
        transmission -> {
          if (transmission.message() instanceof ControlMessage.Overloaded) {
            messages.add(transmission.message());
          }
        });
    cluster.getLoop().schedulePeriodically(BATCH_INTERVAL, this::sendBatches);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(messages).isEmpty();
  }

  @Test
  void losesATaskBeforeItsNextReportCouldCauseAPlan() {
    long earlierCount = countMigrations();
    recordCost = SLOW_RECORD_COST;
    simulation.runFor(Duration.ofMillis(900));

    assertThat(messages).isNotEmpty();
    assertThat(countMigrations()).isGreaterThan(earlierCount);
  }

  @Test
  void reportsNoShortSlowdown() {
    recordCost = SLOW_RECORD_COST;
    simulation.runFor(Duration.ofMillis(100));
    recordCost = USUAL_RECORD_COST;
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(messages).isEmpty();
  }

  private long countMigrations() {
    return cluster.findStatus().orElseThrow().migrations().completed();
  }

  private Pipeline createPipeline() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("input")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .filter(
            "work",
            _ -> {
              if (slowHost.equals(simulation.getRunningHost())) {
                cluster.blockRunningWorker(recordCost);
              }
              return false;
            })
        .sinkTo("output", NumberClient::toMessage);
    return pipeline;
  }

  private void sendBatches() {
    var payload =
        Bytes.wrap(
            SimulatedNode.BATCH_CODEC.toByteArray(
                LongStream.range(0, BATCH_SIZE).mapToObj(NumberClient::toMessage).toList()));
    for (int index = 0; index < SHARD_COUNT; index++) {
      int partition = index;
      var batch = new ProducerBatch(++batchCount, 0, 0, BATCH_SIZE, 0, payload);
      for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
        node.call(
            service -> service.produce(service.getTopics().getFirst(), partition, batch, _ -> {}));
      }
    }
  }
}
