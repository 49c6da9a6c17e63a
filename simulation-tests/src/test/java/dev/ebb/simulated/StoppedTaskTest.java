package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.runtime.keyed.ShardSelector;
import dev.ebb.runtime.redrive.DeadLetterState;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A task that a record has stopped spills its inputs, and all other keys continue. */
class StoppedTaskTest {
  private static final int SHARD_COUNT = 3;
  private static final ClusterConfig CONFIG =
      new ClusterConfig(1, false, 4, SHARD_COUNT, true, 4 << 20);
  private static final long FAILING_NUMBER = 150;
  private static final int KEY_COUNT = 10;
  private static final int NUMBERS_PER_WINDOW = 100;
  private static final Codec<Padded> PADDED_CODEC = Codecs.ofRecord(Padded.class);

  /** A minute of such records exceeds all outboxes of their senders. */
  private static final int PADDING_BYTES = 32 << 10;

  private record Padded(long number, Bytes padding) {}

  private enum Repair {
    SKIP,
    RESUME,
    DEPLOY
  }

  private final Simulation simulation = new Simulation(1);
  private boolean isBroken = true;
  private SimulatedCluster cluster;
  private NumberClient client;
  private TaskId stoppedTask;
  private long startTimeMs;

  @ParameterizedTest
  @EnumSource
  void processesOtherKeysAndThenTheSpilledRecordsInOrder(Repair repair) {
    startAndStopTask(createPipeline(/* failsInSource= */ false));
    long firstNumber = client.getNextNumber() + 250;
    simulation.runFor(Duration.ofSeconds(70));

    long endNumber = client.getNextNumber() - 100;
    List<Long> sent = LongStream.range(firstNumber, endNumber).boxed().toList();
    assertThat(client.acknowledged).containsAll(sent);
    List<Long> received = client.listReceived("results", firstNumber);
    List<Long> runningKeys = received.stream().map(StoppedTaskTest::getKey).distinct().toList();
    assertThat(runningKeys).isNotEmpty().doesNotContain(getKey(FAILING_NUMBER));
    assertThat(received)
        .containsAll(sent.stream().filter(number -> runningKeys.contains(getKey(number))).toList());
    assertThat(cluster.findStatus().orElseThrow().waits())
        .anyMatch(wait -> wait.matches("(?s).*spilled records in .* of at most 16384.0 MiB, .*"));

    applyRepair(repair);
    verifyResults(repair);
    assertThat(client.listReceived("results", firstNumber).stream().filter(this::hasFailingKey))
        .isSorted();
  }

  @Test
  void servesTheStatesOfItsDeadLetters() {
    startAndStopTask(createPipeline(/* failsInSource= */ false));
    simulation.runFor(Duration.ofSeconds(10));
    var states = new CompletableFuture<Optional<List<DeadLetterState>>>();
    var id = new RedriveHeader.Id(0, 0, 0, 0);

    cluster
        .getNode(getOwnership().owner().node())
        .callWorker(
            worker ->
                worker
                    .getStateReader()
                    .readDeadLetterStates(stoppedTask, List.of(id), states::complete));

    assertThat(simulation.await(states)).contains(List.of(DeadLetterState.PENDING));
  }

  @Test
  void keepsItsSpillAndItsFaultThroughFailoversAndADrain() {
    startAndStopTask(createPipeline(/* failsInSource= */ false));
    simulation.runFor(Duration.ofSeconds(25));
    crashOwner();
    simulation.runFor(Duration.ofSeconds(25));
    var owner = getOwnership().owner();
    cluster.submit(new OperatorRequest.Drain(owner.node(), false));
    cluster.waitUntil("the task moves", () -> !owner.equals(getOwnership().owner()));
    long firstNumber = client.getNextNumber() + 250;
    simulation.runFor(Duration.ofSeconds(25));

    assertThat(client.acknowledged.subSet(firstNumber, firstNumber + 500)).hasSize(500);
    assertThat(getOwnership().faults().crashCount()).isEqualTo(2);
    applyRepair(Repair.SKIP);
    cluster.waitUntil(
        "the task continues",
        () ->
            client.listReceived("results", FAILING_NUMBER).stream().anyMatch(this::hasFailingKey));
    crashOwner();
    verifyResults(Repair.SKIP);
  }

