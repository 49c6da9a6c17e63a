package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Batches that arrived one by one must not all be decoded at once in a replay. */
class ReplayBudgetTest {
  private static final int SHARD_COUNT = 24;

  /** Their objects take about half of a worker's budget. */
  private static final int RECORD_COUNT = 140_000;

  private final Simulation simulation = new Simulation(1);
  private final Map<String, Integer> openBatchCountsByHost = new HashMap<>();
  private int maxOpenBatchCount;
  private int finishedBatchCount;

  @Test
  void replaysFewLargeBatchesAtOnce() {
    var pipeline = new Pipeline();
    // With two readers of the topic, the log holds its batches and no parsed records.
    Stream<Message> input = pipeline.readFrom("in");
    input.filter("track", this::trackBatch).sinkTo("first", message -> message);
    input.filter("discard", _ -> false).sinkTo("second", message -> message);
    var cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 3, SHARD_COUNT, true, 1 << 20), pipeline);
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    simulation.getObjectStore().setAvailable(false);
    for (int partition = 0; partition < SHARD_COUNT; partition++) {
      sendBatch(workers, partition);
    }
    assertThat(maxOpenBatchCount).isOne();

    for (SimulatedNode node : workers) {
      node.stop(Machine::crash);
      node.start();
      node.getMachine().setPreemptionPeriod(100);
    }
    simulation.getObjectStore().setAvailable(true);
    cluster.waitUntil("all batches are replayed", () -> finishedBatchCount >= 2 * SHARD_COUNT);
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);

    assertThat(maxOpenBatchCount).isBetween(2, 3);
  }

  private boolean trackBatch(Message message) {
    if (message.timestampMs() == 0) {
      int count = openBatchCountsByHost.merge(simulation.getRunningHost(), 1, Integer::sum);
      maxOpenBatchCount = Math.max(maxOpenBatchCount, count);
    } else if (message.timestampMs() == RECORD_COUNT - 1) {
      openBatchCountsByHost.merge(simulation.getRunningHost(), -1, Integer::sum);
      finishedBatchCount++;
    }
    return false;
  }

  private void sendBatch(List<SimulatedNode> workers, int partition) {
    List<Message> messages =
        LongStream.range(0, RECORD_COUNT)
            .mapToObj(index -> new Message(null, null, List.of(), index))
            .toList();
    var payload = Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(messages));
    var batch = new ProducerBatch(partition, (short) 0, 0, RECORD_COUNT, partition, payload);
    var acknowledgement = new CompletableFuture<ProduceResult>();
    for (SimulatedNode node : workers) {
      node.call(
          service -> {
            TopicDescriptor input =
                service.getTopics().stream().filter(TopicDescriptor::isInput).findAny().get();
            service.produce(
                input,
                partition,
                batch,
                result -> {
                  if (result instanceof ProduceResult.Acknowledged) {
                    acknowledgement.complete(result);
                  }
                });
          });
    }
    simulation.runUntil(acknowledgement::isDone, Duration.ofSeconds(30));
  }
}
