package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Counters;
import dev.ebb.cluster.io.Network;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.StateResult;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LinearizableReadTest {
  private static final ValueState.Descriptor<Long> COUNT =
      new ValueState.Descriptor<>("count", Codecs.LONG, 0L);
  private static final TopicDescriptor INPUT = new TopicDescriptor("numbers", true, 1);
  private static final TopicDescriptor OUTPUT = new TopicDescriptor("output", false, 1);
  private static final TaskId TASK = new TaskId(0, 0);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation, new ClusterConfig(1, false, 3, 1, true, 1 << 20), createPipeline());
  private long recordCount;

  @Test
  void replacedOwnerGivesNoStaleAnswer() {
    produceRecords(1);
    SimulatedNode oldOwner = isolateOwner();
    produceRecords(1);

    assertThat(readState(getOwner())).isEqualTo(new StateResult.Found(Map.of("count", 2L)));
    assertThat(readState(oldOwner)).isEqualTo(new StateResult.Unavailable(TASK));
    var end = new CompletableFuture<FetchResult>();
    oldOwner.call(service -> service.findOffset(OUTPUT, 0, Long.MAX_VALUE, end::complete));
    assertThat(simulation.await(end)).isEqualTo(new FetchResult.NotLeader());
    assertThat(fetchRecords(oldOwner, 2)).isEqualTo(new FetchResult.NotLeader());
  }

  @Test
  void onlyTheCurrentOwnerReportsASequenceGap() {
    assertThat(offerSequence(getOwner(), 0)).isInstanceOf(ProduceResult.Acknowledged.class);
    assertThat(offerSequence(getOwner(), 2)).isEqualTo(new ProduceResult.AfterGap(1));
    SimulatedNode oldOwner = isolateOwner();
    assertThat(offerSequence(getOwner(), 1)).isInstanceOf(ProduceResult.Acknowledged.class);

    assertThat(offerSequence(oldOwner, 2)).isEqualTo(new ProduceResult.Refused());
    assertThat(offerSequence(getOwner(), 2)).isInstanceOf(ProduceResult.Acknowledged.class);
  }

  @Test
  void currentOwnerRefusesAnOffsetBeyondTheEnd() {
    produceRecords(1);

    assertThat(fetchRecords(getOwner(), 1)).isInstanceOf(FetchResult.Records.class);
    assertThat(fetchRecords(getOwner(), 2)).isEqualTo(new FetchResult.BeyondEnd());
  }

  @Test
  void concurrentReadsShareALogEntry() {
    produceRecords(1);
    Network network = getOwner().getMachine().getNetwork();
    long startMessageCount = network.getTraffic().messageCount();
    var results = new ArrayList<StateResult>();

    getOwner()
        .callWorker(
            worker ->
                IntStream.range(0, 1000)
                    .forEach(_ -> worker.getStateReader().readState("count", "0", results::add)));
    simulation.runUntil(() -> results.size() == 1000, Duration.ofSeconds(10));

    assertThat(results).containsOnly(new StateResult.Found(Map.of("count", 1L)));
    assertThat(network.getTraffic().messageCount() - startMessageCount).isBetween(2L, 20L);
  }

  @Test
  void countersEqualStateAfterCrashes() {
    for (int crashCount = 0; crashCount < 3; crashCount++) {
      produceRecords(10);
      SimulatedNode owner = getOwner();
      owner.stop(Machine::crash);
      waitForFailover(owner);
      owner.start();
      simulation.runFor(Duration.ofSeconds(5));
    }
    cluster.getLeader().stop(Machine::crash);
    cluster.getLeader().start();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(readState(getOwner()))
        .isEqualTo(new StateResult.Found(Map.of("count", recordCount)));
    assertThat(sumCountersByStage()).isEqualTo(Map.of("parse", recordCount, "count", recordCount));
  }

  @Test
  void statusReportsCountersBeyondTheLimit() {
    produceRecords(1200);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(sumCountersByStage()).containsEntry("count", recordCount);
    assertThat(cluster.findStatus().orElseThrow().waits())
        .anyMatch(wait -> wait.contains("stage 'count' lack 201"));
  }

  private Map<String, Long> sumCountersByStage() {
    return simulation
        .await(cluster.getLeader().getCoordinator().getOverview(/* includesKeys= */ false))
        .orElseThrow()
        .counters()
        .stream()
        .collect(Collectors.toMap(Counters.Count::stage, Counters.Count::value, Long::sum));
  }

  /** Returns the previous owner, which does not know that it has been replaced. */
  private SimulatedNode isolateOwner() {
    SimulatedNode oldOwner = getOwner();
    List<SimulatedNode> others = cluster.listNodes(node -> node != oldOwner);
    var faults = new Faults(cluster);
    faults.blockLinks(List.of(oldOwner), others, Duration.ofMinutes(5));
    faults.blockLinks(others, List.of(oldOwner), Duration.ofMinutes(5));
    waitForFailover(oldOwner);
    return oldOwner;
  }

  private void waitForFailover(SimulatedNode oldOwner) {
    cluster.waitUntil("the task has another owner", () -> getOwner() != oldOwner);
    cluster.waitForStatus("the task runs", ClusterStatus::isReady);
  }

  private SimulatedNode getOwner() {
    return cluster.getNode(cluster.readMetadata().getOwnerships().getRecord(TASK).owner().node());
  }

  /** The padding makes the log hold the parsed records. */
  private void produceRecords(int count) {
    List<Message> messages =
        LongStream.range(recordCount, recordCount + count)
            .mapToObj(
                number -> NumberClient.toMessage(number).withHeader("padding", "x".repeat(100)))
            .toList();
    var batch =
        new ProducerBatch(
            recordCount,
            (short) 0,
            0,
            count,
            recordCount,
            Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(messages)));
    recordCount += count;
    var result = new CompletableFuture<ProduceResult>();
    getOwner().call(service -> service.produce(INPUT, 0, batch, result::complete));
    assertThat(simulation.await(result)).isInstanceOf(ProduceResult.Acknowledged.class);
  }

  private ProduceResult offerSequence(SimulatedNode node, int sequence) {
    byte[] payload =
        SimulatedNode.BATCH_CODEC.toByteArray(List.of(NumberClient.toMessage(sequence)));
    var batch = new ProducerBatch(0, (short) 0, sequence, 1, sequence, Bytes.wrap(payload));
    var result = new CompletableFuture<ProduceResult>();
    node.call(service -> service.produce(INPUT, 0, batch, result::complete));
    return simulation.await(result);
  }

  private StateResult readState(SimulatedNode node) {
    var result = new CompletableFuture<StateResult>();
    node.callWorker(worker -> worker.getStateReader().readState("count", "0", result::complete));
    return simulation.await(result);
  }

  private FetchResult fetchRecords(SimulatedNode node, long offset) {
    var result = new CompletableFuture<FetchResult>();
    node.call(service -> service.fetch(OUTPUT, 0, offset, 1000, result::complete));
    return simulation.await(result);
  }

  private static Pipeline createPipeline() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom(INPUT.name())
        .<Long>flatMap(
            "parse",
            (message, context) -> {
              context.incrementCounter("records", 1);
              context.emit(NumberClient.toNumber(message));
            },
            Codecs.LONG)
        .keyBy(_ -> 0L, KeyType.LONG)
        .<Long>process(
            "count",
            (number, context) -> {
              context.getState(COUNT).set(context.getState(COUNT).get() + 1);
              context.incrementCounter("number-" + number, 1);
              context.emit(number);
            },
            Codecs.LONG)
        .sinkTo(OUTPUT.name(), NumberClient::toMessage);
    return pipeline;
  }
}
