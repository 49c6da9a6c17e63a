package dev.ebb.simulated;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The replay of a promoted standby competes with the tasks of a saturated worker. */
class PromotedReplayTest {
  private static final int SHARD_COUNT = 2;
  private static final long KEY_COUNT = 20;

  private final Simulation simulation = new Simulation(1);
  private final Map<Long, String> firstHostsByNumber = new HashMap<>();

  /** Whether each call on the survivor has repeated one of the other worker. */
  private final List<Boolean> replayFlags = new ArrayList<>();

  private SimulatedCluster cluster;
  private String survivorHost = "";
  private long nextNumber;

  @Test
  void getsAllTurnsOnlyAtFirst() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("input")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(number -> number % KEY_COUNT, KeyType.LONG)
        .<Long>process("record", this::recordCall, Codecs.LONG)
        .sinkTo("output", NumberClient::toMessage);
    cluster =
        new SimulatedCluster(
            simulation,
            new ClusterConfig(1, false, 2, SHARD_COUNT, true, 1 << 20, 2, 1, 1),
            pipeline);
    cluster.scale(2);
    cluster.waitForStatus(
        "all tasks have standbys", status -> status.tasks().withStandby() == SHARD_COUNT);
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    cluster.getLoop().schedulePeriodically(Duration.ofMillis(100), () -> sendBatch(workers));
    simulation.runFor(Duration.ofMillis(3500));

    // It has one core, as all nodes with odd ids.
    survivorHost = workers.getLast().getMachine().getHost();
    workers.getFirst().stop(Machine::kill);
    simulation.runFor(Duration.ofSeconds(5));

    int startIndex = replayFlags.indexOf(true);
    assertThat(replayFlags.subList(startIndex, startIndex + 100)).containsOnly(true);
    // A long replay then shares the core.
    assertThat(replayFlags.subList(startIndex, replayFlags.lastIndexOf(true))).contains(false);
  }

  private void recordCall(long number, KeyedContext<Long, Long> context) {
    String host = requireNonNull(simulation.getRunningHost());
    String firstHost = firstHostsByNumber.computeIfAbsent(number, _ -> host);
    if (host.equals(survivorHost)) {
      boolean isReplay = !firstHost.equals(host);
      replayFlags.add(isReplay);
      cluster.blockRunningWorker(Duration.ofMillis(isReplay ? 3 : 8));
    }
    context.emit(number);
  }

  private void sendBatch(List<SimulatedNode> workers) {
    for (int index = 0; index < SHARD_COUNT; index++) {
      int partition = index;
      List<Message> messages =
          LongStream.range(nextNumber, nextNumber + KEY_COUNT)
              .mapToObj(NumberClient::toMessage)
              .toList();
      nextNumber += KEY_COUNT;
      var payload = Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(messages));
      var batch = new ProducerBatch(nextNumber, 0, 0, messages.size(), 0, payload);
      for (SimulatedNode worker : workers) {
        worker.call(
            service -> service.produce(service.getTopics().getFirst(), partition, batch, _ -> {}));
      }
    }
  }
}
