package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A pipeline whose output shows any lost, repeated or reordered event, with its input and checks.
 * Events are keyed by account, then by group, then by account again. It uses every kind of state,
 * timers, randomness, a combiner and dead letters.
 */
final class HashChainWorkload {
  private static final int ACCOUNT_COUNT = 200;
  private static final int GROUP_COUNT = 7;
  private static final int POISON_PERIOD = 37;
  private static final int BLOB_COUNT = 16;
  private static final int BLOB_BYTES = 4096;

  private record Event(int account, int sequence, long hash, long groupNumber) {}

  private record Count(int group, long count) {}

  private static final Codec<Event> EVENT = Codecs.ofRecord(Event.class);
  private static final Codec<Count> COUNT = Codecs.ofRecord(Count.class);
  private static final ValueState.Descriptor<Long> TOTAL =
      new ValueState.Descriptor<>("total", Codecs.LONG, 0L);
  private static final MapState.Descriptor<Integer, Long> HASHES =
      new MapState.Descriptor<>("hashes", Codecs.INT, Codecs.LONG);
  private static final ListState.Descriptor<Event> DELAYED =
      new ListState.Descriptor<>("delayed", EVENT);
  private static final BlobState.Descriptor<Integer> BLOBS =
      new BlobState.Descriptor<>("blobs", Codecs.INT);

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final int[] sentCounts = new int[ACCOUNT_COUNT];
  private final Cancellable sending;

  HashChainWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    client = new SimulatedClient(cluster);
    sending = client.getLoop().schedulePeriodically(Duration.ofMillis(2), this::sendEvent);
  }

  static Pipeline createPipeline() {
    var pipeline = new Pipeline();
    Stream<Event> chained =
        pipeline
            .readFrom("events")
            .map("parse", message -> EVENT.decode(new Decoder(message.value())), EVENT)
            .keyBy(Event::account, KeyType.INT)
            .process("chain", HashChainWorkload::chainInBlobs, EVENT);
    chained
        .keyBy(event -> event.account % GROUP_COUNT, KeyType.INT)
        .process("number", HashChainWorkload::numberInGroup, EVENT)
        .keyBy(event -> "account-" + event.account, KeyType.STRING)
        .process("delay", new RandomDelay(), EVENT)
        .sinkTo("results", event -> toMessage(EVENT, event));
    chained
        .map("one", event -> new Count(event.account % GROUP_COUNT, 1), COUNT)
        .combine(
            "partial-count",
            Count::group,
            (left, right) -> new Count(left.group, left.count + right.count),
            Duration.ofMillis(300))
        .sinkTo("counts", count -> toMessage(COUNT, count));
    return pipeline;
  }

  /** Stops the input, waits for the outputs, and checks all of them. */
  void finishAndVerify() {
    sending.cancel();
    List<Event> expected = computeExpectedEvents();
    Simulation simulation = cluster.getSimulation();
    for (int second = 0;
        !client.isFullyAcknowledged() || client.listReceived("results").size() < expected.size();
        second++) {
      assertThat(second).as("seconds to finish; status: %s", cluster.getStatus()).isLessThan(60);
      simulation.runFor(Duration.ofSeconds(1));
    }
    simulation.runFor(Duration.ofSeconds(5));
    cluster.waitUntil(ClusterStatus::isReady);
    simulation.runFor(Duration.ofSeconds(3));

    List<Event> results = decodeAll(EVENT, "results");
    // The sort is stable, so it keeps each account's events in the order of their receipt.
    assertThat(
            results.stream()
                .sorted(Comparator.comparingInt(Event::account))
                .map(event -> new Event(event.account, event.sequence, event.hash, 0))
                .toList())
        .isEqualTo(expected);
    Map<Integer, Long> counts =
        decodeAll(COUNT, "counts").stream()
            .collect(Collectors.toMap(Count::group, Count::count, Long::sum));
    results.stream()
        .collect(Collectors.groupingBy(event -> event.account % GROUP_COUNT))
        .forEach(
            (group, events) -> {
              assertThat(events.stream().mapToLong(Event::groupNumber).sorted().toArray())
                  .isEqualTo(IntStream.rangeClosed(1, events.size()).asLongStream().toArray());
              assertThat(counts.get(group)).isEqualTo(events.size());
            });
    assertThat(decodeAll(EVENT, Pipeline.DEAD_LETTER_TOPIC))
        .hasSize(Arrays.stream(sentCounts).sum() - expected.size())
        .doesNotHaveDuplicates()
        .allMatch(HashChainWorkload::isPoison);
  }

  private void sendEvent() {
    RandomGenerator random = client.getLoop().getRandom();
    int account = Math.min(random.nextInt(ACCOUNT_COUNT), random.nextInt(ACCOUNT_COUNT));
    // Most accounts thus arrive at a partition that does not own them.
    client.send(
        account % SimulatedCluster.SHARD_COUNT,
        toMessage(EVENT, new Event(account, sentCounts[account]++, 0, 0)));
  }

  private List<Event> computeExpectedEvents() {
    var expected = new ArrayList<Event>();
    for (int account = 0; account < ACCOUNT_COUNT; account++) {
      long[] blobHashes = new long[BLOB_COUNT];
      long groupHash = 0;
      for (int sequence = 0; sequence < sentCounts[account]; sequence++) {
        if (!isPoison(new Event(account, sequence, 0, 0))) {
          blobHashes[sequence % BLOB_COUNT] = mix(blobHashes[sequence % BLOB_COUNT], sequence);
          groupHash = mix(groupHash, blobHashes[sequence % BLOB_COUNT]);
          expected.add(new Event(account, sequence, groupHash, 0));
        }
      }
    }
    return expected;
  }

  /** Keeps hashes at the end of large blobs, so that the state outgrows the cache. */
  private static void chainInBlobs(Event event, KeyedContext<Integer, Event> context) {
    BlobState<Integer> blobs = context.getState(BLOBS);
    var previous = ByteBuffer.allocate(Long.BYTES);
    blobs.read(event.sequence % BLOB_COUNT, BLOB_BYTES - Long.BYTES, previous.array(), Long.BYTES);
    long hash = mix(previous.getLong(), event.sequence);
    blobs.put(
        event.sequence % BLOB_COUNT,
        ByteBuffer.allocate(BLOB_BYTES).putLong(BLOB_BYTES - Long.BYTES, hash).array());
    context.emit(new Event(event.account, event.sequence, hash, 0));
    if (isPoison(event)) {
      throw new IllegalStateException("poison event, whose write and output must be undone");
    }
  }

  private static void numberInGroup(Event event, KeyedContext<Integer, Event> context) {
    MapState<Integer, Long> hashes = context.getState(HASHES);
    long hash = mix(Objects.requireNonNullElse(hashes.get(event.account), 0L), event.hash);
    hashes.put(event.account, hash);
    ValueState<Long> total = context.getState(TOTAL);
    total.set(total.get() + 1);
    context.emit(new Event(event.account, event.sequence, hash, total.get()));
  }

  private static final class RandomDelay implements KeyedProcessFunction<String, Event, Event> {
    @Override
    public void process(Event event, KeyedContext<String, Event> context) {
      context.getState(DELAYED).add(event);
      context.setTimer(context.getTimeMs() + context.getRandom().nextInt(500));
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<String, Event> context) {
      ListState<Event> delayed = context.getState(DELAYED);
      delayed.getAll().forEach(context::emit);
      delayed.clear();
    }
  }

  private static boolean isPoison(Event event) {
    return (event.account + event.sequence) % POISON_PERIOD == 0;
  }

  private static long mix(long hash, long value) {
    return Long.rotateLeft((hash + value + 1) * 0x9E3779B97F4A7C15L, 29);
  }

  private static <T> Message toMessage(Codec<T> codec, T value) {
    return new Message(null, Bytes.wrap(codec.toByteArray(value)));
  }

  private <T> List<T> decodeAll(Codec<T> codec, String topic) {
    return client.listReceived(topic).stream()
        .map(message -> codec.decode(new Decoder(message.value())))
        .toList();
  }
}
