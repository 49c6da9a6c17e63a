package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.StateDescriptor;
import dev.ebb.api.state.ValueState;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.StateResult;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StateReadTest {
  private static final ClusterConfig CONFIG = new ClusterConfig(1, false, 3, 4, true, 1 << 20);
  private static final ValueState.Descriptor<Long> COUNT =
      new ValueState.Descriptor<>("count", Codecs.LONG, 0L);

  record Count(long value) {}

  interface SecondVersion {
    record Count(long value, int weight) {}
  }

  private record IndirectWriter(CompletableFuture<ValueState.Descriptor<Long>> descriptor)
      implements KeyedProcessFunction<Long, Long, Long> {
    @Override
    public List<StateDescriptor> listStates() {
      return List.of(descriptor.join());
    }

    @Override
    public void process(Long number, KeyedContext<Long, Long> context) {
      context.getState(descriptor.join()).set(3L);
    }
  }

  @Test
  void answersOnlyOnceTheInputsBehindTheStateAreDurable() {
    var simulation = new Simulation(1);
    var cluster = new SimulatedCluster(simulation, CONFIG, createPipeline());
    var _ = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(5));
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    // The coordinator keeps log replicas too, so a worker that reaches it can still commit.
    List<SimulatedNode> nodes = cluster.listNodes(_ -> true);
    new Faults(cluster).blockLinks(nodes, nodes, Duration.ofMillis(800));
    simulation.runFor(Duration.ofMillis(400));

    var results = new ArrayList<StateResult>();
    workers.forEach(
        node ->
            node.callWorker(
                worker -> worker.getStateReader().readState("count", "0", results::add)));
    simulation.runFor(Duration.ofMillis(300));
    assertThat(results).hasSize(workers.size() - 1).noneMatch(StateResult.Found.class::isInstance);

    simulation.runUntil(() -> results.size() == workers.size(), Duration.ofSeconds(10));
    assertThat(results.getLast())
        .isInstanceOfSatisfying(
            StateResult.Found.class,
            found -> assertThat((Long) found.states().get("count")).isPositive());

    results.clear();
    workers.forEach(
        node ->
            node.callWorker(
                worker -> worker.getStateReader().readState("count", "1", results::add)));
    simulation.runUntil(() -> results.size() == workers.size(), Duration.ofSeconds(10));
    assertThat(results)
        .as("a key without state")
        .contains(new StateResult.Found(Collections.singletonMap("count", null)));
  }

  @Test
  void readIsRetriableWhileAWorkerLoadsAVersionThatItHasMissed() {
    var simulation = new Simulation(1);
    var cluster = new SimulatedCluster(simulation, CONFIG, createPipeline());
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedNode node = cluster.listNodes(SimulatedNode::isWorker).getFirst();
    var faults = new Faults(cluster);
    faults.blockLinks(cluster.listNodes(_ -> true), List.of(node), Duration.ofSeconds(20));
    faults.blockLinks(List.of(node), cluster.listNodes(_ -> true), Duration.ofSeconds(20));
    var canLoad = new AtomicBoolean(true);
    cluster.deployPipeline(
        _ -> {
          assertThat(canLoad).isTrue();
          return createPipeline();
        });
    cluster.waitForStatus("version 2 is current", status -> status.pipeline().version() == 2);
    canLoad.set(false);
    simulation.runFor(Duration.ofSeconds(30));

    var results = new ArrayList<StateResult>();
    node.callWorker(worker -> worker.getStateReader().readState("count", "0", results::add));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(results).containsExactly(new StateResult.LoadingPipeline());
  }

  @Test
  void reportsAnErrorOfTheKeyTypeToTheReaderAlone() {
    var simulation = new Simulation(1);
    var pipeline = new Pipeline();
    KeyType<Long> keyType =
        KeyType.of(
            Codecs.LONG,
            key -> {
              if (key == 4711) {
                throw new NoClassDefFoundError("Formatter\ud800");
              }
              return key.toString();
            });
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(number -> number, keyType)
        .process("count", StateReadTest::countNumber, Codecs.LONG);
    var cluster = new SimulatedCluster(simulation, CONFIG, pipeline);

    var results = new ArrayList<StateResult>();
    cluster
        .listNodes(SimulatedNode::isWorker)
        .getFirst()
        .callWorker(worker -> worker.getStateReader().readState("count", "4711", results::add));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(results)
        .containsExactly(
            new StateResult.Invalid(
                "cannot read the state of stage 'count':"
                    + " java.lang.NoClassDefFoundError: Formatter?"));
  }

  @Test
  void showsTheStagesOwnStateIfAnotherStageUsesItsName() {
    var map = new MapState.Descriptor<>("seen", Codecs.LONG, Codecs.LONG);
    var real = new ValueState.Descriptor<>("seen", Codecs.DOUBLE, 0.0);
    var integer = new ValueState.Descriptor<>("seen", Codecs.LONG, 0L);
    // The function reaches all three descriptors, as it would the constants of its class.
    Map<String, Object> states =
        readStates(
            (_, context) -> {
              context.getState(integer).set(3L);
              if (context.getKey() != 0) {
                context.getState(real).clear();
                context.getState(map).clear();
              }
            });
    assertThat(states).containsEntry("seen", 3L);
  }

  @Test
  void showsTheDeployedSchemaIfAnotherStageKeepsTheEarlierOne() {
    var earlier = new ListState.Descriptor<>("seen", Codecs.ofRecord(Count.class));
    var later = new ListState.Descriptor<>("seen", Codecs.ofRecord(SecondVersion.Count.class));
    Map<String, Object> states =
        readStates(
            (_, context) -> {
              context.getState(earlier).clear();
              context.getState(earlier).add(new Count(3));
            },
            (_, context) ->
                (context.getKey() == 0 ? context.getState(later) : context.getState(earlier))
                    .clear());
    assertThat(states).containsEntry("seen", List.of(new SecondVersion.Count(3, 0)));
  }

  @Test
  void showsAStateThatOnlyTheFunctionsListDeclares() {
    assertThat(readStates(new IndirectWriter(CompletableFuture.completedFuture(COUNT))))
        .containsEntry("count", 3L);
  }

  @Test
  void showsEachEntryOfAMapWhoseKeysHaveNoDistinctText() {
    var map = new MapState.Descriptor<>("map", Codecs.BYTES, Codecs.LONG);
    Map<String, Object> states =
        readStates(
            (_, context) -> {
              context.getState(map).put(Bytes.encodeUtf8("a"), 1L);
              context.getState(map).put(Bytes.encodeUtf8("b"), 2L);
            });
    assertThat(states)
        .containsEntry(
            "map",
            List.of(
                Map.of("key", Bytes.encodeUtf8("a"), "value", 1L),
                Map.of("key", Bytes.encodeUtf8("b"), "value", 2L)));
  }

  @Test
  void showsOnlyTheSizeOfCollectionsWithManyBytes() {
    var list = new ListState.Descriptor<>("list", Codecs.STRING);
    var map = new MapState.Descriptor<>("map", Codecs.INT, Codecs.STRING);
    var small = new MapState.Descriptor<>("small", Codecs.INT, Codecs.STRING);
    Map<String, Object> states =
        readStates(
            (_, context) -> {
              for (int index = context.getState(list).size(); index < 300; index++) {
                context.getState(list).add("x".repeat(30_000));
                context.getState(map).put(index, "x".repeat(30_000));
                context.getState(small).put(1, "x");
              }
            });
    assertThat(List.of("list", "map"))
        .allMatch(name -> Map.of("size", 300).equals(states.get(name)));
    assertThat(states.get("small")).isEqualTo(Map.of("1", "x"));
  }

  @Test
  void readsABoundedPartOfAMapWithLargeKeys() {
    var decodedBytes = new AtomicLong();
    Codec<String> keyCodec =
        Format.of(
            key -> key.getBytes(StandardCharsets.UTF_8),
            bytes -> {
              decodedBytes.addAndGet(bytes.length);
              return new String(bytes, StandardCharsets.UTF_8);
            });
    var map = new MapState.Descriptor<>("map", keyCodec, Codecs.INT);
    readStates(
        (_, context) -> {
          for (int index = context.getState(map).size(); index < 400; index++) {
            context.getState(map).put(index + "x".repeat(30_000), index);
          }
          decodedBytes.set(0);
        });
    assertThat(decodedBytes).hasValueLessThan(9 << 20);
  }

  private static Map<String, Object> readStates(KeyedProcessFunction<Long, Long, Long> function) {
    return readStates(function, null);
  }

  /** Deploys {@code nextFunction} after the last input. */
  private static Map<String, Object> readStates(
      KeyedProcessFunction<Long, Long, Long> function,
      @Nullable KeyedProcessFunction<Long, Long, Long> nextFunction) {
    Pipeline pipeline = createPipeline(function);
    var simulation = new Simulation(1);
    var cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 3, 1, true, 64 << 20), pipeline);
    var client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(2));
    client.stopProducing();
    if (nextFunction != null) {
      simulation.runFor(Duration.ofSeconds(2));
      cluster.deployPipeline(_ -> createPipeline(nextFunction));
      cluster.waitForStatus("version 2 is current", status -> status.pipeline().version() == 2);
      simulation.runFor(Duration.ofSeconds(5));
    }
    var results = new ArrayList<StateResult>();
    cluster.waitUntil(
        "the state is read",
        () -> {
          for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
            node.callWorker(
                worker -> worker.getStateReader().readState("stage", "0", results::add));
          }
          results.removeIf(StateResult.Unavailable.class::isInstance);
          return !results.isEmpty();
        });
    assertThat(results.getFirst()).isInstanceOf(StateResult.Found.class);
    return ((StateResult.Found) results.getFirst()).states();
  }

  private static Pipeline createPipeline(KeyedProcessFunction<Long, Long, Long> function) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(_ -> 0L, KeyType.LONG)
        .process("stage", function, Codecs.LONG);
    return pipeline;
  }

  private static Pipeline createPipeline() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(_ -> 0L, KeyType.LONG)
        .process("count", StateReadTest::countNumber, Codecs.LONG)
        .sinkTo("counted", NumberClient::toMessage);
    return pipeline;
  }

  private static void countNumber(Long number, KeyedContext<Long, Long> context) {
    ValueState<Long> count = context.getState(COUNT);
    count.set(count.get() + 1);
    context.emit(number);
  }
}
