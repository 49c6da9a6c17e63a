package dev.ebb.simulated;

import static dev.ebb.worker.WorkerEnvironment.MAX_CHECKPOINT_INTERVAL;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One callback fails for the records of one key, which arrive around a migration, a deploy and a
 * replay. No process ends, at most one task stops, and the logs are still truncated. Skipping the
 * reported records then loses no other.
 */
class FaultyCallbackTest {
  private static final long FAULTY_VALUE = -1;
  private static final int OVERSIZED_BYTES = 33 << 20;

  /** They share a partition. */
  private static final List<Long> FAULTY_NUMBERS = List.of(200L, 400L, 600L);

  enum Callback {
    KEY_SELECTOR(false),
    KEY_HASH_CODE(false),
    KEY_TEXT(true),
    KEY_ENCODER(true),
    KEY_DECODER(false),
    RECORD_ENCODER(true),
    RECORD_DECODER(false),
    VALUE_ENCODER(true),
    VALUE_DECODER(false),
    MAP_KEY_ENCODER(true),
    MAP_KEY_DECODER(false),
    BUFFER_ENCODER(true),
    BUFFER_DECODER(false),
    GROUP_SELECTOR(false),
    MERGER(false),
    FORMATTER(true);

    final boolean returnsBytes;

    Callback(boolean returnsBytes) {
      this.returnsBytes = returnsBytes;
    }
  }

  enum Fault {
    EXCEPTION,
    ERROR,
    OVERSIZED_RESULT
  }

  private record Injection(Callback faultyCallback, Fault fault) {
    /** Throws, or returns the size of the padding that {@code callback} adds to its result. */
    int apply(Callback callback, long value) {
      if (callback != faultyCallback || value != FAULTY_VALUE) {
        return 0;
      }
      return switch (fault) {
        case EXCEPTION -> throw new IllegalStateException("injected");
        case ERROR -> throw new UnsatisfiedLinkError("injected");
        case OVERSIZED_RESULT -> OVERSIZED_BYTES;
      };
    }
  }

  private record FaultyCodec(Injection injection, Callback encoding, Callback decoding)
      implements Codec<Long> {
    @Override
    public void encode(Long value, Encoder encoder) {
      Codecs.LONG.encode(value, encoder);
      Codecs.BYTES.encode(Bytes.wrap(new byte[injection.apply(encoding, value)]), encoder);
    }

    @Override
    public Long decode(Decoder decoder) {
      long value = Codecs.LONG.decode(decoder);
      Codecs.BYTES.decode(decoder);
      injection.apply(decoding, value);
      return value;
    }
  }

