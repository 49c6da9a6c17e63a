package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.ownership.Manifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Deploys are exact under faults, and a faulty version is undone by deploying the old one. */
class DeployTest {
  private static final ClusterConfig CONFIG = new ClusterConfig(1, false, 3, 4, true, 1 << 20);

  enum Deferral {
    TIMER,
    PROCESSING_TIME_TIMER,
    COMBINE
  }

  /** Emits each key, multiplied by {@code sign}, from a timer. */
  private record Delay(Deferral deferral, long sign)
      implements KeyedProcessFunction<Long, Long, Long> {
    @Override
    public void process(Long number, KeyedContext<Long, Long> context) {
      if (deferral == Deferral.TIMER) {
        context.setTimer(context.getTimeMs() + 200);
      } else {
        context.setProcessingTimeTimer(context.getTimeMs() + 200);
      }
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, Long> context) {
      context.emit(sign * context.getKey());
    }

    @Override
    public void onProcessingTimeTimer(long timeMs, KeyedContext<Long, Long> context) {
      onTimer(timeMs, context);
    }
  }

  /** Sets a timer for each of {@code days}, which emits that day. */
  private record Reminders(List<Long> days) implements KeyedProcessFunction<Long, Long, Long> {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    @Override
    public void process(Long number, KeyedContext<Long, Long> context) {
      days.forEach(day -> context.setTimer((context.getTimeMs() / DAY_MS + 1 + day) * DAY_MS));
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, Long> context) {
      context.emit(timeMs / DAY_MS);
    }
  }

  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;
  private NumberClient client;