  @Test
  void refusesOnlyTheRecordsThatAStoppedSourceTaskWouldHaveToForward() {
    startAndStopTask(createPipeline(/* failsInSource= */ true));
    long firstNumber = client.getNextNumber() + 250;
    simulation.runFor(Duration.ofSeconds(30));

    long endNumber = firstNumber + 300 * SHARD_COUNT;
    assertThat(client.acknowledged.subSet(firstNumber, endNumber))
        .anyMatch(number -> hasFailingKey(number) && isAtStoppedPartition(number))
        .containsExactlyElementsOf(
            LongStream.range(firstNumber, endNumber)
                .filter(number -> !isAtStoppedPartition(number) || hasKeyOfStoppedTask(number))
                .boxed()
                .toList());
    crashOwner();
    simulation.runFor(Duration.ofSeconds(10));
    applyRepair(Repair.SKIP);
    verifyResults(Repair.SKIP);
    assertThat(
            client.listReceived("results", firstNumber).stream()
                .filter(number -> number < endNumber && hasFailingKey(number)))
        .isSorted();
  }

  @Test
  void stillChecksKeysOnAWorkerWhoseRealCallHasTimedOut() {
    startAndStopTask(createPipeline(/* failsInSource= */ true));
    simulation.runFor(Duration.ofSeconds(10));
    cluster.listNodes(SimulatedNode::isWorker).forEach(SimulatedNode::abandonCall);
    long firstNumber = client.getNextNumber() + 250;
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(client.acknowledged.tailSet(firstNumber))
        .anyMatch(number -> hasFailingKey(number) && isAtStoppedPartition(number));
  }

