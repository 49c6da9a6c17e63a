package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Table;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.keyed.ShardSelector;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.ReachableHeap;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.serving.StateReader;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.StateResult;
import dev.ebb.worker.topic.TopicService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After each kind of large work in all tasks, a worker keeps only what its budgets allow. */
class RetainedMemoryTest {
  private static final int SHARD_COUNT = 24;
  private static final String SAMPLE_CLASS_NAME = "dev.ebb.worker.memory.SampleBudget$Slot";
  private static final String LARGE_TEXT = "x".repeat(600 << 10);
  private static final String LONG_KEY = "x".repeat(30 << 10);
  private static final ValueState.Descriptor<String> VALUE =
      new ValueState.Descriptor<>("value", Codecs.STRING, "");
  private static final ListState.Descriptor<String> LIST =
      new ListState.Descriptor<>("list", Codecs.STRING);
  private static final MapState.Descriptor<String, String> MAP =
      new MapState.Descriptor<>("map", Codecs.STRING, Codecs.STRING);
  private static final SortedMapState.Descriptor<String, String> SORTED_MAP =
      new SortedMapState.Descriptor<>("sorted", Codecs.STRING, Codecs.STRING);

  private interface Work extends BiConsumer<String, KeyedContext<Long, String>> {}

  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;
  private long nextProducerId;
  private int callCount;

  static Stream<Named<Work>> listWork() {
    return Stream.of(
        Named.of(
            "state of each kind",
            (text, context) -> {
              context.getState(VALUE).set(text);
              context.getState(LIST).add(text);
              context.getState(MAP).put(LONG_KEY, text);
              context.getState(SORTED_MAP).put(LONG_KEY, text);
              assertThat(
                      List.of(
                          context.getState(LIST).removeFirst(),
                          context.getState(MAP).get(LONG_KEY),
                          context.getState(SORTED_MAP).get(LONG_KEY),
                          context.getState(VALUE).get()))
                  .containsOnly(text);
            }),
        Named.of("handoffs and outputs", (text, context) -> context.emit(text + context.getKey())),
        Named.of(
            "a refused key and a dead letter",
            (text, context) -> context.getState(MAP).put(text, text)),
        Named.of(
            "timers",
            (_, context) ->
                LongStream.rangeClosed(1, 5000)
                    .forEach(
                        delayMs -> context.setTimer(context.getTimeMs() + 86_400_000 + delayMs))));
  }

  @ParameterizedTest
  @MethodSource("listWork")
  void releasesBuffersAfter(Work work) {
    startCluster(work);
    long initialBytes = measureLargestWorker().getTotalBytes();

    for (int round = 0; round < 2; round++) {
      listKeys().forEach(key -> produceRecord(key, /* paddingBytes= */ 0));
    }
    cluster.waitUntil("all records are processed", () -> callCount >= 2 * SHARD_COUNT);
    simulation.runFor(Duration.ofSeconds(15));

    ReachableHeap heap = measureLargestWorker(SAMPLE_CLASS_NAME);
    assertThat(heap.getTotalBytes() - initialBytes).as(heap.toString()).isLessThan(1 << 20);
  }

  @Test
  void boundsSamplesOfLargeRecords() {
    startCluster((_, _) -> {});

    listKeys().forEach(key -> produceRecord(key, /* paddingBytes= */ 3 << 20));
    simulation.runFor(Duration.ofSeconds(15));

    ReachableHeap heap = measureLargestWorker();
    assertThat(heap.getTotalBytes()).as(heap.toString()).isLessThan(20 << 20);
  }

  @Test
  void boundsResultsOfConcurrentStateQueries() {
    int queryCount = 200;
    startCluster((text, context) -> context.getState(VALUE).set(text));
    produceRecord(/* key= */ 0, /* paddingBytes= */ 0);
    simulation.runFor(Duration.ofSeconds(1));
    long initialBytes = measureLargestWorker().getTotalBytes();
    var answerTimes = new ArrayList<Duration>();
    Consumer<StateResult> recordAnswer =
        result -> {
          if (result instanceof StateResult.Found found
              && LARGE_TEXT.equals(found.states().get("value"))) {
            answerTimes.add(simulation.getElapsedTime());
          }
        };

    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.callWorker(
          worker -> {
            StateReader reader = worker.getStateReader();
            for (int count = 0; count < queryCount; count++) {
              reader.readState("work", "0", recordAnswer);
            }
          });
    }
    cluster.waitUntil("all queries are answered", () -> answerTimes.size() == queryCount);

