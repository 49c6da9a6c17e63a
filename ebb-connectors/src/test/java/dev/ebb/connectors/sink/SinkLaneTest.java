package dev.ebb.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.sink.Sink;
import dev.ebb.api.sink.TransactionalSink;
import dev.ebb.api.sink.WritePolicy;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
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

  private final Set<String> killedHosts = new HashSet<>();
  private Kind sinkKind;
  private WritePolicy policy;

  /** Passes before a call of the sink takes effect. */
  private Supplier<Duration> callDelays = () -> Duration.ZERO;

  /** Has lanes as {@link SinkRuntime} has. */
  private final class Worker {
    final Machine machine = simulation.addMachine("worker-" + ++workerCount);
    final Map<Integer, SinkLane> lanes = new TreeMap<>();

    void assignPartitions(Set<Integer> partitions) {
      machine.getLoop().execute(() -> assignLanes(new TreeSet<>(partitions)));
    }

    ConnectorRuntime.Progress takeProgress() {
      List<ConnectorRuntime.Progress> parts =
          lanes.values().stream().map(SinkLane::takeProgress).toList();
      return new ConnectorRuntime.Progress(
          parts.stream().mapToLong(ConnectorRuntime.Progress::lagRecords).sum(),
          0,
          parts.stream().mapToLong(ConnectorRuntime.Progress::skippedRecords).sum(),
          parts.stream().flatMap(part -> part.problems().stream()).toList());
    }

    void killMachine() {
      machine.kill();
      killedHosts.add(machine.getHost());
    }

    private void assignLanes(Set<Integer> partitions) {
      boolean isShared = sinkKind != Kind.NONE;
      Set<Integer> laneIds = isShared ? Set.of(0) : partitions;
      for (int laneId : List.copyOf(lanes.keySet())) {
        if (!laneIds.contains(laneId)) {
          lanes.remove(laneId).stopCopying();
        }
      }
      for (int laneId : laneIds) {
        lanes
            .computeIfAbsent(laneId, _ -> new SinkLane(createServices(this)))
            .assignPartitions(FakeOutputs.TOPIC, isShared ? partitions : Set.of(laneId));
      }
    }
  }

  static Stream<Arguments> listFaultCases() {
    return Stream.of(Kind.values())
        .flatMap(kind -> IntStream.range(0, 40).mapToObj(seed -> Arguments.of(kind, seed)));
  }

  @ParameterizedTest
  @MethodSource("listFaultCases")
  void deliversEachRecordInOrderUnderFaults(Kind kind, int seed) {
    runFaults(kind, seed, _ -> {});

    verifyTargetIsComplete();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void copiesAgainWhatTheTargetLosesWithItsOffsets(int seed) {
    Worker owner = runFaults(Kind.COMPARING, seed, random -> target.rollBack(random.nextInt(20)));
    verifyTargetIsComplete();

    target.rollBack(1 + seed);
    simulation.runFor(SETTLING_TIME);

    assertThat(owner.takeProgress()).isEqualTo(new ConnectorRuntime.Progress(0, 0, 0, List.of()));
    verifyTargetIsComplete();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repeatsNoRecordIfTheTargetLosesOffsetsAlone(int seed) {
    Worker owner =
        runFaults(
            Kind.FENCING,
            seed,
            random -> {
              int partition = random.nextInt(4);
              long offset = coordinators.readCursors().get(partition).offset();
              if (offset > 0 && random.nextInt(4) == 0) {
                target.replaceOffset(
                    partition, random.nextBoolean() ? null : random.nextLong(offset));
              }
            });

    for (int partition : ALL_PARTITIONS) {
      List<String> values = target.listValues(partition);
      assertThat(values)
          .isEqualTo(outputs.listValues(partition).stream().limit(values.size()).toList());
    }
    ConnectorRuntime.Progress progress = owner.takeProgress();
    if (progress.problems().isEmpty()) {
      verifyTargetIsComplete();
    } else {
      assertThat(progress.problems().getFirst())
          .asString()
          .contains("FAILED", "--allow-duplicates");
    }
  }

  /** Only a worker's death may repeat a record of a sink that no fence stops. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void awaitsASlowWriteInEachMove(int seed) {
    simulation = new Simulation(seed);
    RandomGenerator random = simulation.getRandom();
    startSink(Kind.NONE, false, List.of());
    callDelays = () -> Duration.ofSeconds(random.nextInt(5) == 0 ? random.nextInt(30) : 0);
    List<Worker> workers = List.of(startWorker(), startWorker());
    for (int step = 0; step < 50; step++) {
      outputs.appendRecords(0, 1);
      Worker owner = workers.get(random.nextInt(2));
      workers.forEach(worker -> worker.assignPartitions(worker == owner ? Set.of(0) : Set.of()));
      simulation.runFor(Duration.ofMillis(random.nextInt(5000)));
    }
    callDelays = () -> Duration.ZERO;
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(target.values).isEqualTo(outputs.listValues(0));
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  /**
   * Workers disagree about the owners, pause, die, and do not learn whether writes have committed.
   * Returns the worker that finally owns all partitions.
   */
  private Worker runFaults(Kind kind, int seed, Consumer<RandomGenerator> targetFault) {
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
          worker.killMachine();
          workers.set(index, startWorker());
        }
        case 4, 5, 6, 7 ->
            worker.assignPartitions(
                IntStream.range(0, 4)
                    .filter(_ -> random.nextBoolean())
                    .boxed()
                    .collect(Collectors.toSet()));
        case 8 -> targetFault.accept(random);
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
    return workers.getFirst();
  }

  private void verifyTargetIsComplete() {
    for (int partition : ALL_PARTITIONS) {
      List<String> values = target.listValues(partition);
      assertThat(sinkKind == Kind.NONE ? values.stream().distinct().toList() : values)
          .isEqualTo(outputs.listValues(partition));
      assertThat(coordinators.readCursors().get(partition).offset())
          .isEqualTo(outputs.listValues(partition).size());
    }
  }

  @ParameterizedTest
  @CsvSource({"COMPARING, 2, 1048576", "COMPARING, 64, 131072", "NONE, 64, 131072"})
  void boundsTheBytesThatItReadsAtOnce(Kind kind, int partitionCount, int expectedBytes) {
    startSink(kind, false, List.of());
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
    ConnectorRuntime.Progress progress = worker.takeProgress();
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
    assertThat(worker.takeProgress().problems()).isEmpty();
    assertThat(coordinators.catalog.describeBlockedSinks()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void skipsANamedRecordOnlyIfItIsRejected(Kind kind) {
    target.rejectedValues.add("0:2");
    startSink(kind, false, List.of("0:2", "0:3"));
    outputs.appendRecords(0, 5);
    Worker worker = startWorker();
    worker.assignPartitions(ALL_PARTITIONS);
    simulation.runFor(SETTLING_TIME);

    assertThat(target.values).containsExactly("0:0", "0:1", "0:3", "0:4");
    assertThat(worker.takeProgress().skippedRecords()).isOne();
  }

  @Test
  void writesOncePerIntervalOfItsPolicyUnlessItIsBehind() {
    policy = new WritePolicy(WritePolicy.MAX_BYTES, Duration.ofMinutes(1));
    outputs.maxFetchedRecords = 100;
    startSink(Kind.COMPARING, false, List.of());
    startWorker().assignPartitions(ALL_PARTITIONS);
    simulation.runFor(SETTLING_TIME);
    for (int second = 0; second < 170; second++) {
      ALL_PARTITIONS.forEach(partition -> outputs.appendRecords(partition, 1));
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(target.writeSizes).hasSize(3);
    assertThat(target.values).hasSizeBetween(4 * 120, 4 * 122);

    outputs.appendRecords(0, 1000);
    simulation.runFor(Duration.ofSeconds(15));
    verifyTargetIsComplete();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void deliversEachRecordUnderFaultsWithAPolicy(int seed) {
    policy = new WritePolicy(500, Duration.ofSeconds(2));
    runFaults(seed % 2 == 0 ? Kind.COMPARING : Kind.FENCING, seed, _ -> {});

    verifyTargetIsComplete();
  }

  @ParameterizedTest
  @EnumSource
  void namesARecordThatKeepsFailingAndSkipsItOnlyByItsId(Kind kind) {
    target.failingValues.addAll(List.of("0:1", "0:3"));
    startSink(kind, true, List.of("0:1"));
    outputs.appendRecords(0, 5);
    Worker worker = startWorker();
    worker.assignPartitions(Set.of(0));
    simulation.runFor(SETTLING_TIME);

    assertThat(target.values).containsExactly("0:0", "0:2");
    assertThat(worker.takeProgress().problems())
        .singleElement()
        .asString()
        .contains("RETRYING", "record 0:3", "status 409");
  }

  @ParameterizedTest
  @EnumSource
  void copiesTheOtherPartitionsWhileOneRecordKeepsFailing(Kind kind) {
    target.failingValues.add("1:17");
    startSink(kind, true, List.of());
    Worker worker = startWorker();
    worker.assignPartitions(ALL_PARTITIONS);
    for (int step = 0; step < 2; step++) {
      ALL_PARTITIONS.forEach(partition -> outputs.appendRecords(partition, 40));
      simulation.runFor(SETTLING_TIME);
    }

    assertThat(target.values).hasSize(3 * 80 + 17);
    assertThat(worker.takeProgress().problems()).singleElement().asString().contains("record 1:17");
    assertThat(target.openWriterCount).isLessThanOrEqualTo(worker.lanes.size());
  }

  /** The target recovers at a random time, which can be between any two calls. */
  @ParameterizedTest
  @MethodSource("listFaultCases")
  void skipsNothingWhileTheTargetFailsAllRecords(Kind kind, int seed) {
    simulation = new Simulation(seed);
    RandomGenerator random = simulation.getRandom();
    startSink(kind, true, List.of());
    callDelays = () -> Duration.ofMillis(random.nextInt(100));
    Set<String> faultyValues = seed % 4 == 0 ? target.failingValues : target.rejectedValues;
    Worker worker = startWorker();
    worker.assignPartitions(ALL_PARTITIONS);
    for (int step = 0; step < 40; step++) {
      ALL_PARTITIONS.forEach(partition -> outputs.appendRecords(partition, random.nextInt(30)));
      faultyValues.clear();
      if (step >= 10 && step < 30) {
        ALL_PARTITIONS.forEach(partition -> faultyValues.addAll(outputs.listValues(partition)));
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
    }
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(worker.takeProgress()).isEqualTo(new ConnectorRuntime.Progress(0, 0, 0, List.of()));
    for (int partition : ALL_PARTITIONS) {
      var values = new ArrayList<>(target.listValues(partition));
      // An endpoint that recovers during the trials gets one record twice, first too early.
      if (kind == Kind.NONE) {
        values.stream()
            .filter(value -> values.indexOf(value) != values.lastIndexOf(value))
            .findFirst()
            .ifPresent(values::remove);
      }
      assertThat(values).isEqualTo(outputs.listValues(partition));
    }
  }

  @ParameterizedTest
  @EnumSource
  void skipsRejectedRecordsOnceTheTargetAcceptsALaterOne(Kind kind) {
    target.rejectedValues.addAll(List.of("0:0", "0:2", "0:3"));
    startSink(kind, true, List.of());
    outputs.appendRecords(0, 4);
    Worker worker = startWorker();
    worker.assignPartitions(Set.of(0));
    simulation.runFor(SETTLING_TIME);

    assertThat(worker.takeProgress().problems())
        .singleElement()
        .asString()
        .contains("RETRYING", "--skip 0:2", "accepts a later record");

    outputs.appendRecords(0, 2);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(target.values).containsExactly("0:1", "0:4", "0:5");
    assertThat(worker.takeProgress()).isEqualTo(new ConnectorRuntime.Progress(0, 0, 2, List.of()));
  }

  @ParameterizedTest
  @EnumSource
  void passesAnInvalidRecordAfterAFaultOfAllRecordsWithoutFurtherInput(Kind kind) {
    startSink(kind, true, List.of());
    outputs.appendRecords(0, 3);
    target.rejectedValues.addAll(outputs.listValues(0));
    startWorker().assignPartitions(Set.of(0));
    simulation.runFor(SETTLING_TIME);
    assertThat(coordinators.catalog.describeBlockedSinks()).hasSize(1);

    target.rejectedValues.retainAll(Set.of("0:0"));
    simulation.runFor(SETTLING_TIME);

    assertThat(target.values).containsExactly("0:1", "0:2");
  }

  @Test
  void fencesOnlyAFailedWriterAlthoughItsPartitionHasNoOwner() {
    startSink(Kind.FENCING, false, List.of());
    List<Worker> workers = List.of(startWorker(), startWorker(), startWorker());
    for (int index = 0; index < workers.size(); index++) {
      workers.get(index).assignPartitions(Set.of(index));
    }
    simulation.runFor(SETTLING_TIME);
    String failedWriterId = coordinators.readCursors().get(1).writerId();

    workers.get(1).killMachine();
    workers.get(2).lanes.values().forEach(SinkLane::fenceFailedWriters);
    simulation.runFor(SETTLING_TIME);

    assertThat(target.fencedWriterIds).containsExactly(failedWriterId);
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
    assertThat(worker.takeProgress().problems())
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
    simulation.await(worker.lanes.get(0).stopCopying());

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
    first.killMachine();
    var callCount = new AtomicInteger();
    target.shouldFail = () -> callCount.incrementAndGet() > 0;
    outputs.appendRecords(0, 7);
    Worker second = startWorker();
    second.assignPartitions(Set.of(0));
    simulation.runFor(SETTLING_TIME);

    ConnectorRuntime.Progress progress = second.takeProgress();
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
    first.killMachine();
    target.shouldFail = () -> true;
    outputs.appendRecords(0, 7);
    second.assignPartitions(Set.of(0, 1));
    simulation.runFor(SETTLING_TIME);

    assertThat(second.takeProgress().lagRecords()).isEqualTo(7);
  }

  @Test
  void measuresTheLagWithoutTheTargetDuringAPreparation() {
    startSink(Kind.COMPARING, false, List.of());
    outputs.appendRecords(0, 10);
    Worker worker = startWorker();
    worker.assignPartitions(Set.of(0));
    simulation.runFor(SETTLING_TIME);
    worker.killMachine();
    outputs.appendRecords(0, 7);
    var meter = new LagMeter(createServices(startWorker()));
    meter.assignPartitions(FakeOutputs.TOPIC, Set.of(0, 1));
    simulation.runFor(SETTLING_TIME);

    assertThat(meter.measureLag()).isEqualTo(7);
  }

  private void startSink(Kind kind, boolean allowsLoss, List<String> skippedIds) {
    sinkKind = kind;
    sink = target.createSink(kind);
    Map<Integer, Long> offsets =
        ALL_PARTITIONS.stream().collect(Collectors.toMap(partition -> partition, _ -> 0L));
    target.positions.put(FakeTarget.CLUSTER_ID, new TransactionalSink.Position(offsets, false));
    connector =
        coordinators.startSink(
            new ConnectorDefinition.Options(allowsLoss, false, null, skippedIds));
    coordinators.changeConnector(
        new ConnectorChange.PrepareSink(
            connector.revision(),
            0,
            ALL_PARTITIONS.stream()
                .map(partition -> SinkCursor.START.encode(FakeCoordinators.TOPIC, partition))
                .toList()));
  }

  private Worker startWorker() {
    return new Worker();
  }

  private SinkServices createServices(Worker worker) {
    String prefix = worker.machine.getHost() + "/" + ++writerCount + "/";
    EventLoop loop = worker.machine.getLoop();
    Executor network =
        action -> loop.schedule(Duration.ofMillis(simulation.getRandom().nextInt(20)), action);
    var calls =
        new SinkServices.BlockingCalls() {
          @Override
          public <T> CompletableFuture<T> startCall(Callable<T> call) {
            var delayed = new CompletableFuture<Void>();
            loop.schedule(callDelays.get(), () -> delayed.complete(null));
            return delayed.thenCompose(_ -> loop.offload(call));
          }
        };
    return new SinkServices(
        loop,
        outputs.createReader(loop),
        coordinators.createClient(network),
        FakeTarget.CLUSTER_ID,
        connector,
        sink,
        policy,
        calls,
        () -> prefix + ++writerCount,
        writerId -> !writerId.startsWith(prefix) && !killedHosts.contains(writerId.split("/")[0]),
        worker.lanes::size);
  }
}
