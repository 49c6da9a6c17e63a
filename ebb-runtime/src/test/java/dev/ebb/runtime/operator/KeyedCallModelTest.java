package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedStream;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.ColdStates;
import dev.ebb.runtime.keyed.RandomCall;
import dev.ebb.runtime.keyed.StateModel;
import dev.ebb.runtime.output.ChainOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a chain of random keyed calls with a model on the heap. The results must not depend on
 * batch sizes, yields, evictions, missed reads or failovers, and a failed call must leave no trace.
 */
class KeyedCallModelTest implements ChainOutput {
  private static final int STAGE_COUNT = 3;
  private static final int BLOCK_COUNT = 120;

  /** {@code digest} covers all that the earlier stages' calls have read. */
  record Event(int key, long seed, long digest) {}

  private final ColdStates states = new ColdStates();
  private final List<StateModel> models =
      IntStream.range(0, STAGE_COUNT).mapToObj(_ -> new StateModel()).toList();
  private final List<String> outputs = new ArrayList<>();
  private final List<String> expectedOutputs = new ArrayList<>();
  private int deadLetterCount;
  private int expectedDeadLetterCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void chainMatchesModel(long seed) {
    var random = new SplittableRandom(seed);
    Topology topology =
        seed % 2 == 0
            ? createTopology(Event::key, KeyType.INT)
            : createTopology(event -> "k".repeat(event.key % 20) + event.key, KeyType.STRING);
    ChainExecutor executor = createExecutor(topology);
    for (int block = 0; block < BLOCK_COUNT; block++) {
      if (random.nextInt(25) == 0) {
        states.failOver(random.nextBoolean() ? 256 << 10 : 64 << 20);
        executor = createExecutor(topology);
      }
      runBlock(executor, block, random);
      assertThat(outputs).as("outputs of block " + block).isEqualTo(expectedOutputs);
      assertThat(deadLetterCount).isEqualTo(expectedDeadLetterCount);
      outputs.clear();
      expectedOutputs.clear();
    }
    assertThat(deadLetterCount).isPositive();
  }

  @Override
  public void appendHandoff(int targetChain, int targetShard, Encoder record) {
    throw new UnsupportedOperationException("the pipeline has one task");
  }

  @Override
  public void appendMessage(String topic, long timestampMs, Encoder message) {
    if (topic.equals(Pipeline.DEAD_LETTER_TOPIC)) {
      deadLetterCount++;
    } else {
      outputs.add(Message.CODEC.fromByteArray(message.toByteArray()).value().decodeUtf8());
    }
  }

  private void runBlock(ChainExecutor executor, int block, SplittableRandom random) {
    executor.beginBlock(block, block);
    drain(executor, random);
    int keyCount = random.nextBoolean() ? 12 : 300;
    for (int batchCount = random.nextInt(4); batchCount > 0; batchCount--) {
      for (int count = random.nextInt(ChainExecutor.BATCH_SIZE); count > 0; count--) {
        var event = new Event(random.nextInt(keyCount), random.nextLong(), 0);
        executor.offerMessage(
            new Message(null, Bytes.wrap(Codecs.ofRecord(Event.class).toByteArray(event))));
        runModel(0, event);
      }
      drain(executor, random);
    }
    executor.finishBlock();
  }

  private void drain(ChainExecutor executor, SplittableRandom random) {
    states.runUntilAvailable(
        () -> {
          boolean isDrained = false;
          while (!isDrained) {
            isDrained = executor.drain(() -> random.nextInt(200) == 0);
          }
        });
  }

  private void runModel(int stageIndex, Event event) {
    if (stageIndex == STAGE_COUNT) {
      expectedOutputs.add(event.toString());
      return;
    }
    var emitted = new ArrayList<Event>();
    try {
      models
          .get(stageIndex)
          .runTransaction(
              event.key, source -> runCall(stageIndex, event, source).forEach(emitted::add));
    } catch (IllegalStateException _) {
      expectedDeadLetterCount++;
      return;
    }
    emitted.forEach(output -> runModel(stageIndex + 1, output));
  }

  /** Returns a lazy stream of the outputs, which may throw after some of them. */
  private static java.util.stream.Stream<Event> runCall(
      int stageIndex, Event event, RandomCall.StateSource source) {
    var random = new SplittableRandom(event.seed + stageIndex);
    long digest = 31 * event.digest + new RandomCall(source, random, stageIndex).runOperations();
    return IntStream.range(0, random.nextInt(10) == 0 ? random.nextInt(7) : 1)
        .mapToObj(
            _ -> {
              if (random.nextInt(40) == 0) {
                throw new IllegalStateException("the call fails");
              }
              return new Event(event.key, random.nextLong(), digest);
            });
  }

  private static <K> Topology createTopology(Function<Event, K> selector, KeyType<K> keyType) {
    var pipeline = new Pipeline();
    var codec = Codecs.ofRecord(Event.class);
    KeyedStream<K, Event> events =
        pipeline
            .readFrom("events")
            .map("decode", message -> codec.fromByteArray(message.value().toByteArray()), codec)
            .keyBy(selector, keyType);
    for (int index = 0; index < STAGE_COUNT; index++) {
      int stageIndex = index;
      events =
          events.process(
              "stage-" + index,
              (Event event, KeyedContext<K, Event> context) ->
                  runCall(stageIndex, event, RandomCall.StateSource.of(context))
                      .forEach(context::emit),
              codec);
    }
    events.sinkTo("results", event -> new Message(null, Bytes.encodeUtf8(event.toString())));
    return Topology.createFirst(pipeline.getStages(), true, 1);
  }

  private ChainExecutor createExecutor(Topology topology) {
    return new ChainExecutor(new TaskId(0, 0), topology, states.getState(), this, List.of());
  }
}