    // The results that one log entry confirms have been in memory together.
    assertThat(Collections.frequency(answerTimes, answerTimes.getFirst()) * LARGE_TEXT.length())
        .isLessThan(20 << 20);
    assertThat(measureLargestWorker().getTotalBytes() - initialBytes).isLessThan(2 << 20);
  }

  @Test
  void releasesTheViewsOfATablesEarlierContents() {
    var pipeline = new Pipeline();
    dev.ebb.api.Stream<Long> keys =
        pipeline.readFrom("keys").map("parse", NumberClient::toNumber, Codecs.LONG);
    Table<byte[]> table =
        keys.filter("select-rows", key -> key < 0)
            .keyBy(key -> key, KeyType.LONG)
            .toTable("table", key -> key, Codecs.LONG)
            .derive(_ -> new byte[1 << 20]);
    keys.filter("select-lookups", key -> key >= 0)
        .keyBy(key -> key, KeyType.LONG)
        .lookUp("look-up", table, (Long _, byte[] _, Context<Long> _) -> callCount++, Codecs.LONG);
    startCluster(pipeline);
    long initialBytes = measureLargestWorker().getTotalBytes();

    for (long key : listKeys()) {
      produceRecord(-1 - key, /* paddingBytes= */ 0);
      produceRecord(key, /* paddingBytes= */ 0);
    }
    cluster.waitUntil("all records are processed", () -> callCount >= SHARD_COUNT);

    ReachableHeap heap = measureLargestWorker();
    assertThat(heap.getTotalBytes() - initialBytes).as(heap.toString()).isLessThan(3 << 20);
  }

  @Test
  void boundsPositionsOfProducers() {
    startCluster((_, _) -> {});
    ProducerBatch first = createBatch(listKeys().getFirst(), /* paddingBytes= */ 0);
    ProduceResult firstResult = produceBatch(first, /* partition= */ 0);
    long initialBytes = measureLargestWorker().getTotalBytes();

    for (int round = 0; round < 60; round++) {
      List<ProducerBatch> batches = Stream.generate(() -> createBatch(0, 0)).limit(100).toList();
      for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
        node.call(
            service ->
                batches.forEach(batch -> service.produce(findInput(service), 0, batch, _ -> {})));
      }
      simulation.runFor(Duration.ofMillis(200));
    }
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(callCount).isGreaterThan(6000);
    ReachableHeap heap = measureLargestWorker();
    assertThat(heap.getTotalBytes() - initialBytes).as(heap.toString()).isLessThan(768 << 10);
    assertThat(produceBatch(first, /* partition= */ 0)).isEqualTo(firstResult);
  }

  /** The work runs in the input's chain, and its outputs pass through a task of another. */
  private void startCluster(Work work) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("keys")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(key -> key, KeyType.LONG)
        .process(
            "work",
            (Long _, KeyedContext<Long, String> context) -> {
              callCount++;
              work.accept(LARGE_TEXT, context);
            },
            Codecs.STRING)
        .keyBy(String::hashCode, KeyType.INT)
        .map("copy", text -> text, Codecs.STRING)
        .sinkTo("texts", text -> new Message(null, Bytes.encodeUtf8(text)));
    startCluster(pipeline);
  }

  private void startCluster(Pipeline pipeline) {
    cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 3, SHARD_COUNT, true, 64 << 20), pipeline);
    cluster.waitForStatus("all tasks run", status -> status.isReady());
    simulation.runFor(Duration.ofSeconds(5));
  }

  /** Returns one key of each shard. */
  private static List<Long> listKeys() {
    return IntStream.range(0, SHARD_COUNT).mapToObj(shard -> findKey(shard, SHARD_COUNT)).toList();
  }

  static long findKey(int shard, int shardCount) {
    return LongStream.iterate(0, key -> key + 1)
        .filter(key -> new ShardSelector().selectShard(KeyType.LONG, key, shardCount) == shard)
        .findFirst()
        .orElseThrow();
  }

  private static int selectShard(long key) {
    return new ShardSelector().selectShard(KeyType.LONG, key, SHARD_COUNT);
  }

  private void produceRecord(long key, int paddingBytes) {
    produceBatch(createBatch(key, paddingBytes), selectShard(key));
  }

  /** Each batch has a producer of its own. */
  private ProducerBatch createBatch(long key, int paddingBytes) {
    var message =
        new Message(Bytes.wrap(new byte[paddingBytes]), NumberClient.toMessage(key).value());
    var payload = Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(List.of(message)));
    return new ProducerBatch(nextProducerId++, (short) 0, 0, 1, key, payload);
  }

  private ProduceResult produceBatch(ProducerBatch batch, int partition) {
    return callUntilAnswered(
        ProduceResult.Acknowledged.class,
        (service, answer) -> service.produce(findInput(service), partition, batch, answer::apply));
  }

  /** Repeats {@code request} on all workers until one gives an answer of {@code answerType}. */
  private <T> T callUntilAnswered(
      Class<T> answerType, BiConsumer<TopicService, Function<Object, Boolean>> request) {
    var result = new CompletableFuture<T>();
    for (int attempt = 0; attempt < 100 && !result.isDone(); attempt++) {
      for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
        node.call(
            service ->
                request.accept(
                    service,
                    answer ->
                        answerType.isInstance(answer) && result.complete(answerType.cast(answer))));
      }
      cluster.tryWaitUntil(result::isDone, Duration.ofSeconds(1));
    }
    assertThat(result).isCompleted();
    return result.join();
  }

  private static TopicService.TopicDescriptor findInput(TopicService service) {
    return service.getTopics().stream()
        .filter(TopicService.TopicDescriptor::isInput)
        .findFirst()
        .orElseThrow();
  }

  private ReachableHeap measureLargestWorker(String... skippedClassNames) {
    ReachableHeap largest = null;
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      var result = new CompletableFuture<ReachableHeap>();
      node.callWorker(worker -> result.complete(new ReachableHeap(worker, skippedClassNames)));
      ReachableHeap heap = simulation.await(result);
      largest = largest == null || heap.getTotalBytes() > largest.getTotalBytes() ? heap : largest;
    }
    return largest;
  }
}
