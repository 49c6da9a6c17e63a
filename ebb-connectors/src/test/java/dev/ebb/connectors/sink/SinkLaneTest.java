package dev.ebb.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.sink.Sink;
import dev.ebb.api.sink.TransactionalSink;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.catalog.SinkCursor;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.connectors.common.ConnectorRuntime;
import dev.ebb.connectors.sink.FakeTarget.Kind;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SinkLaneTest {
  private static final Set<Integer> ALL_PARTITIONS = Set.of(0, 1, 2, 3);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(30);

  private final FakeTarget target = new FakeTarget();
  private final FakeOutputs outputs = new FakeOutputs();
  private final FakeCoordinators coordinators = new FakeCoordinators();
  private Simulation simulation = new Simulation(1);
  private Connector connector;
  private Sink sink;
  private int workerCount;
  private int writerCount;

  private record Worker(Machine machine, SinkLane lane) {
    void assignPartitions(Set<Integer> partitions) {
      machine
          .getLoop()
          .execute(() -> lane.assignPartitions(FakeOutputs.TOPIC, new TreeSet<>(partitions)));
    }
  }

  static Stream<Arguments> listFaultCases() {
    return Stream.of(Kind.values())
        .flatMap(kind -> IntStream.range(0, 40).mapToObj(seed -> Arguments.of(kind, seed)));
  }

  /**
   * Workers disagree about the owners, pause, die, and do not learn whether writes have committed.
   */
  @ParameterizedTest
  @MethodSource("listFaultCases")
  void deliversEachRecordInOrderUnderFaults(Kind kind, int seed) {
    simulation = new Simulation(seed);
    RandomGenerator random = simulation.getRandom();
    startSink(kind, false, List.of());
    target.shouldFail = () -> random.nextInt(30) == 0;
    var workers = new ArrayList<>(List.of(startWorker(), startWorker(), startWorker()));
    for (int step = 0; step < 300; step++) {
      outputs.appendRecords(random.nextInt(4), random.nextInt(20));
      int index = random.nextInt(workers.size());
      Worker worker = workers.get(index);
      switch (random.nextInt(20)) {
        case 0 -> worker.machine.pause();
        case 1, 2 -> worker.machine.resume();
        case 3 -> {
          worker.machine.kill();
          workers.set(index, startWorker());
        }
        case 4, 5, 6, 7 ->
            worker.assignPartitions(
                IntStream.range(0, 4)
                    .filter(_ -> random.nextBoolean())
                    .boxed()
                    .collect(Collectors.toSet()));
        default -> {}
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(300)));
    }
    target.shouldFail = () -> false;
    workers.forEach(
        worker ->
            worker.assignPartitions(worker.equals(workers.getFirst()) ? ALL_PARTITIONS : Set.of()));
    workers.forEach(worker -> worker.machine.resume());
    simulation.runFor(Duration.ofMinutes(2));

    for (int partition : ALL_PARTITIONS) {
      List<String> values = target.listValues(partition);
      assertThat(kind == Kind.NONE ? values.stream().distinct().toList() : values)
          .isEqualTo(outputs.listValues(partition));
      assertThat(coordinators.readCursors().get(partition).offset())
          .isEqualTo(outputs.listValues(partition).size());
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 1048576", "64, 131072"})
  void boundsTheBytesThatItReadsAtOnce(int partitionCount, int expectedBytes) {
    startSink(Kind.NONE, false, List.of());
    Set<Integer> partitions =
        IntStream.range(0, partitionCount).boxed().collect(Collectors.toSet());
    startWorker().assignPartitions(partitions);
    partitions.forEach(partition -> outputs.appendRecords(partition, 1));
    simulation.runFor(SETTLING_TIME);

    assertThat(outputs.readLimits.values()).hasSize(partitionCount).containsOnly(expectedBytes);
  }

  @ParameterizedTest
  @EnumSource
  void movesAPartitionWithoutAFenceOrARepeat(Kind kind) {
    startSink(kind, false, List.of());
    Worker source = startWorker();
    Worker destination = startWorker();
    source.assignPartitions(Set.of(0, 1));
    for (int step = 0; step < 100; step++) {
      outputs.appendRecords(0, 3);
      if (step == 50) {
        destination.assignPartitions(Set.of(0));
        source.assignPartitions(Set.of(1));
      }
      simulation.runFor(Duration.ofMillis(5));
    }
    simulation.runFor(SETTLING_TIME);

    assertThat(target.values).isEqualTo(outputs.listValues(0));
    assertThat(target.fencedWriterIds).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void stopsOnlyThePartitionOfARejectedRecordAndNamesIt(Kind kind) {
    target.rejectedValues.add("1:17");
    startSink(kind, false, List.of());
    ALL_PARTITIONS.forEach(partition -> outputs.appendRecords(partition, 40));
    Worker worker = startWorker();
    worker.assignPartitions(ALL_PARTITIONS);
    simulation.runFor(SETTLING_TIME);

    assertThat(target.listValues(1)).isEqualTo(outputs.listValues(1).subList(0, 17));
    assertThat(target.values).hasSize(3 * 40 + 17);
    ConnectorRuntime.Progress progress = worker.lane.takeProgress();
    assertThat(progress.lagRecords()).isEqualTo(23);
    assertThat(progress.problems())
        .singleElement()
        .asString()
        .contains("FAILED", "--skip 1:17", "too large");
    assertThat(coordinators.catalog.describeBlockedSinks())
        .singleElement()
        .asString()
        .contains("record 1:17");

    target.rejectedValues.clear();
    simulation.runFor(SETTLING_TIME);

    assertThat(target.listValues(1)).isEqualTo(outputs.listValues(1));
    assertThat(worker.lane.takeProgress().problems()).isEmpty();
    assertThat(coordinators.catalog.describeBlockedSinks()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void skipsANamedRecordOnlyIfItIsRejected(Kind kind) {
    target.rejectedValues.add("0:2");
    startSink(kind, false, List.of("0:2", "0:3"));
    outputs.appendRecords(0, 5);
    startWorker().assignPartitions(ALL_PARTITIONS);
    simulation.runFor(SETTLING_TIME);

    assertThat(target.values).containsExactly("0:0", "0:1", "0:3", "0:4");
  }

  @Test
  void sendsFewRecordsPerSkippedRecordAfterLargeWrites() {
    startSink(Kind.COMPARING, true, List.of());
    IntStream.range(20_000, 20_200).forEach(offset -> target.rejectedValues.add("0:" + offset));
    outputs.maxFetchedRecords = 15_000;
    outputs.appendRecords(0, 40_000);
    startWorker().assignPartitions(Set.of(0));
    simulation.runFor(Duration.ofMinutes(10));

    assertThat(target.values).hasSize(39_800);
    assertThat(target.writeSizes.stream().mapToInt(size -> size).sum()).isLessThan(80_000);
    assertThat(target.writeSizes).hasSizeLessThan(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsDeletedRecordsOnlyIfLossIsAllowed(boolean allowsLoss) {
    startSink(Kind.COMPARING, allowsLoss, List.of());
    outputs.appendRecords(0, 5);
    outputs.startOffsets[0] = 4;
    Worker worker = startWorker();
    worker.assignPartitions(ALL_PARTITIONS);
    simulation.runFor(SETTLING_TIME);

    assertThat(target.values).isEqualTo(allowsLoss ? List.of("0:4") : List.of());
    assertThat(worker.lane.takeProgress().problems())
        .hasSize(allowsLoss ? 0 : 1)
        .allMatch(problem -> problem.message().contains("--allow-loss"));
  }

  @Test
  void leavesExactOffsetsAndNoWriterWhenItStops() {
    startSink(Kind.FENCING, false, List.of());
    outputs.appendRecords(0, 10_000);
    Worker worker = startWorker();
    worker.assignPartitions(Set.of(0));
    simulation.runUntil(() -> target.values.size() > 100, SETTLING_TIME);
    coordinators.changeConnector(new ConnectorChange.Stop());
    simulation.await(worker.lane.stopCopying());

    assertThat(coordinators.readCursors().get(0))
        .isEqualTo(new SinkCursor(target.values.size(), null, false));
    assertThat(target.openWriterCount).isZero();
  }

  @Test
  void reportsTheErrorAndTheLagWhileTheTargetIsDown() {
    startSink(Kind.FENCING, false, List.of());
    outputs.appendRecords(0, 10);
    Worker first = startWorker();
    first.assignPartitions(Set.of(0));
    simulation.runFor(SETTLING_TIME);
    first.machine.kill();
    var callCount = new AtomicInteger();
    target.shouldFail = () -> callCount.incrementAndGet() > 0;
    outputs.appendRecords(0, 7);
    Worker second = startWorker();
    second.assignPartitions(Set.of(0));
    simulation.runFor(SETTLING_TIME);

    ConnectorRuntime.Progress progress = second.lane.takeProgress();
    assertThat(progress.lagRecords()).isEqualTo(7);
    assertThat(progress.problems())
        .singleElement()
        .asString()
        .contains("RETRYING", "connection is reset");
    assertThat(callCount).hasValueLessThan(20);
  }

  @Test
  void reportsTheLagOfAPartitionThatAnOpenWriterCannotTakeOver() {
    startSink(Kind.FENCING, false, List.of());
    outputs.appendRecords(0, 10);
    Worker first = startWorker();
    first.assignPartitions(Set.of(0));
    Worker second = startWorker();
    second.assignPartitions(Set.of(1));
    simulation.runFor(SETTLING_TIME);
    first.machine.kill();
    target.shouldFail = () -> true;
    outputs.appendRecords(0, 7);
    second.assignPartitions(Set.of(0, 1));
    simulation.runFor(SETTLING_TIME);

    assertThat(second.lane.takeProgress().lagRecords()).isEqualTo(7);
  }

  private void startSink(Kind kind, boolean allowsLoss, List<String> skippedIds) {
    sink = target.createSink(kind);
    target.positions.put(FakeTarget.CLUSTER_ID, new TransactionalSink.Position(Map.of(), false));
    connector =
        coordinators.startSink(
            new ConnectorDefinition.Options(allowsLoss, false, null, skippedIds));
    coordinators.changeConnector(
        new ConnectorChange.PrepareSink(connector.revision(), 0, List.of()));
  }

  private Worker startWorker() {
    String prefix = "worker-" + ++workerCount + ".";
    Machine machine = simulation.addMachine(prefix);
    EventLoop loop = machine.getLoop();
    Executor network =
        action -> loop.schedule(Duration.ofMillis(simulation.getRandom().nextInt(20)), action);
    var services =
        new SinkServices(
            loop,
            outputs.createReader(loop),
            coordinators.createClient(network),
            FakeTarget.CLUSTER_ID,
            connector,
            sink,
            loop::offload,
            () -> prefix + ++writerCount,
            writerId -> !writerId.startsWith(prefix));
    return new Worker(machine, new SinkLane(services));
  }
}