  private record Key(Injection injection, long value) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && key.value == value;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(value) + injection.apply(Callback.KEY_HASH_CODE, value);
    }
  }

  private record KeyCodec(FaultyCodec valueCodec) implements Codec<Key> {
    @Override
    public void encode(Key key, Encoder encoder) {
      valueCodec.encode(key.value, encoder);
    }

    @Override
    public Key decode(Decoder decoder) {
      return new Key(valueCodec.injection, valueCodec.decode(decoder));
    }
  }

  private final Simulation simulation = new Simulation(Long.getLong("ebb.fuzzSeed", 1));

  static Stream<Arguments> listFaults() {
    return Arrays.stream(Callback.values())
        .flatMap(
            callback ->
                Arrays.stream(Fault.values())
                    .filter(fault -> fault != Fault.OVERSIZED_RESULT || callback.returnsBytes)
                    .map(fault -> Arguments.of(callback, fault)));
  }

  @ParameterizedTest(name = "{0} {1}")
  @MethodSource("listFaults")
  void affectsOnlyItsRecordOrItsTask(Callback callback, Fault fault) {
    var injection = new Injection(callback, fault);
    var cluster =
        new SimulatedCluster(
            simulation,
            new ClusterConfig(1, false, 3, 4, true, 1 << 20),
            createPipeline(injection));
    var client = new NumberClient(cluster);
    FAULTY_NUMBERS.forEach(client::retryUntilAcknowledged);

    runUntilSent(client, FAULTY_NUMBERS.get(0));
    cluster.scale(2);
    runUntilSent(client, FAULTY_NUMBERS.get(1));
    cluster.deployPipeline(_ -> createPipeline(injection));
    runUntilSent(client, FAULTY_NUMBERS.get(2) + 25);
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    workers.forEach(node -> node.stop(Machine::crash));
    workers.forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(15));
    Map<Incarnation, Long> earlierEndIndexes = readLogEndIndexes(cluster);
    simulation.runFor(MAX_CHECKPOINT_INTERVAL.plusSeconds(10));
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(7));

    ClusterStatus.Tasks tasks = cluster.findStatus().orElseThrow().tasks();
    // A timer whose key cannot be decoded has no call that could become a dead letter.
    boolean mayStopTask = fault == Fault.ERROR || callback == Callback.KEY_DECODER;
    assertThat(tasks.stopped()).isLessThanOrEqualTo(mayStopTask ? 1 : 0);
    assertThat(tasks.running()).isEqualTo(tasks.total() - tasks.stopped());
    assertThat(earlierEndIndexes.values()).anyMatch(endIndex -> endIndex > 0);
    earlierEndIndexes.forEach(
        (writer, endIndex) ->
            assertThat(Stream.ofNullable(cluster.readMetadata().getLog(writer)))
                .allMatch(log -> log.startIndex() >= endIndex));
    assertThat(client.listReceived("results", 0))
        .doesNotHaveDuplicates()
        .anyMatch(number -> Math.abs(number - client.getNextNumber()) < 50);

    if (callback == Callback.KEY_DECODER) {
      cluster.deployPipeline(_ -> createPipeline(new Injection(null, fault)));
      simulation.runFor(Duration.ofSeconds(30));
    } else {
      skipFailedRecords(cluster);
    }
    var missingValues = new TreeSet<Long>();
    Stream.concat(client.acknowledged.stream(), FAULTY_NUMBERS.stream())
        .forEach(number -> missingValues.addAll(expandNumber(number)));
    client.listReceived("results", 0).forEach(missingValues::remove);
    assertThat(cluster.findStatus().orElseThrow().waits()).isEmpty();
    assertThat(missingValues).containsExactly(FAULTY_VALUE);
    assertThat(client.listReceived("results", 0)).doesNotHaveDuplicates();
  }

  private void skipFailedRecords(SimulatedCluster cluster) {
    // A record needs a second request if its dead letter fails too.
    for (int count = 0; count < 2 * FAULTY_NUMBERS.size(); count++) {
      for (String wait : cluster.findStatus().orElseThrow().waits()) {
        if (wait.contains("'ebb skip'")) {
          cluster.submit(new OperatorRequest.SkipRecord(wait.substring(0, wait.indexOf(' '))));
          simulation.runFor(Duration.ofSeconds(10));
        }
      }
    }
  }

  private void runUntilSent(NumberClient client, long number) {
    simulation.runUntil(() -> client.getNextNumber() > number, Duration.ofMinutes(1));
  }

  private static Map<Incarnation, Long> readLogEndIndexes(SimulatedCluster cluster) {
    var metadata = cluster.readMetadata();
    return metadata.getMembership().listRunningWorkers().stream()
        .map(Member::getIncarnation)
        .collect(
            Collectors.toMap(
                writer -> writer,
                writer -> requireNonNull(metadata.getLog(writer)).durableEndIndex()));
  }

  private static Pipeline createPipeline(Injection injection) {
    var recordCodec = new FaultyCodec(injection, Callback.RECORD_ENCODER, Callback.RECORD_DECODER);
    var keyType =
        KeyType.of(
            new KeyCodec(new FaultyCodec(injection, Callback.KEY_ENCODER, Callback.KEY_DECODER)),
            key -> key.value + "0".repeat(injection.apply(Callback.KEY_TEXT, key.value)));
    var valueState =
        new ValueState.Descriptor<>(
            "value",
            new FaultyCodec(injection, Callback.VALUE_ENCODER, Callback.VALUE_DECODER),
            0L);
    var mapState =
        new MapState.Descriptor<>(
            "map",
            new FaultyCodec(injection, Callback.MAP_KEY_ENCODER, Callback.MAP_KEY_DECODER),
            Codecs.LONG);
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .<Long>flatMap(
            "parse",
            (message, context) ->
                expandNumber(NumberClient.toNumber(message)).forEach(context::emit),
            recordCodec)
        .map("relay", number -> number, recordCodec)
        .keyBy(number -> number % 16, KeyType.LONG)
        .map("copy", number -> number, recordCodec)
        .keyBy(
            number -> new Key(injection, number + injection.apply(Callback.KEY_SELECTOR, number)),
            keyType)
        .process(
            "store",
            (Long number, KeyedContext<Key, Long> context) -> {
              context.getState(valueState).get();
              context.getState(valueState).set(number);
              context.getState(mapState).get(number);
              context.getState(mapState).put(number, number);
              context.getState(mapState).getKeys();
              context.setTimer(context.getTimeMs() + 500);
              context.emit(number);
            },
            new FaultyCodec(injection, Callback.BUFFER_ENCODER, Callback.BUFFER_DECODER))
        .combine(
            "merge",
            number -> number + injection.apply(Callback.GROUP_SELECTOR, number),
            (first, _) -> first + injection.apply(Callback.MERGER, first),
            Duration.ofSeconds(5))
        .sinkTo(
            "results",
            number ->
                new Message(
                    Bytes.wrap(new byte[injection.apply(Callback.FORMATTER, number)]),
                    NumberClient.toMessage(number).value()));
    return pipeline;
  }

  /**
   * Puts each faulty value in a batch of valid ones: first, last, or at index 5, whose size is
   * sampled.
   */
  private static List<Long> expandNumber(long number) {
    if (!FAULTY_NUMBERS.contains(number)) {
      return List.of(number);
    }
    var values = new ArrayList<Long>();
    LongStream.range(0, 40).forEach(index -> values.add(number * 1000 + index));
    values.add(List.of(5, 0, values.size()).get(FAULTY_NUMBERS.indexOf(number)), FAULTY_VALUE);
    return values;
  }
}