  @Test
  void refusesAllBatchesOfASourceTaskThatHasStoppedBeforeItsKey() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("check", message -> checkNumber(padNumber(message)), Codecs.LONG)
        .keyBy(StoppedTaskTest::getKey, KeyType.LONG)
        .filter("forward", _ -> true)
        .sinkTo("results", NumberClient::toMessage);
    startAndStopTask(pipeline);
    long firstNumber = client.getNextNumber() + 250;
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(client.acknowledged.subSet(firstNumber, firstNumber + 100 * SHARD_COUNT))
        .hasSize(100 * (SHARD_COUNT - 1))
        .noneMatch(this::isAtStoppedPartition);
    assertThat(getOwnership().faults().crashCount()).isEqualTo(2);
    applyRepair(Repair.SKIP);
    verifyResults(Repair.SKIP);
  }

  @Test
  @ExpectedToFail(
      value = "A task that has failed in a replay is not loaded, and so cannot spill",
      withExceptions = AssertionError.class)
  void acknowledgesInputsAfterATaskHasFailedInItsReplay() {
    isBroken = false;
    cluster =
        new SimulatedCluster(
            simulation, CONFIG.withoutStandbys(), createPipeline(/* failsInSource= */ true));
    client = new NumberClient(cluster);
    simulation.getObjectStore().setAvailable(false); // So that no checkpoint covers the record.
    cluster.waitUntil(
        "the record is processed", () -> !client.listReceived("results", 200).isEmpty());
    isBroken = true;
    stoppedTask = new TaskId(0, selectShard(FAILING_NUMBER));
    crashOwner();
    simulation.getObjectStore().setAvailable(true);
    cluster.waitForStatus("the task stops", status -> status.tasks().stopped() == 1);

    long firstNumber = client.getNextNumber() + 250;
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(client.acknowledged.tailSet(firstNumber)).anyMatch(this::hasFailingKey);
  }

  @Test
  void closesTheWindowsOfOtherKeysAndLaterItsOwnWithoutALateRecord() {
    startAndStopTask(createWindowPipeline());
    simulation.runFor(Duration.ofSeconds(40));

    long windowIndex = client.getNextNumber() / NUMBERS_PER_WINDOW - 3;
    assertThat(client.listReceived("results", windowIndex * NUMBERS_PER_WINDOW))
        .isNotEmpty()
        .noneMatch(this::hasFailingKey);

    applyRepair(Repair.RESUME);
    simulation.runFor(Duration.ofSeconds(20));
    List<Long> expected =
        LongStream.range(0, windowIndex * NUMBERS_PER_WINDOW)
            .filter(number -> number % NUMBERS_PER_WINDOW >= NUMBERS_PER_WINDOW - KEY_COUNT)
            .filter(client.acknowledged::contains)
            .boxed()
            .toList();
    assertThat(client.listReceived("results", 0)).doesNotHaveDuplicates().containsAll(expected);
    assertThat(cluster.findStatus().orElseThrow().deadLetters()).isZero();
  }

  /** Outputs the highest number of each key and window. A late record becomes a dead letter. */
  private Pipeline createWindowPipeline() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("pad", StoppedTaskTest::padNumber, PADDED_CODEC)
        .trackEventTime("time", this::getEventTimeMs, Duration.ofSeconds(1), Duration.ofMinutes(1))
        .keyBy(record -> (int) record.number(), KeyType.INT)
        .<Padded>process("route", (record, context) -> context.emit(record), PADDED_CODEC)
        .keyBy(record -> getKey(record.number()), KeyType.LONG)
        .window(Windows.tumbling(Duration.ofSeconds(2)), this::getEventTimeMs)
        .aggregate("highest", this::checkNumber, Math::max, Codecs.LONG)
        .sinkTo("results", result -> NumberClient.toMessage(result.value()));
    return pipeline;
  }

  private long getEventTimeMs(Padded record) {
    return startTimeMs + record.number() * 2000 / NUMBERS_PER_WINDOW;
  }

  private long checkNumber(Padded record) {
    if (isBroken && record.number() == FAILING_NUMBER) {
      throw new UnsatisfiedLinkError();
    }
    return record.number();
  }

  private static Padded padNumber(Message message) {
    return new Padded(NumberClient.toNumber(message), Bytes.wrap(new byte[PADDING_BYTES]));
  }

  private Pipeline createPipeline(boolean failsInSource) {
    var pipeline = new Pipeline();
    var padded = pipeline.readFrom("numbers").map("pad", StoppedTaskTest::padNumber, PADDED_CODEC);
    var routed =
        failsInSource
            ? padded
            : padded
                .keyBy(record -> (int) record.number(), KeyType.INT)
                .<Padded>process("route", (record, context) -> context.emit(record), PADDED_CODEC);
    routed
        .keyBy(record -> getKey(record.number()), KeyType.LONG)
        .<Long>process("check", (record, context) -> context.emit(checkNumber(record)), Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    return pipeline;
  }

  private void startAndStopTask(Pipeline pipeline) {
    cluster = new SimulatedCluster(simulation, CONFIG, pipeline);
    startTimeMs = cluster.getLoop().getWallTimeMs() / 2000 * 2000;
    client = new NumberClient(cluster);
    client.retryUntilAcknowledged(FAILING_NUMBER);
    cluster.waitForStatus("a task stops", status -> status.tasks().stopped() == 1);
    stoppedTask =
        cluster.readMetadata().getOwnerships().getRecords().stream()
            .filter(record -> record.faults().isCrashLimitReached())
            .findAny()
            .orElseThrow()
            .task();
  }

  private void applyRepair(Repair repair) {
    isBroken = repair == Repair.SKIP;
    switch (repair) {
      case SKIP -> cluster.submit(new OperatorRequest.SkipRecord(stoppedTask.toString()));
      case RESUME ->
          cluster.submit(
              new OperatorRequest.ResumeTask(stoppedTask.toString(), RecoveryOverride.NONE));
      case DEPLOY -> cluster.deployPipeline(_ -> createPipeline(/* failsInSource= */ false));
    }
  }

  private void verifyResults(Repair repair) {
    cluster.waitForStatus(
        "the task catches up", status -> status.isReady() && status.waits().isEmpty());
    simulation.runFor(Duration.ofSeconds(5));
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(5));

    List<Long> received = client.listReceived("results", 0);
    assertThat(received)
        .doesNotHaveDuplicates()
        .containsAll(client.acknowledged.stream().filter(each -> each != FAILING_NUMBER).toList());
    assertThat(received.contains(FAILING_NUMBER)).isEqualTo(repair != Repair.SKIP);
    assertThat(cluster.findStatus().orElseThrow().deadLetters())
        .isEqualTo(repair == Repair.SKIP ? 1 : 0);
  }

  private void crashOwner() {
    new Faults(cluster)
        .crashNode(cluster.getNode(getOwnership().owner().node()), Duration.ofSeconds(3));
  }

  private Ownership getOwnership() {
    return cluster.readMetadata().getOwnerships().getRecord(stoppedTask);
  }

  private boolean isAtStoppedPartition(long number) {
    return number % SHARD_COUNT == stoppedTask.shard();
  }

  private boolean hasKeyOfStoppedTask(long number) {
    return selectShard(number) == stoppedTask.shard();
  }

  private static int selectShard(long number) {
    return new ShardSelector().selectShard(KeyType.LONG, getKey(number), SHARD_COUNT);
  }

  private boolean hasFailingKey(long number) {
    return getKey(number) == getKey(FAILING_NUMBER);
  }

  private static long getKey(long number) {
    return number % KEY_COUNT;
  }
}
