package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CatalogQuery;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.FetchResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention deletes outside the log, which must not disturb a replay or a migration. */
class RetentionTest {
  private static final int RECORD_BYTES = 4 << 10;

  private final Simulation simulation = new Simulation(1);

  @Test
  void boundsTheStateThroughCrashesAndMigrations() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .sinkTo(
            "output",
            number ->
                new Message(
                    Bytes.wrap(new byte[RECORD_BYTES]), NumberClient.toMessage(number).value()));
    var cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 3, 4, true, 1 << 20), pipeline);
    var client = new NumberClient(cluster);
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    setRetention(cluster, 15_000);

    for (int round = 0; round < 12; round++) {
      cluster.scale(2 + round % 2);
      simulation.runFor(Duration.ofSeconds(13));
      SimulatedNode victim = workers.get(round % workers.size());
      victim.stop(Machine::crash);
      victim.start();
      simulation.runFor(Duration.ofSeconds(7));
    }
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(client.listReceived("output", 0))
        .doesNotHaveDuplicates()
        .containsAll(client.acknowledged);
    assertThat(cluster.findStatus().orElseThrow().stateBytes())
        .isLessThan((long) RECORD_BYTES * client.acknowledged.size() / 2);
  }

  /** Twice the documented delay, at each phase of the workers' polls. */
  @Test
  void appliesASettingOnEachWorkerWithinFourSeconds() {
    SimulatedCluster cluster = startClusterWithRecords();

    for (long retentionMs = 600_000; retentionMs < 600_010; retentionMs++) {
      setRetention(cluster, retentionMs);
      simulation.runFor(Duration.ofMillis(3900));
      var applied = new ArrayList<Long>();
      List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
      workers.forEach(
          node -> node.call(service -> applied.add(service.findSettings("output").retentionMs())));
      simulation.runFor(Duration.ofMillis(300));

      assertThat(applied).hasSameSizeAs(workers).containsOnly(retentionMs);
    }
  }

  @Test
  void forwardClockJumpDeletesNoRecordEarly() {
    SimulatedCluster cluster = startClusterWithRecords();

    cluster.listNodes(_ -> true).forEach(node -> node.getMachine().shiftClock(Duration.ofDays(30)));

    assertRecordsExpireOnTime(cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartWithAClockThatIsAheadDeletesNoRecordEarly(boolean includesCoordinator) {
    SimulatedCluster cluster = startClusterWithRecords();

    List<SimulatedNode> nodes = cluster.listNodes(node -> includesCoordinator || node.isWorker());
    nodes.forEach(node -> node.stop(Machine::crash));
    nodes.forEach(node -> node.getMachine().shiftClock(Duration.ofDays(30)));
    nodes.forEach(SimulatedNode::start);

    assertRecordsExpireOnTime(cluster);
  }

  @Test
  void ignoresASettingThatAFencedWorkerSubmitsAfterItsPause() {
    SimulatedCluster cluster = startClusterWithRecords();
    SimulatedNode worker = cluster.listNodes(SimulatedNode::isWorker).getFirst();
    Object settings = cluster.readMetadata().getCatalog().answer(new CatalogQuery.ListSettings());

    worker.getMachine().pause();
    setRetention(cluster, 1);
    simulation.runFor(Duration.ofSeconds(20));
    worker.getMachine().resume();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.readMetadata().getCatalog().answer(new CatalogQuery.ListSettings()))
        .isEqualTo(settings);
  }

  private SimulatedCluster startClusterWithRecords() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .sinkTo("output", NumberClient::toMessage);
    var cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 3, 4, true, 1 << 20), pipeline);
    var client = new NumberClient(cluster);
    setRetention(cluster, 60_000);
    simulation.runFor(Duration.ofSeconds(10));
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(2));
    return cluster;
  }

  private void assertRecordsExpireOnTime(SimulatedCluster cluster) {
    simulation.runFor(Duration.ofSeconds(40));
    assertThat(fetchStartOffsets(cluster)).isNotEmpty().containsOnly(0L);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(fetchStartOffsets(cluster)).isNotEmpty().doesNotContain(0L);
  }

  private List<Long> fetchStartOffsets(SimulatedCluster cluster) {
    var startOffsets = new ArrayList<Long>();
    Consumer<FetchResult> addOffset =
        result -> {
          if (result instanceof FetchResult.Records records) {
            startOffsets.add(records.startOffset());
          }
        };
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.call(
          service -> {
            for (var topic : service.getTopics()) {
              if (topic.name().equals("output")) {
                IntStream.range(0, topic.partitionCount())
                    .forEach(partition -> service.fetch(topic, partition, 0, 1, addOffset));
              }
            }
          });
    }
    simulation.runFor(Duration.ofSeconds(1));
    return startOffsets;
  }

  private static void setRetention(SimulatedCluster cluster, long retentionMs) {
    var change = new CatalogChange.ConfigureTopic("output", null, retentionMs, null, null);
    cluster
        .listNodes(SimulatedNode::isWorker)
        .getFirst()
        .call(
            service -> {
              var _ = service.getCatalog().changeCatalog(change);
            });
  }
}
