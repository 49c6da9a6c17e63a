package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.TrafficMeter;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Watermarks cost messages per worker, and depend on no particular worker. */
class WatermarkExchangeTest {
  private static final int ACTIVE_WORKER_COUNT = 3;
  private static final int MEASURED_SECONDS = 5;
  private static final int MAX_EXCHANGES_PER_SECOND = 10;

  private Simulation simulation;
  private SimulatedCluster cluster;
  private NumberClient client;
  private boolean hasEarlierKey;
  private boolean failsOnNextRecord;
  private long failingTimeMs;

  @ParameterizedTest(name = "{0} shards")
  @ValueSource(ints = {6, 96})
  void advancesWatermarksWithoutHandoffs(int shardCount) {
    startCluster(shardCount, /* dropsRecords= */ true);

    Map<String, Long> counts = countMessages();

    assertThat(cluster.findStatus().orElseThrow().watermarksMs().get("count"))
        .isGreaterThan(cluster.getLoop().getWallTimeMs() - 1000 * MEASURED_SECONDS);
    assertThat(counts).doesNotContainKey("HandoffMessage.Frame");
    assertThat(counts.get("WatermarkMessage.Report"))
        .isLessThanOrEqualTo(ACTIVE_WORKER_COUNT * MEASURED_SECONDS * MAX_EXCHANGES_PER_SECOND);
  }

  @Test
  void stopsHeartbeatsOnceAllPartitionsAreIdle() {
    startCluster(6, /* dropsRecords= */ false);
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(20));

    // Each block of a source task changes its worker's report. The rest are keepalives.
    assertThat(countMessages().get("WatermarkMessage.Report"))
        .isLessThanOrEqualTo(ACTIVE_WORKER_COUNT * MEASURED_SECONDS);
  }

  @Test
  void closesWindowsAfterAggregatorFails() {
    startCluster(6, /* dropsRecords= */ false);

    cluster
        .getNode(
            cluster.readMetadata().getOwnerships().listRoutes().stream()
                .filter(route -> route.task().equals(new TaskId(0, 0)))
                .findFirst()
                .orElseThrow()
                .owner()
                .node())
        .stop(Machine::crash);
    long crashTimeMs = cluster.getLoop().getWallTimeMs();

    cluster.waitUntil(
        "a later window closes", () -> !client.listReceived("starts", crashTimeMs).isEmpty());
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    assertThat(cluster.findStatus().orElseThrow().deadLetters()).isZero();
  }

  @ParameterizedTest(name = "after another key: {0}")
  @ValueSource(booleans = {false, true})
  void closesWindowsOfOtherTasksWhileOneIsStopped(boolean hasEarlierKey) {
    this.hasEarlierKey = hasEarlierKey;
    startCluster(6, /* dropsRecords= */ false);

    failsOnNextRecord = true;
    cluster.waitForStatus("a task stops", status -> status.waits().toString().contains("stopped"));
    long laterTimeMs = cluster.getLoop().getWallTimeMs() + 5000;

    cluster.waitUntil(
        "a later window closes", () -> !client.listReceived("starts", laterTimeMs).isEmpty());
    assertThat(cluster.findStatus().orElseThrow().isReady()).isFalse();
  }

  private long failOnOneRecord(long timeMs) {
    if (failsOnNextRecord) {
      failsOnNextRecord = false;
      failingTimeMs = timeMs;
    }
    if (timeMs == failingTimeMs) {
      throw new NoClassDefFoundError("the record " + timeMs + " stops its task");
    }
    return timeMs;
  }

  private Map<String, Long> countMessages() {
    try (var meter = new TrafficMeter(simulation)) {
      simulation.runFor(Duration.ofSeconds(MEASURED_SECONDS));
      return meter.getCountsByType();
    }
  }

  private void startCluster(int shardCount, boolean dropsRecords) {
    var pipeline = new Pipeline();
    var selected =
        pipeline
            .readFrom("numbers")
            .flatMap(
                "stamp",
                (Message _, Context<Long> context) -> context.emit(context.getTimeMs()),
                Codecs.LONG)
            .trackEventTime("time", timeMs -> timeMs, Duration.ofMillis(500), Duration.ofSeconds(5))
            .filter("select", _ -> !dropsRecords);
    var upstream =
        hasEarlierKey
            ? selected.keyBy(timeMs -> -timeMs, KeyType.LONG).filter("pass", _ -> true)
            : selected.startNewChain();
    upstream
        .keyBy(timeMs -> timeMs, KeyType.LONG)
        .map("check", this::failOnOneRecord, Codecs.LONG)
        .window(Windows.tumbling(Duration.ofSeconds(1)), timeMs -> timeMs)
        .aggregate("count", _ -> 1L, Long::sum, Codecs.LONG)
        .sinkTo("starts", result -> NumberClient.toMessage(result.window().startMs()));
    simulation = new Simulation(1);
    var config = new ClusterConfig(1, false, ACTIVE_WORKER_COUNT + 1, shardCount, true, 16 << 20);
    cluster = new SimulatedCluster(simulation, config, pipeline);
    client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(10));
  }
}
