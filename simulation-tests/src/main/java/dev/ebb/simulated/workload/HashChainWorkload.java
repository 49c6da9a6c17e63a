package dev.ebb.simulated.workload;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.Context;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * A hash chain for each key, through three re-keyings. Some events throw in the first stage, which
 * must undo their effects and make them dead letters.
 */
public final class HashChainWorkload implements Workload {
  private static final int STAGE_COUNT = 4;
  private static final int POISON_PERIOD = 17;
  private static final MapState.Descriptor<Integer, Long> HASHES =
      new MapState.Descriptor<>("hashes", Codecs.INT, Codecs.LONG);
  private static final ValueState.Descriptor<Long> ARRIVALS =
      new ValueState.Descriptor<>("arrivals", Codecs.LONG, 0L);

  private final SequenceChecker results = new SequenceChecker(event -> !isPoison(event));
  private final SequenceChecker deadLetters = new SequenceChecker(HashChainWorkload::isPoison);
  private final long[][] expectedHashes = new long[Event.KEY_COUNT][STAGE_COUNT];

  private final BiConsumer<Event, Context<Event>> afterCall;

  public HashChainWorkload() {
    this((_, _) -> {});
  }

  /** {@code afterCall} runs within each call, once that has had its effects. */
  HashChainWorkload(BiConsumer<Event, Context<Event>> afterCall) {
    this.afterCall = afterCall;
  }

  @Override
  public void defineStages(Stream<Event> events) {
    events
        .keyBy(Event::key, KeyType.INT)
        .process("by-key", this::extendChain, Event.CODEC)
        .keyBy(event -> event.key() % 7, KeyType.INT)
        .process("by-remainder", this::extendChain, Event.CODEC)
        .keyBy(event -> event.key() / 3L, KeyType.LONG)
        .process("by-quotient", this::extendChain, Event.CODEC)
        .keyBy(event -> "key-" + event.key(), KeyType.STRING)
        .process("by-name", this::extendChain, Event.CODEC)
        .sinkTo("results", Event::toMessage);
  }

  @Override
  public void verifyOutput(String topic, Message message) {
    Event event = Event.fromMessage(message);
    if (topic.equals(Pipeline.DEAD_LETTER_TOPIC)) {
      deadLetters.verifyNext(event);
      return;
    }
    results.verifyNext(event);
    long[] hashes = expectedHashes[event.key()];
    long hash = 0;
    for (int stage = 0; stage < STAGE_COUNT; stage++) {
      hash = Event.mixHash(hashes[stage], hash + event.sequence());
      hashes[stage] = hash;
    }
    require(event.hash() == hash, "expected hash %d, but got %s", hash, event);
  }

  @Override
  public boolean isComplete(int[] sentCounts) {
    return results.isComplete(sentCounts) && deadLetters.isComplete(sentCounts);
  }

  private <K> void extendChain(Event event, KeyedContext<K, Event> context) {
    MapState<Integer, Long> hashes = context.getState(HASHES);
    long previous = Objects.requireNonNullElse(hashes.get(event.key()), 0L);
    long hash = Event.mixHash(previous, event.hash() + event.sequence());
    hashes.put(event.key(), hash);
    ValueState<Long> arrivals = context.getState(ARRIVALS);
    arrivals.set(Event.mixHash(arrivals.get(), event.witness() + event.key()));
    context.emit(event.withValues(hash, arrivals.get()));
    afterCall.accept(event, context);
    if (isPoison(event)) {
      throw new IllegalStateException("poison event");
    }
  }

  static boolean isPoison(Event event) {
    return (event.key() + event.sequence()) % POISON_PERIOD == 0;
  }
}
