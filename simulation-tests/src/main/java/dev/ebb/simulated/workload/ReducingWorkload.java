package dev.ebb.simulated.workload;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Sends many copies of each event to a chain that reduces them, and so logs its effects in place of
 * its slices. The first copy extends a hash chain, or becomes a dead letter. All copies are counted
 * through a combining stage.
 */
public final class ReducingWorkload implements Workload {
  private static final int COPY_COUNT = 48;
  private static final int SLOW_PERIOD = 3;
  private static final OutputTag<Event> COPIES = new OutputTag<>("copies", Event.CODEC);
  private static final MapState.Descriptor<Integer, Long> HASH_BY_SEQUENCE =
      new MapState.Descriptor<>("hash-by-sequence", Codecs.INT, Codecs.LONG);
  private static final ValueState.Descriptor<Long> TOTAL =
      new ValueState.Descriptor<>("total", Codecs.LONG, 0L);

  private final SequenceChecker results =
      new SequenceChecker(event -> !HashChainWorkload.isPoison(event));
  private final SequenceChecker deadLetters = new SequenceChecker(HashChainWorkload::isPoison);
  private final long[] expectedHashes = new long[Event.KEY_COUNT];
  private final long[] totals = new long[Event.KEY_COUNT];
  private Consumer<Duration> blocker = _ -> {};

  /** Has some calls block their worker through {@code blocker}, so that blocks are deferred. */
  public void setBlocker(Consumer<Duration> blocker) {
    this.blocker = blocker;
  }

  @Override
  public void defineStages(Stream<Event> events) {
    Stream<Event> reduced =
        events
            .keyBy(Event::key, KeyType.INT)
            .process("multiply", ReducingWorkload::emitCopies, Event.CODEC)
            .keyBy(event -> "key-" + event.key(), KeyType.STRING)
            .process("reduce", this::reduceCopy, Event.CODEC);
    reduced.sinkTo("results", Event::toMessage);
    reduced
        .getSideOutput(COPIES)
        .combine(
            "count",
            Event::key,
            (earlier, later) -> later.withValues(earlier.hash() + later.hash(), 0),
            Duration.ofMillis(400))
        .keyBy(Event::key, KeyType.INT)
        .process("total", ReducingWorkload::addCount, Event.CODEC)
        .sinkTo("totals", Event::toMessage);
  }

  @Override
  public void verifyOutput(String topic, Message message) {
    Event event = Event.fromMessage(message);
    int key = event.key();
    if (topic.equals(Pipeline.DEAD_LETTER_TOPIC)) {
      deadLetters.verifyNext(event);
    } else if (topic.equals("totals")) {
      totals[key] += event.witness();
      require(event.hash() == totals[key], "expected total %d, but got %s", totals[key], event);
    } else {
      results.verifyNext(event);
      long hash = Event.mixHash(expectedHashes[key], event.sequence());
      expectedHashes[key] = hash;
      require(event.hash() == hash, "expected hash %d, but got %s", hash, event);
    }
  }

  @Override
  public boolean isComplete(int[] sentCounts) {
    return results.isComplete(sentCounts)
        && deadLetters.isComplete(sentCounts)
        && IntStream.range(0, sentCounts.length)
            .allMatch(key -> totals[key] == (COPY_COUNT - 1L) * sentCounts[key]);
  }

  private static void emitCopies(Event event, KeyedContext<Integer, Event> context) {
    for (int index = 0; index < COPY_COUNT; index++) {
      context.emit(event.withValues(index, Event.mixHash(event.sequence(), index)));
    }
  }

  private static void addCount(Event count, KeyedContext<Integer, Event> context) {
    ValueState<Long> total = context.getState(TOTAL);
    total.set(total.get() + count.hash());
    context.emit(count.withValues(total.get(), count.hash()));
  }

  private void reduceCopy(Event copy, KeyedContext<String, Event> context) {
    if (copy.hash() > 0) {
      context.emit(COPIES, copy.withValues(1, 0));
      return;
    }
    if (copy.sequence() % SLOW_PERIOD == 0) {
      blocker.accept(Duration.ofMillis(120));
    }
    MapState<Integer, Long> hashes = context.getState(HASH_BY_SEQUENCE);
    long previous =
        hashes.getKeys().stream().mapToLong(key -> Objects.requireNonNull(hashes.get(key))).sum();
    long hash = Event.mixHash(previous, copy.sequence());
    hashes.clear();
    hashes.put(copy.sequence() % 2, hash);
    context.emit(copy.withValues(hash, context.getTimeMs()));
    if (HashChainWorkload.isPoison(copy)) {
      throw new IllegalStateException("poison event");
    }
  }
}
