package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each source task sends a burst to all others that takes several blocks to leave. */
class OutputQueueTest {
  private static final int SHARD_COUNT = 3;
  private static final int BURST_RECORD_COUNT = 400;
  private static final long FIRST_BURST_NUMBER = 150;
  private static final Bytes PADDING = Bytes.wrap(new byte[64 << 10]);

  enum Event {
    CRASH,
    SCALE_IN,
    DEPLOY
  }

  @ParameterizedTest
  @EnumSource
  void deliversEachRecordOnce(Event event) {
    var simulation = new Simulation(1);
    var cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 4, SHARD_COUNT, true, 8 << 20), createStages());
    var client = new NumberClient(cluster);
    List<Long> burstNumbers =
        LongStream.range(FIRST_BURST_NUMBER, FIRST_BURST_NUMBER + SHARD_COUNT).boxed().toList();
    burstNumbers.forEach(client::retryUntilAcknowledged);
    simulation.runUntil(() -> !client.listReceived("out", 0).isEmpty(), Duration.ofSeconds(30));
    assertThat(client.acknowledged).doesNotContainAnyElementsOf(burstNumbers);

    switch (event) {
      case CRASH -> {
        SimulatedNode node = cluster.listNodes(SimulatedNode::isWorker).getFirst();
        node.stop(Machine::crash);
        node.start();
      }
      case SCALE_IN -> cluster.scale(1);
      case DEPLOY -> cluster.deployPipeline(_ -> createStages());
    }
    cluster.waitUntil(
        "the bursts are acknowledged", () -> client.acknowledged.containsAll(burstNumbers));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(client.listReceived("out", 0).stream().sorted())
        .isEqualTo(LongStream.range(0, SHARD_COUNT * BURST_RECORD_COUNT).boxed().toList());
  }

  private static Pipeline createStages() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .flatMap("burst", OutputQueueTest::emitBurst, Message.CODEC)
        .keyBy(Message::timestampMs, KeyType.LONG)
        .map("strip", Message::timestampMs, Codecs.LONG)
        .sinkTo("out", NumberClient::toMessage);
    return pipeline;
  }

  private static void emitBurst(Long number, Context<Message> context) {
    long burst = number - FIRST_BURST_NUMBER;
    for (int index = 0; burst >= 0 && burst < SHARD_COUNT && index < BURST_RECORD_COUNT; index++) {
      context.emit(new Message(null, PADDING, List.of(), burst * BURST_RECORD_COUNT + index));
    }
  }
}
