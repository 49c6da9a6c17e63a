package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** All tasks of a worker can be in the middle of large blocks, so each may hold only its share. */
class OutputBudgetTest {
  private static final int SHARD_COUNT = 96;
  private static final int RECORD_COUNT = 200;
  private static final Bytes PADDING = Bytes.wrap(new byte[32 << 10]);

  private final Simulation simulation = new Simulation(1);
  private int createdCount;
  private int heldCount;
  private int maxHeldCount;

  @Test
  void dividesBudgetAmongTasksAndReplaysWithLoggedShares() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .filter("select", number -> number == 150)
        .flatMap("repeat", OutputBudgetTest::emitIndexes, Codecs.LONG)
        .map("pad", this::createLargeRecord, Message.CODEC)
        .filter("count", _ -> heldCount-- > 0)
        .keyBy(Message::timestampMs, KeyType.LONG)
        .map("strip", Message::timestampMs, Codecs.LONG)
        .sinkTo("out", NumberClient::toMessage);
    var cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 3, SHARD_COUNT, true, 8 << 20), pipeline);
    var client = new NumberClient(cluster);
    simulation.getObjectStore().setAvailable(false); // So that the burst is replayed.
    client.retryUntilAcknowledged(150);
    cluster.waitUntil("the burst is acknowledged", () -> client.acknowledged.contains(150L));
    client.stopProducing();

    assertThat((long) maxHeldCount * PADDING.length() * SHARD_COUNT / 3).isLessThan(48 << 20);

    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.stop(Machine::crash);
      node.start();
    }
    simulation.getObjectStore().setAvailable(true);
    cluster.waitUntil("the burst is replayed", () -> createdCount >= 2 * RECORD_COUNT);
    cluster.waitForStatus("all tasks run", status -> status.isReady());
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(client.listReceived("out", 0).stream().sorted())
        .isEqualTo(LongStream.range(0, RECORD_COUNT).boxed().toList());
  }

  @Test
  void queuedOutputsLeaveDuringAStoreOutage() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .flatMap(
            "repeat",
            (Long number, Context<Long> context) ->
                LongStream.range(0, number == 1000 ? 1000 : 1)
                    .forEach(_ -> context.emit(number == 1000 ? -1L : 0L)),
            Codecs.LONG)
        .sinkTo(
            "out",
            number ->
                new Message(number < 0 ? PADDING : null, NumberClient.toMessage(number).value()));
    var cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 3, 1, true, 1 << 20), pipeline);
    var client = new NumberClient(cluster);
    simulation.getObjectStore().setAvailable(false);

    simulation.runFor(Duration.ofSeconds(25));

    assertThat(client.acknowledged).contains(999L, 1000L);
  }

  @Test
  void throttlesTimersThatRefillTheQueueDuringAStoreOutage() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .filter("select", number -> number == 150)
        .keyBy(number -> number, KeyType.LONG)
        .process("repeat", new PeriodicEmitter(), Codecs.LONG)
        .sinkTo("out", number -> new Message(PADDING, NumberClient.toMessage(number).value()));
    var cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 3, SHARD_COUNT, true, 1 << 20), pipeline);
    new NumberClient(cluster).retryUntilAcknowledged(150);
    cluster.waitUntil("the first timer has fired", () -> createdCount > 0);
    simulation.getObjectStore().setAvailable(false);

    simulation.runFor(Duration.ofSeconds(12));
    assertThat(createdCount).isLessThan(PeriodicEmitter.OUTPUT_COUNT / 2);

    simulation.getObjectStore().setAvailable(true);
    cluster.waitUntil("all timers have fired", () -> createdCount == PeriodicEmitter.OUTPUT_COUNT);
  }

  /** Emits one record per millisecond, which is more than the output queue releases. */
  private final class PeriodicEmitter implements KeyedProcessFunction<Long, Long, Long> {
    static final int OUTPUT_COUNT = 10_000;

    @Override
    public void process(Long number, KeyedContext<Long, Long> context) {
      context.setTimer(context.getTimeMs() + 1);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, Long> context) {
      context.emit((long) createdCount++);
      if (createdCount < OUTPUT_COUNT) {
        context.setTimer(timeMs + 1);
      }
    }
  }

  private static void emitIndexes(Long number, Context<Long> context) {
    LongStream.range(0, RECORD_COUNT).forEach(context::emit);
  }

  private Message createLargeRecord(long index) {
    createdCount++;
    maxHeldCount = Math.max(maxHeldCount, ++heldCount);
    return new Message(null, PADDING, List.of(), index);
  }
}
