package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.runtime.keyed.ShardSelector;
import dev.ebb.simulated.client.BufferingProducer;
import dev.ebb.simulated.client.Topics;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An outbox's bytes can be minutes of a costly stage, so its overload throttles the producers. */
class ShuffleThrottlingTest {
  private static final int WORKER_COUNT = 4;
  private static final int SHARD_COUNT = 8;
  private static final int PRODUCER_COUNT = 5;
  private static final Duration STEP_INTERVAL = Duration.ofMillis(50);
  private static final int RECORDS_PER_STEP = 200;

  /** The records that all workers can process in a second: a third of the offered ones. */
  private static final int CAPACITY = 1333;

  private final Simulation simulation = new Simulation(1);
  private final ShardSelector shardSelector = new ShardSelector();
  private final BitSet shuffledNumbers = new BitSet();
  private final BitSet processedNumbers = new BitSet();
  private SimulatedCluster cluster;
  private int createdCount;

  @Test
  void boundsTheQueuedWorkAndKeepsTheThroughput() {
    cluster =
        new SimulatedCluster(
            simulation,
            new ClusterConfig(1, false, WORKER_COUNT, SHARD_COUNT, true, 1 << 20),
            createPipeline());
    cluster.scale(WORKER_COUNT);
    simulation.runFor(Duration.ofSeconds(20));
    startProducers();
    simulation.runFor(Duration.ofSeconds(60));
    int earlierCount = processedNumbers.cardinality();

    simulation.runFor(Duration.ofSeconds(30));

    int processedCount = processedNumbers.cardinality();
    assertThat(shuffledNumbers.cardinality() - processedCount).isLessThan(10 * CAPACITY);
    assertThat(processedCount - earlierCount).isGreaterThan(24 * CAPACITY);
  }

  private Pipeline createPipeline() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("input")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(number -> number % RECORDS_PER_STEP, KeyType.LONG)
        .filter("first", this::recordShuffle)
        .keyBy(number -> number, KeyType.LONG)
        .filter("work", this::processNumber)
        .sinkTo("output", NumberClient::toMessage);
    return pipeline;
  }

  private void startProducers() {
    var topics = new Topics(cluster);
    var config =
        new BufferingProducer.Config(
            Duration.ofSeconds(30), Duration.ofMillis(100), Integer.MAX_VALUE);
    List<BufferingProducer> producers =
        IntStream.range(0, PRODUCER_COUNT)
            .mapToObj(id -> topics.createProducer("input", id, config))
            .toList();
    cluster.getLoop().schedulePeriodically(STEP_INTERVAL, () -> sendStep(producers));
  }

  private void sendStep(List<BufferingProducer> producers) {
    for (int key = 0; key < RECORDS_PER_STEP; key++) {
      int partition = shardSelector.selectShard(KeyType.LONG, (long) key, SHARD_COUNT);
      producers
          .get(key % PRODUCER_COUNT)
          .sendMessage(partition, NumberClient.toMessage(createdCount++));
    }
  }

  private boolean recordShuffle(long number) {
    shuffledNumbers.set((int) number);
    return true;
  }

  private boolean processNumber(long number) {
    processedNumbers.set((int) number);
    cluster.blockRunningWorker(Duration.ofSeconds(WORKER_COUNT).dividedBy(CAPACITY));
    return false;
  }
}
