package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.simulated.client.BufferingProducer;
import dev.ebb.simulated.client.Topics;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No client reaches an input partition's owner for a while, although the other nodes do. */
class ClientPartitionTest {
  private static final OutputTag<Long> LATE = new OutputTag<>("late", Codecs.LONG);
  private static final Duration SEND_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

  /** The recommended setting, and librdkafka's default. */
  private static final List<Duration> MAX_BACKOFFS =
      List.of(Duration.ofMillis(200), Duration.ofSeconds(10));

  /** The shortest block ends before a detour starts. */
  @ParameterizedTest(name = "a block of {0} ms")
  @ValueSource(longs = {2200, 10_000, 40_000})
  void makesNoRecordLate(long blockMs) {
    assertThat(collectLateTimesMs(Duration.ofSeconds(1), Duration.ofMillis(blockMs))).isEmpty();
  }

  private static List<Long> collectLateTimesMs(Duration maxDisorder, Duration blockDuration) {
    var simulation = new Simulation(1);
    var cluster =
        new SimulatedCluster(
            simulation,
            new ClusterConfig(1, false, 3, 1, true, 1 << 20),
            createPipeline(maxDisorder));
    var topics = new Topics(cluster);
    var lateTimesMs = new ArrayList<Long>();
    var windowEndsMs = new ArrayList<Long>();
    topics.consumeOutputs(
        0,
        (topic, message) ->
            (topic.equals("late") ? lateTimesMs : windowEndsMs)
                .add(NumberClient.toNumber(message)));
    EventLoop loop = cluster.getLoop();
    for (Duration maxBackoff : MAX_BACKOFFS) {
      var config = new BufferingProducer.Config(REQUEST_TIMEOUT, maxBackoff, Integer.MAX_VALUE);
      BufferingProducer producer = topics.createProducer("times", maxBackoff.toMillis(), config);
      loop.schedulePeriodically(
          SEND_INTERVAL,
          () -> producer.sendMessage(0, NumberClient.toMessage(loop.getWallTimeMs())));
    }
    simulation.runFor(Duration.ofSeconds(15));

    new Faults(cluster).blockClients(getInputOwner(cluster), blockDuration);
    long endTimeMs = loop.getWallTimeMs() + blockDuration.toMillis() + 20_000;
    simulation.runUntil(
        () -> !windowEndsMs.isEmpty() && windowEndsMs.getLast() > endTimeMs, Duration.ofMinutes(2));
    return lateTimesMs;
  }

  private static Pipeline createPipeline(Duration maxDisorder) {
    var pipeline = new Pipeline();
    var counts =
        pipeline
            .readFrom("times")
            .map("parse", NumberClient::toNumber, Codecs.LONG)
            .trackEventTime("time", timeMs -> timeMs, maxDisorder, IDLE_TIMEOUT)
            .keyBy(_ -> 0L, KeyType.LONG)
            .window(Windows.tumbling(Duration.ofSeconds(1)), timeMs -> timeMs)
            .sendLateTo(LATE)
            .aggregate("count", _ -> 1L, Long::sum, Codecs.LONG);
    counts.sinkTo("results", result -> NumberClient.toMessage(result.window().endMs()));
    counts.getSideOutput(LATE).sinkTo("late", NumberClient::toMessage);
    return pipeline;
  }

  private static SimulatedNode getInputOwner(SimulatedCluster cluster) {
    return cluster.readMetadata().getOwnerships().listRoutes().stream()
        .filter(route -> route.task().chain() == 0)
        .map(route -> cluster.getNode(route.owner().node()))
        .findAny()
        .orElseThrow();
  }
}
