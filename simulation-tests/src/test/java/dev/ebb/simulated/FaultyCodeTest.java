package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.MapState;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.Coordinator;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulated.fault.Schedules;
import dev.ebb.simulation.Fuzzer;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.TaskStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faulty user code causes a dead letter, a refused deploy, or one stopped task. */
class FaultyCodeTest {
  private static final ClusterConfig CONFIG = new ClusterConfig(1, false, 3, 4, true, 1 << 20);
  private static final MapState.Descriptor<Long, Long> PARENTS =
      new MapState.Descriptor<>("parents", Codecs.LONG, Codecs.LONG);

  private static final class BrokenError extends Error {
    @Override
    public String getMessage() {
      throw new IllegalStateException();
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final List<Throwable> exits = new ArrayList<>();
  private SimulatedCluster cluster;
  private NumberClient client;

  static IntStream listSeeds() {
    return IntStream.range(0, Fuzzer.scaleCount(3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void accountsForEachEventThroughCheckpointsMigrationsDeploysAndReplays(int seed) {
    var seeded = new Simulation(seed);
    var workload = new FaultyCodeWorkload();
    var scenario = new Scenario(seeded, ClusterConfig.draw(seeded.getRandom()), workload);

    seeded.runFor(Duration.ofSeconds(12));
    scenario.runSchedule(Schedules.Kind.FAULT_DURING_MIGRATION);
    scenario.getCluster().deployPipeline(workload::createVersion);
    scenario.runSchedule(Schedules.Kind.RANDOM_FAULTS);
    scenario.runSchedule(Schedules.Kind.POWER_LOSS);

    scenario.verifyCompletion();
  }

  @ParameterizedTest(name = "mayChangeKeys {0}")
  @ValueSource(booleans = {false, true})
  void refusesAVersionThatThrowsAnError(boolean mayChangeKeys) {
    startCluster(createPipeline((_, _) -> {}));

    cluster.deployPipeline(
        _ ->
            createPipeline(
                (_, _) -> {
                  throw new BrokenError();
                }),
        mayChangeKeys);

    verifyRefusal("BrokenError");
  }

  @ParameterizedTest(name = "mayChangeKeys {0}")
  @ValueSource(booleans = {false, true})
  void refusesAVersionThatOverflowsTheStackWhileItReadsState(boolean mayChangeKeys) {
    startCluster(createPipeline((_, _) -> {}));
    List<Incarnation> workers = listLiveMembers();

    cluster.deployPipeline(_ -> createPipeline(FaultyCodeTest::findRoot), mayChangeKeys);

    verifyRefusal("StackOverflowError");
    assertThat(listLiveMembers()).isEqualTo(workers);
  }

  @Test
  void replacesTheWorkersWhoseStoresAVersionHasInterrupted() {
    startCluster(createPipeline((_, _) -> {}));
    List<Incarnation> workers = listLiveMembers();

    cluster.deployPipeline(
        _ ->
            createPipeline(
                (_, _) -> {
                  var overflow = new StackOverflowError();
                  overflow.setStackTrace(
                      new StackTraceElement[] {
                        new StackTraceElement(TaskStore.class.getName(), "put", null, 0)
                      });
                  throw overflow;
                }));

    verifyRefusal("StackOverflowError");
    assertThat(listLiveMembers()).isNotEqualTo(workers).hasSameSizeAs(workers);
  }

  @Test
  void acceptsTheRepairOfAVersionThatFailsOnItsRecentRecords() {
    var isBroken = new AtomicBoolean();
    startCluster(createPipeline((_, _) -> failIf(isBroken.get())));
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(1));
    isBroken.set(true);

    cluster.deployPipeline(_ -> createPipeline((_, _) -> {}));
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(cluster.findStatus().orElseThrow().pipeline().version()).isEqualTo(2);
  }

  @Test
  void stopsNoTaskWhoseTimerHasAnUndecodableKey() {
    var keyCodec =
        new Codec<Long>() {
          @Override
          public void encode(Long key, Encoder encoder) {
            Codecs.LONG.encode(key, encoder);
          }

          @Override
          public Long decode(Decoder decoder) {
            long key = Codecs.LONG.decode(decoder);
            if (key == 150) {
              throw new IllegalArgumentException("cannot decode 150");
            }
            return key;
          }
        };
    var pipeline = new Pipeline();
    readNumbers(pipeline)
        .keyBy(number -> number, KeyType.of(keyCodec, String::valueOf))
        .process(
            "remind", (_, context) -> context.setTimer(context.getTimeMs() + 500), Codecs.LONG);
    startCluster(pipeline);

    cluster.waitForStatus("the timer is a dead letter", status -> status.deadLetters() == 1);

    var tasks = cluster.findStatus().orElseThrow().tasks();
    assertThat(tasks.running()).isEqualTo(tasks.total());
    assertThat(exits).isEmpty();
  }

  @Test
  void namesTheKeyOfAStoppedCallOnlyInAStatusThatIncludesKeys() {
    startCluster(createPipeline((number, _) -> failIf(number == 150)));
    client.retryUntilAcknowledged(150);
    cluster.waitForStatus("a task stops", status -> status.tasks().stopped() > 0);
    Coordinator leader = cluster.getLeader().getCoordinator();
    long nowMs = cluster.getLoop().getWallTimeMs();

    assertThat(simulation.await(leader.getStatus(/* includesKeys= */ true)).toString())
        .contains("with key '");
    assertThat(
            List.of(
                simulation.await(leader.getOverview(/* includesKeys= */ false)).toString(),
                simulation.await(leader.readHistory(nowMs - 60_000, nowMs + 1000)).toString()))
        .allSatisfy(
            text -> assertThat(text).contains("stage 'forward'").doesNotContain("with key '"));
  }

  @Test
  void attributesAnErrorInASpeculativeReplayToItsTask() {
    var firstValidNumber = new AtomicLong();
    startCluster(createPipeline((number, _) -> failIf(number < firstValidNumber.get())));
    // A failover is prepared only for a warm worker, which the writers of other logs suspect.
    simulation.runFor(Duration.ofSeconds(24));
    firstValidNumber.set(client.getNextNumber() - 20);

    Incarnation owner = cluster.readMetadata().getOwnerships().getRecord(new TaskId(1, 0)).owner();
    cluster.getNode(owner.node()).getMachine().pause();
    cluster.waitForStatus("a task stops", status -> status.tasks().stopped() > 0);

    assertThat(exits).isEmpty();
    assertThat(cluster.findStatus().orElseThrow().waits())
        .anyMatch(
            wait -> wait.contains("stage 'forward'") && wait.contains("UnsatisfiedLinkError"));
  }

  @Test
  @ExpectedToFail(
      value = "A JVM cannot confine an OutOfMemoryError to one thread",
      withExceptions = AssertionError.class)
  void endsNoProcessForARecordThatExhaustsTheHeap() {
    startCluster(
        createPipeline(
            (number, _) -> {
              if (number == 150) {
                throw new OutOfMemoryError();
              }
            }));
    client.retryUntilAcknowledged(150);

    simulation.runFor(Duration.ofSeconds(15));

    assertThat(exits).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The tasks of a worker share its event loop",
      withExceptions = AssertionError.class)
  void delaysOnlyTheTaskOfASlowCall() {
    startCluster(
        createPipeline(
            (number, _) -> {
              if (number == 500) {
                cluster.blockRunningWorker(Duration.ofSeconds(8));
              }
            }));

    cluster.waitUntil("the call has lasted 4 s", () -> client.getNextNumber() > 700);

    // Another chain acknowledges the inputs.
    assertThat(client.acknowledged.subSet(550L, 600L)).hasSize(50);
  }

  @Test
  void statesTheDurationOfAShortBlockingCall() {
    var waits = new ArrayList<String>();
    startCluster(
        createPipeline(
            (number, _) -> {
              if (number == 500) {
                cluster.blockRunningWorker(Duration.ofMillis(700));
                waits.addAll(cluster.findStatus().orElseThrow().waits());
              }
            }));

    cluster.waitUntil("the call has ended", () -> client.getNextNumber() > 700);

    assertThat(waits).singleElement().asString().matches(".* is blocked: .* for [1-9]\\d+ ms");
  }

  @Test
  void migratesATaskWhoseCombineBufferExceedsTheLargestMessage() {
    var pipeline = new Pipeline();
    readNumbers(pipeline)
        .map(
            "pad",
            number -> Bytes.wrap(new byte[number % 4 == 0 && number < 32 ? 9 << 20 : 0]),
            Codecs.BYTES)
        .combine("hold", bytes -> new Object(), (first, _) -> first, Duration.ofHours(1))
        .filter("discard", _ -> false)
        .sinkTo("results", bytes -> new Message(null, bytes));
    startCluster(pipeline);
    client.stopProducing();

    Incarnation owner = cluster.readMetadata().getOwnerships().getRecord(new TaskId(0, 0)).owner();
    cluster.submit(new OperatorRequest.Drain(owner.node(), false));
    cluster.waitUntil(
        "the task moves",
        () ->
            !owner.equals(
                cluster.readMetadata().getOwnerships().getRecord(new TaskId(0, 0)).owner()));

    assertThat(exits).isEmpty();
  }

  private static void findRoot(Long number, KeyedContext<Long, Long> context) {
    findRoot(Objects.requireNonNullElse(context.getState(PARENTS).get(number), number), context);
  }

  private static void failIf(boolean isBroken) {
    if (isBroken) {
      throw new UnsatisfiedLinkError();
    }
  }

  private static Stream<Long> readNumbers(Pipeline pipeline) {
    return pipeline.readFrom("numbers").map("parse", NumberClient::toNumber, Codecs.LONG);
  }

  private static Pipeline createPipeline(BiConsumer<Long, KeyedContext<Long, Long>> extension) {
    var pipeline = new Pipeline();
    readNumbers(pipeline)
        .startNewChain()
        .keyBy(number -> number, KeyType.LONG)
        .<Long>process(
            "forward",
            (number, context) -> {
              context.getState(PARENTS).put(number, number);
              extension.accept(number, context);
              context.emit(number);
            },
            Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    return pipeline;
  }

  private void startCluster(Pipeline pipeline) {
    cluster = new SimulatedCluster(simulation, CONFIG, pipeline);
    client = new NumberClient(cluster);
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.getMachine()
          .setFailureHandler(
              failure -> {
                exits.add(failure);
                new Faults(cluster).crashNode(node, Duration.ofSeconds(1));
              });
    }
    simulation.runFor(Duration.ofSeconds(2));
  }

  private List<Incarnation> listLiveMembers() {
    return cluster.readMetadata().getMembership().getMembers().stream()
        .filter(member -> member.status() != Member.Status.FENCED)
        .map(Member::getIncarnation)
        .toList();
  }

  private void verifyRefusal(String cause) {
    simulation.runFor(Duration.ofSeconds(8));
    long laterNumber = client.getNextNumber();
    simulation.runFor(Duration.ofSeconds(1));
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(2));

    ClusterStatus.Pipeline status = cluster.findStatus().orElseThrow().pipeline();
    assertThat(exits).isEmpty();
    assertThat(status.version()).isEqualTo(1);
    assertThat(status.failure()).contains(cause);
    assertThat(client.listReceived("results", 0))
        .doesNotHaveDuplicates()
        .containsAll(client.acknowledged)
        .contains(laterNumber);
  }
}
