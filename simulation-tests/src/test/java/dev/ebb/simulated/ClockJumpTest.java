package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClockJumpTest {
  private static final int KEY_COUNT = 20;
  private static final Duration TTL = Duration.ofHours(1);
  private static final ValueState.Descriptor<Boolean> IS_SEEN =
      new ValueState.Descriptor<>("seen", Codecs.BOOLEAN, false).withTtl(TTL);

  private final Simulation simulation = new Simulation(1);

  /** Emits the time of a key's first record, and of each timer. */
  private static final class Deduplicator implements KeyedProcessFunction<Long, Long, Long> {
    @Override
    public void process(Long number, KeyedContext<Long, Long> context) {
      if (!context.getState(IS_SEEN).get()) {
        context.getState(IS_SEEN).set(true);
        context.setTimer(context.getTimeMs() + TTL.toMillis());
        context.emit(context.getTimeMs());
      }
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, Long> context) {
      context.emit(timeMs);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, 365, false",
    "1, -365, false",
    "3, 365, false",
    "1, 365, true",
    "3, 365, true",
    "3, -365, true"
  })
  void jumpOfAnyOneClockChangesNoOutput(int coordinatorCount, int dayCount, boolean restartsNode) {
    SimulatedCluster cluster = startCluster(coordinatorCount, 3);
    var client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(2));

    for (SimulatedNode node : cluster.listNodes(_ -> true)) {
      node.getMachine().shiftClock(Duration.ofDays(dayCount));
      if (restartsNode) {
        node.stop(Machine::crash);
        node.start();
      }
      simulation.runFor(Duration.ofSeconds(20));
      assertThat(
              cluster.getLoop().getWallTimeMs() - Collections.max(client.listReceived("times", 0)))
          .isBetween(0L, 1000L);
      node.getMachine().shiftClock(Duration.ofDays(-dayCount));
      simulation.runFor(Duration.ofSeconds(2));
    }

    assertThat(client.listReceived("firsts", 0)).hasSize(KEY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void minorityOfWrongClocksChangesNoOutputWhileOthersAreAbsent(boolean restartsLeader) {
    SimulatedCluster cluster = startCluster(3, 5);
    var client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedNode leader = cluster.getLeader();
    List<SimulatedNode> workers = cluster.listNodes(node -> !node.isCoordinator());
    cluster
        .listNodes(node -> node.isCoordinator() && !node.equals(leader))
        .forEach(node -> node.getMachine().shiftClock(Duration.ofDays(365)));

    workers.forEach(node -> node.getMachine().pause());
    if (restartsLeader) {
      leader.stop(Machine::crash);
    }
    simulation.runFor(Duration.ofSeconds(5));
    workers.forEach(node -> node.getMachine().resume());
    leader.start();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(client.listReceived("firsts", 0)).hasSize(KEY_COUNT);
    assertThat(cluster.getLoop().getWallTimeMs() - Collections.max(client.listReceived("times", 0)))
        .isBetween(0L, 1000L);
  }

  @Test
  void timeFollowsAJumpOfAllClocks() {
    SimulatedCluster cluster = startCluster(1, 3);
    var client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(2));
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(1));

    cluster.listNodes(_ -> true).forEach(node -> node.getMachine().shiftClock(TTL));
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(client.listReceived("firsts", 0)).hasSize(2 * KEY_COUNT);
  }

  private SimulatedCluster startCluster(int coordinatorCount, int workerCount) {
    var pipeline = new Pipeline();
    KeyedStream<Long, Long> numbers =
        pipeline
            .readFrom("numbers")
            .map("parse", NumberClient::toNumber, Codecs.LONG)
            .keyBy(number -> number % KEY_COUNT, KeyType.LONG)
            .filter("pass", _ -> true);
    numbers
        .process("deduplicate", new Deduplicator(), Codecs.LONG)
        .sinkTo("firsts", NumberClient::toMessage);
    numbers
        .<Long>flatMap("read-time", (_, context) -> context.emit(context.getTimeMs()), Codecs.LONG)
        .sinkTo("times", NumberClient::toMessage);
    return new SimulatedCluster(
        simulation,
        new ClusterConfig(coordinatorCount, true, workerCount, 6, true, 1 << 20),
        pipeline);
  }
}
