package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AsyncCallTest extends RestoreFixture {
  private final Map<Long, List<String>> idempotencyKeysByNumber = new HashMap<>();
  private final List<Runnable> pendingAnswers = new ArrayList<>();
  private LongPredicate isAnswered = _ -> true;

  /** The key 3 waits for its first number, so the stored queues have gaps. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void repeatsUnfinishedCallsAfterRestore(int shardCount) throws Exception {
    isAnswered = number -> number != 3;
    startCluster(createPipeline(100));
    sendNumbers(0, LongStream.range(0, 50));
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    writeBackup();

    isAnswered = _ -> true;
    restoreCluster(shardCount, Duration.ofMinutes(1));

    List<Long> results = consumer.listReceived("results", 0);
    assertThat(results).hasSize(50).doesNotHaveDuplicates();
    assertThat(results.stream().filter(number -> number % 7 == 3)).isSorted();
    idempotencyKeysByNumber.forEach(
        (number, keys) ->
            assertThat(keys).hasSize(number % 7 == 3 ? 2 : 1).containsOnly(keys.getFirst()));
  }

  /** The first stage's capacity keeps most numbers between the tasks at the cut. */
  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void repeatsIdempotencyKeysOfRecordsInFlight(int shardCount) throws Exception {
    var pipeline = new Pipeline();
    readNumbers(pipeline)
        .keyBy(number -> number, KeyType.LONG)
        .<Long>process(
            "split",
            (number, context) -> {
              context.emit(2 * number);
              context.emit(2 * number + 1);
            },
            Codecs.LONG)
        .keyBy(number -> number % 7, KeyType.LONG)
        .mapAsync("call", this::startCall, Duration.ofHours(1), 2, Codecs.LONG)
        .map("negate", number -> ~number, Codecs.LONG)
        .keyBy(number -> number % 5, KeyType.LONG)
        .mapAsync("next-call", this::startCall, Duration.ofHours(1), 100, Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    isAnswered = _ -> false;
    startCluster(pipeline);
    for (long first = 0; first < 50; first += 10) {
      sendNumbers(0, LongStream.range(first, first + 10));
      cluster.getSimulation().runFor(Duration.ofSeconds(1));
    }
    writeBackup();
    isAnswered = _ -> true;
    pendingAnswers.forEach(Runnable::run);
    cluster.getSimulation().runFor(Duration.ofSeconds(20));

    restoreCluster(shardCount, Duration.ofMinutes(1));
    cluster.getSimulation().runFor(Duration.ofSeconds(20));

    assertThat(idempotencyKeysByNumber.values())
        .hasSize(200)
        .allSatisfy(keys -> assertThat(keys).hasSize(2).containsOnly(keys.getFirst()))
        .doesNotHaveDuplicates();
  }

  /** Each number is its own key. Whichever old shard has the older call, its partner must stay. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void keepsPartnerOfOldestCallAfterMergeOfShards(long oldNumber) throws Exception {
    var pipeline = new Pipeline();
    var numbers = readNumbers(pipeline).keyBy(number -> number, KeyType.LONG);
    numbers
        .mapAsync("call", this::startCall, Duration.ofHours(1), 100, Codecs.LONG)
        .join("join", numbers, Duration.ofSeconds(2), (number, _) -> number, Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    isAnswered = _ -> false;
    startCluster(pipeline);
    sendNumbers(0, LongStream.of(oldNumber));
    cluster.getSimulation().runFor(Duration.ofSeconds(20));
    sendNumbers(0, LongStream.range(10, 20));
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    writeBackup();
    pendingAnswers.clear();

    restoreCluster(1, Duration.ofMinutes(1));
    cluster.getSimulation().runFor(Duration.ofMinutes(2));
    pendingAnswers.forEach(Runnable::run);
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    assertThat(consumer.listReceived("results", 0)).hasSize(11).contains(oldNumber);
  }

  @Test
  void repeatsNoFinishedCallAfterFailover() {
    startCluster(createPipeline(100));
    sendNumbers(0, LongStream.range(0, 50));
    cluster.getSimulation().runFor(Duration.ofMillis(500));

    cluster
        .listNodes(SimulatedNode::isWorker)
        .forEach(node -> new Faults(cluster).crashNode(node, Duration.ofSeconds(1)));
    cluster.getSimulation().runFor(Duration.ofSeconds(15));
    sendNumbers(0, LongStream.of(50));
    cluster.getSimulation().runFor(Duration.ofSeconds(1));

    assertThat(idempotencyKeysByNumber.values()).hasSize(51).allMatch(keys -> keys.size() == 1);
  }

  @Test
  void admitsNoInputWhileServiceIsBehind() {
    isAnswered = _ -> false;
    startCluster(createPipeline(2));
    cluster.waitForStatus("all tasks run", status -> status.isReady());
    var client = new NumberClient(cluster);
    cluster.getSimulation().runFor(Duration.ofSeconds(20));

    assertThat(idempotencyKeysByNumber).hasSize(2 * SHARD_COUNT);
    assertThat(client.acknowledged).hasSizeBetween(2 * SHARD_COUNT, 50);
    assertThat(cluster.findStatus().orElseThrow().waits())
        .anyMatch(wait -> wait.contains("its input waits for the calls of stage 'call'"));

    isAnswered = _ -> true;
    pendingAnswers.forEach(Runnable::run);
    long nextNumber = client.getNextNumber();
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    client.stopProducing();
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    assertThat(client.acknowledged.tailSet(nextNumber)).hasSizeGreaterThan(200);
    assertThat(client.listReceived("results", 0))
        .doesNotHaveDuplicates()
        .containsAll(client.acknowledged);
  }

  private Pipeline createPipeline(int capacity) {
    var pipeline = new Pipeline();
    readNumbers(pipeline)
        .keyBy(number -> number % 7, KeyType.LONG)
        .mapAsync("call", this::startCall, Duration.ofHours(1), capacity, Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    return pipeline;
  }

  private CompletableFuture<Long> startCall(Long number, String idempotencyKey) {
    idempotencyKeysByNumber.computeIfAbsent(number, _ -> new ArrayList<>()).add(idempotencyKey);
    var future = new CompletableFuture<Long>();
    if (isAnswered.test(number)) {
      future.complete(number);
    } else {
      pendingAnswers.add(() -> future.complete(number));
    }
    return future;
  }
}
