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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each source task sends a burst to all others that takes several blocks to leave. */
class OutputQueueTest {
  private static final int SHARD_COUNT = 3;
  private static final int BURST_RECORD_COUNT = 400;
  private static final long FIRST_BURST_NUMBER = 150;
  private static final List<Long> BURST_NUMBERS =
      LongStream.range(FIRST_BURST_NUMBER, FIRST_BURST_NUMBER + SHARD_COUNT).boxed().toList();
  private static final Bytes PADDING = Bytes.wrap(new byte[64 << 10]);

  enum Event {
    CRASH,
    SCALE_IN,
    DEPLOY
  }

  private final Simulation simulation = new Simulation(1);
  private final Set<Long> startedBursts = new HashSet<>();
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation, new ClusterConfig(1, false, 4, SHARD_COUNT, true, 8 << 20), createStages());
  private final NumberClient client = new NumberClient(cluster);

  @BeforeEach
  void retryBursts() {
    BURST_NUMBERS.forEach(client::retryUntilAcknowledged);
  }

  @ParameterizedTest
  @EnumSource
  void deliversEachRecordOnceIfAllBurstsAreQueued(Event event) {
    simulation.runUntil(() -> startedBursts.size() == SHARD_COUNT, Duration.ofSeconds(30));
    // The bursts' first blocks are logged meanwhile. Each further one takes a flush interval.
    simulation.runFor(Duration.ofMillis(50));
    assertThat(client.acknowledged).doesNotContainAnyElementsOf(BURST_NUMBERS);

    verifyDeliveryAfter(event);
  }

  /** A task's outputs are queued behind its burst, so one burst may be acknowledged by then. */
  @ParameterizedTest
  @EnumSource
  void deliversEachRecordOnceIfOutputsHaveBeenRead(Event event) {
    simulation.runUntil(() -> !client.listReceived("out", 0).isEmpty(), Duration.ofSeconds(30));
    assertThat(client.listReceived("out", 0)).hasSizeLessThan(SHARD_COUNT * BURST_RECORD_COUNT);

    verifyDeliveryAfter(event);
  }

  private void verifyDeliveryAfter(Event event) {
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
        "the bursts are acknowledged", () -> client.acknowledged.containsAll(BURST_NUMBERS));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(client.listReceived("out", 0).stream().sorted())
        .isEqualTo(LongStream.range(0, SHARD_COUNT * BURST_RECORD_COUNT).boxed().toList());
  }

  private Pipeline createStages() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .flatMap("burst", this::emitBurst, Message.CODEC)
        .keyBy(Message::timestampMs, KeyType.LONG)
        .map("strip", Message::timestampMs, Codecs.LONG)
        .sinkTo("out", NumberClient::toMessage);
    return pipeline;
  }

  private void emitBurst(Long number, Context<Message> context) {
    long burst = number - FIRST_BURST_NUMBER;
    for (int index = 0; burst >= 0 && burst < SHARD_COUNT && index < BURST_RECORD_COUNT; index++) {
      startedBursts.add(burst);
      context.emit(new Message(null, PADDING, List.of(), burst * BURST_RECORD_COUNT + index));
    }
  }
}