  static LongStream listSeeds() {
    return LongStream.range(Campaign.FIRST_DEPLOY_SEED, Campaign.FIRST_DEPLOY_SEED + 8);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void passesSeed(long seed) {
    Scenario.runDeployScenario(new Simulation(seed));
  }

  @Test
  void keepsTheCurrentVersionIfAWorkerCannotLoadTheNext() {
    startCluster();
    var loadCount = new AtomicInteger();
    cluster.deployPipeline(
        _ -> {
          if (loadCount.incrementAndGet() == 3) {
            throw new NoClassDefFoundError("com/example/Library");
          }
          return createPipeline(_ -> {});
        });
    simulation.runFor(Duration.ofSeconds(2));

    ClusterStatus.Pipeline status = cluster.findStatus().orElseThrow().pipeline();
    assertThat(status.version()).isEqualTo(1);
    assertThat(status.failure()).contains("cannot load version 2", "com/example/Library");
    deployOriginalAndVerifyOutputs(2);
  }

  @Test
  void keepsTheCurrentVersionIfTheNextLacksAMethodForTheLatestInputs() {
    startCluster();
    cluster.deployPipeline(_ -> createPipeline(numbers -> addFaultyStage(numbers, 0)));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(cluster.findStatus().orElseThrow().pipeline().failure())
        .contains("NoSuchMethodError");
    deployOriginalAndVerifyOutputs(2);
  }

  @Test
  void refusesAVersionWhoseEarlierStageChangesAFewKeys() {
    startCluster();
    cluster.deployPipeline(
        _ -> createPipeline(number -> number % 50 == 0 ? -number : number, _ -> {}));
    simulation.runFor(Duration.ofSeconds(5));
    ClusterStatus.Pipeline status = cluster.findStatus().orElseThrow().pipeline();
    assertThat(status.version()).isEqualTo(1);
    assertThat(status.failure()).contains("--allow-key-change", "the keyBy after stage 'parse'");
    deployOriginalAndVerifyOutputs(2);
  }

  @ParameterizedTest
  @EnumSource
  void refusesAVersionThatChangesTheKeysOfDeferredOutputs(Deferral deferral) {
    cluster = new SimulatedCluster(simulation, CONFIG, createDeferringPipeline(deferral, 1));
    client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(2));

    cluster.deployPipeline(_ -> createDeferringPipeline(deferral, -1));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.findStatus().orElseThrow().pipeline().failure())
        .contains("--allow-key-change");
    cluster.deployPipeline(_ -> createDeferringPipeline(deferral, 1));
    cluster.waitForStatus("version 2 is current", status -> status.pipeline().version() == 2);
  }

  @Test
  void acceptsAVersionThatAddsAnEarlierTimerToThree() {
    verifyDeployOfReminders(List.of(3L, 7L, 14L), List.of(1L, 3L, 7L, 14L));
  }

  @Test
  void acceptsAVersionThatAddsAnEarlierTimerToFour() {
    verifyDeployOfReminders(List.of(3L, 7L, 14L, 30L), List.of(1L, 3L, 7L, 14L, 30L));
  }

  @Test
  void acceptsAVersionThatRemovesTheFirstOfFiveTimers() {
    verifyDeployOfReminders(List.of(1L, 3L, 7L, 14L, 30L), List.of(3L, 7L, 14L, 30L));
  }

  @Test
  void changesKeysIfTheOperatorAllowsIt() {
    startCluster();
    cluster.deployPipeline(
        _ -> createPipeline(number -> -number, _ -> {}), /* mayChangeKeys= */ true);
    cluster.waitForStatus("version 2 is current", status -> status.pipeline().version() == 2);
  }

  @Test
  void replacesAVersionThatNoWorkerCanLoadAnyMore() {
    startCluster();
    var isExpired = new AtomicBoolean();
    cluster.deployPipeline(
        _ -> {
          assertThat(isExpired).isFalse();
          return createPipeline(_ -> {});
        });
    cluster.waitForStatus("version 2 is current", status -> status.pipeline().version() == 2);
    cluster.waitForDeploy();
    simulation.runFor(Duration.ofSeconds(1));

    isExpired.set(true);
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    workers.forEach(node -> node.stop(Machine::kill));
    cluster.deployPipeline(_ -> createPipeline(_ -> {}), /* mayChangeKeys= */ true);
    cluster.waitForStatus("version 3 is current", status -> status.pipeline().version() == 3);
    workers.forEach(SimulatedNode::start);
    cluster.waitForDeploy();
    deployOriginalAndVerifyOutputs(4);
  }

  @Test
  void resumesTasksThatAVersionHasCrashed() {
    startCluster();
    long firstFatalNumber = client.getNextNumber() + 200;
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.getMachine()
          .setFailureHandler(
              _ -> {
                node.stop(Machine::kill);
                cluster.getLoop().schedule(Duration.ofSeconds(1), node::start);
              });
    }
    cluster.deployPipeline(
        _ -> createPipeline(numbers -> addFaultyStage(numbers, firstFatalNumber)));
    cluster.waitForStatus(
        "both tasks of the faulty stage stop", status -> status.tasks().stopped() == 2);

    deployOriginalAndVerifyOutputs(3);
  }

  @Test
  void refusesAVersionThatNeverReturnsOnARecentRecord() {
    startCluster();
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.getMachine()
          .handleFailuresContaining(
              "record timeout", () -> new Faults(cluster).crashNode(node, Duration.ofSeconds(1)));
    }
    cluster.deployPipeline(
        _ ->
            createPipeline(
                numbers ->
                    numbers.process(
                        "endless",
                        (_, _) -> cluster.blockRunningWorker(Duration.ofMinutes(10)),
                        Codecs.LONG)));

    cluster.waitForStatus(
        "the version is refused",
        status ->
            status.isReady()
                && status.pipeline().toString().contains("exceeded the record timeout"));

    deployOriginalAndVerifyOutputs(2);
  }

  @Test
  void removesAnAddedChainAndKeepsItsTopic() {
    startCluster();
    cluster.deployPipeline(
        _ ->
            createPipeline(
                numbers ->
                    numbers
                        .filter("none", _ -> false)
                        .keyBy(number -> number, KeyType.LONG)
                        .map("copy", number -> number, Codecs.LONG)
                        .sinkTo("copies", NumberClient::toMessage)));
    cluster.waitForStatus("the added tasks run", status -> status.tasks().running() == 8);

    deployOriginalAndVerifyOutputs(3);
    assertThat(new NumberClient(cluster).listReceived("copies", 0)).isEmpty();
  }

  @Test
  void closesWindowsAfterADeployWhileAPartitionStaysIdle() {
    cluster = new SimulatedCluster(simulation, CONFIG, createWindowPipeline());
    client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(4));
    cluster.deployPipeline(_ -> createWindowPipeline());
    cluster.waitForStatus("version 2 is current", status -> status.pipeline().version() == 2);
    cluster.waitForDeploy();

    long firstNumber = client.getNextNumber();
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(client.listReceived("results", firstNumber)).isNotEmpty();
  }

  /** The log has the block's version, and only a later checkpoint makes that entry obsolete. */
  @Test
  void replaysTheLastBlockOfAnIdleStatelessTaskWithItsOwnVersion() {
    var isSlow = new AtomicBoolean();
    LongPredicate acceptAll =
        _ -> {
          if (isSlow.get()) {
            cluster.blockRunningWorker(Duration.ofMillis(400));
          }
          return true;
        };
    cluster = new SimulatedCluster(simulation, CONFIG, createFilterPipeline(acceptAll));
    client = new NumberClient(cluster);
    isSlow.set(true);
    runUntilCheckpointHasUnprocessedInput();
    isSlow.set(false);
    simulation.runFor(Duration.ofSeconds(25));

    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    workers.forEach(node -> node.stop(Machine::kill));
    long minNumber = client.getNextNumber();
    cluster.deployPipeline(
        _ -> createFilterPipeline(number -> number >= minNumber), /* mayChangeKeys= */ true);
    cluster.waitForStatus("version 2 is current", status -> status.pipeline().version() == 2);
    workers.forEach(SimulatedNode::start);
    cluster.waitForDeploy();
    client.resumeProducing();

    verifyOutputs();
  }

  @Test
  @ExpectedToFail(
      value = "The key check compares only the records that it has sampled",
      withExceptions = AssertionError.class)
  void refusesAVersionThatChangesTheKeyOfAnOldRecord() {
    startCluster();
    simulation.runFor(Duration.ofSeconds(30));
    long oldNumber = Collections.min(client.acknowledged) + 100;
    cluster.deployPipeline(
        _ -> createPipeline(number -> number == oldNumber ? -number : number, _ -> {}));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.findStatus().orElseThrow().pipeline().version()).isEqualTo(1);
  }

  /** Sends bursts, so that the input has ended by the time of that checkpoint. */
  private void runUntilCheckpointHasUnprocessedInput() {
    var isFound = new AtomicBoolean();
    simulation.observeMessages(
        sent -> {
          if (sent.message()
                  instanceof ControlMessage.Submit(_, Command.CommitCheckpoints(var commits))
              && commits.stream().anyMatch(this::hasUnprocessedInput)) {
            isFound.set(true);
          }
        });
    for (int burst = 0; burst < 100 && !isFound.get(); burst++) {
      client.resumeProducing();
      simulation.runFor(Duration.ofMillis(160));
      client.stopProducing();
      simulation.runFor(Duration.ofSeconds(3));
    }
    assertThat(isFound).as("a checkpoint has an unprocessed input").isTrue();
  }

  private boolean hasUnprocessedInput(Command.CommitCheckpoint commit) {
    try {
      byte[] content = Manifest.readContent(simulation.getObjectStore(), commit.checkpoint());
      return commit.task().chain() == 0
          && Manifest.decode(content).snapshot().blocks().stream()
              .anyMatch(block -> block.countRecords() > 0);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Pipeline createDeferringPipeline(Deferral deferral, long sign) {
    var pipeline = new Pipeline();
    var numbers = pipeline.readFrom("numbers").map("parse", NumberClient::toNumber, Codecs.LONG);
    var deferred =
        deferral == Deferral.COMBINE
            ? numbers
                .combine("merge", number -> number, (first, _) -> first, Duration.ofMillis(200))
                .map("convert", number -> sign * number, Codecs.LONG)
            : numbers
                .keyBy(number -> number, KeyType.LONG)
                .process("delay", new Delay(deferral, sign), Codecs.LONG);
    deferred
        .keyBy(number -> number, KeyType.LONG)
        .map("forward", number -> number, Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    return pipeline;
  }

  private void verifyDeployOfReminders(List<Long> currentDays, List<Long> nextDays) {
    cluster = new SimulatedCluster(simulation, CONFIG, createReminderPipeline(currentDays));
    client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(2));

    cluster.deployPipeline(_ -> createReminderPipeline(nextDays));
    simulation.runFor(Duration.ofSeconds(5));

    ClusterStatus.Pipeline status = cluster.findStatus().orElseThrow().pipeline();
    assertThat(status.version()).as("the version in %s", status).isEqualTo(2);
  }

  private static Pipeline createReminderPipeline(List<Long> days) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(number -> number, KeyType.LONG)
        .process("remind", new Reminders(days), Codecs.LONG)
        .keyBy(day -> day, KeyType.LONG)
        .map("forward", day -> day, Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    return pipeline;
  }

  private static Pipeline createFilterPipeline(LongPredicate filter) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .filter("select", filter::test)
        .startNewChain()
        .keyBy(number -> number, KeyType.LONG)
        .map("forward", number -> number, Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    return pipeline;
  }

  /** A number is its own event time, and partition 0 gets none past the filter. */
  private static Pipeline createWindowPipeline() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .filter("skip", number -> number % CONFIG.shardCount() != 0)
        .trackEventTime("time", number -> number, Duration.ofMillis(10), Duration.ofSeconds(1))
        .keyBy(_ -> 0L, KeyType.LONG)
        .startNewChain()
        .window(Windows.tumbling(Duration.ofMillis(10)), number -> number)
        .aggregate("latest", number -> number, Math::max, Codecs.LONG)
        .sinkTo("results", result -> NumberClient.toMessage(result.value()));
    return pipeline;
  }

  private void startCluster() {
    cluster = new SimulatedCluster(simulation, CONFIG, createPipeline(_ -> {}));
    client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void deployOriginalAndVerifyOutputs(int expectedVersion) {
    cluster.deployPipeline(_ -> createPipeline(_ -> {}));
    cluster.waitForStatus(
        "the version is current", status -> status.pipeline().version() == expectedVersion);
    cluster.waitForDeploy();
    verifyOutputs();
  }

  private void verifyOutputs() {
    long resumedNumber = client.getNextNumber();
    simulation.runFor(Duration.ofSeconds(2));
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(client.listReceived("results", 0))
        .doesNotHaveDuplicates()
        .containsAll(client.acknowledged)
        .contains(resumedNumber);
  }

  private static void addFaultyStage(KeyedStream<Long, Long> numbers, long firstFatalNumber) {
    numbers.process(
        "faulty",
        (number, _) -> {
          if (number >= firstFatalNumber) {
            throw new NoSuchMethodError();
          }
        },
        Codecs.LONG);
  }

  private static Pipeline createPipeline(Consumer<KeyedStream<Long, Long>> extension) {
    return createPipeline(number -> number, extension);
  }

  private static Pipeline createPipeline(
      LongUnaryOperator conversion, Consumer<KeyedStream<Long, Long>> extension) {
    var pipeline = new Pipeline();
    KeyedStream<Long, Long> numbers =
        pipeline
            .readFrom("numbers")
            .map(
                "parse",
                message -> conversion.applyAsLong(NumberClient.toNumber(message)),
                Codecs.LONG)
            .startNewChain()
            .keyBy(number -> number, KeyType.LONG)
            .map("forward", number -> number, Codecs.LONG);
    numbers.sinkTo("results", NumberClient::toMessage);
    extension.accept(numbers);
    return pipeline;
  }
}
