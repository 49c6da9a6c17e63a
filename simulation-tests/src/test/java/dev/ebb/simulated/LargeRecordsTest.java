package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All tasks of one worker get a record at once, and each makes more of it than its own limits. */
class LargeRecordsTest {
  private static final int SHARD_COUNT = 32;
  private static final int RECORD_MIB = 8;
  private static final Bytes PADDING = Bytes.wrap(new byte[RECORD_MIB << 20]);

  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;
  private int createdCount;
  private int finishedCount;
  private int maxHeldCount;

  @Test
  void finishesInterruptedBlocksBeforeItBeginsFurtherOnes() {
    int recordsPerCall = 7;
    var pipeline = new Pipeline();
    readNumbers(pipeline)
        .flatMap(
            "expand",
            (Long number, Context<Message> context) -> {
              for (int index = 0; index < recordsPerCall; index++) {
                context.emit(createRecord(number));
              }
            },
            Message.CODEC)
        .filter("finish", _ -> finishRecord())
        .sinkTo("out", message -> message);

    runBurst(pipeline, SHARD_COUNT * recordsPerCall, /* preemptionPeriod= */ 1);

    assertThat(maxHeldCount * RECORD_MIB).isLessThanOrEqualTo(2 * 96 + recordsPerCall * RECORD_MIB);
  }

  @Test
  void boundsTheOutboxesOfAllSendersToOneTask() {
    var pipeline = new Pipeline();
    readNumbers(pipeline)
        .keyBy(number -> number, KeyType.LONG)
        .map("expand", this::createRecord, Message.CODEC)
        .keyBy(_ -> 0, KeyType.INT)
        .filter("finish", _ -> finishRecord())
        .sinkTo("out", message -> message);

    runBurst(pipeline, SHARD_COUNT, /* preemptionPeriod= */ 0);

    // The budgets of the blocks in progress and of the outboxes, and the target's inbox.
    assertThat(maxHeldCount * RECORD_MIB).isLessThanOrEqualTo(96 + 96 + 2 * RECORD_MIB);
  }

  private static Stream<Long> readNumbers(Pipeline pipeline) {
    return pipeline.readFrom("numbers").map("parse", NumberClient::toNumber, Codecs.LONG);
  }

  private Message createRecord(long number) {
    cluster.blockRunningWorker(Duration.ofMillis(3)); // A large record uses up its task's turn.
    maxHeldCount = Math.max(maxHeldCount, ++createdCount - finishedCount);
    return new Message(null, PADDING, List.of(), number);
  }

  private boolean finishRecord() {
    finishedCount++;
    return false;
  }

  private void runBurst(Pipeline pipeline, int recordCount, int preemptionPeriod) {
    cluster =
        new SimulatedCluster(
            simulation,
            new ClusterConfig(1, false, 1, SHARD_COUNT, true, 8 << 20, 1, 1, 1),
            pipeline);
    cluster.waitForStatus("all tasks run", status -> status.isReady());
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedNode worker = cluster.listNodes(SimulatedNode::isWorker).getFirst();
    worker.getMachine().setPreemptionPeriod(preemptionPeriod);
    worker.call(
        service -> {
          TopicDescriptor input =
              service.getTopics().stream().filter(TopicDescriptor::isInput).findAny().get();
          for (int partition = 0; partition < SHARD_COUNT; partition++) {
            service.produce(input, partition, createBatch(partition), _ -> {});
          }
        });
    cluster.waitUntil("the records are processed", () -> finishedCount >= recordCount);
  }

  private static ProducerBatch createBatch(int partition) {
    Message message = NumberClient.toMessage(RetainedMemoryTest.findKey(partition, SHARD_COUNT));
    var payload = Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(List.of(message)));
    return new ProducerBatch(partition, (short) 0, 0, 1, partition, payload);
  }
}
