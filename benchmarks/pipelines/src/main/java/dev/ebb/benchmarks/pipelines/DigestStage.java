package dev.ebb.benchmarks.pipelines;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Parameters;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.StatePrefetcher;
import java.util.Objects;
import java.util.function.Function;

/** Folds each item into the digest of its flow, so that a loss, a repeat or a reordering shows. */
final class DigestStage implements KeyedProcessFunction<Long, Item, Item> {
  private static final MapState.Descriptor<Long, Long> DIGEST_BY_FLOW =
      new MapState.Descriptor<>("digest-by-flow", Codecs.LONG, Codecs.LONG);

  private final StageWork work;

  private DigestStage(StageWork work) {
    this.work = work;
  }

  /** Adds a stage whose cost is {@code weight} times the parameter {@code work}. */
  static Stream<Item> addTo(
      Stream<Item> input,
      String name,
      Function<Item, Long> keySelector,
      Parameters parameters,
      int weight) {
    var stage = new DigestStage(new StageWork(parameters, name, weight));
    return input.keyBy(keySelector, KeyType.LONG).process(name, stage, Item.CODEC);
  }

  @Override
  public void process(Item item, KeyedContext<Long, Item> context) {
    MapState<Long, Long> digests = context.getState(DIGEST_BY_FLOW);
    long previous = Objects.requireNonNullElse(digests.get(item.getFlow()), 0L);
    long digest = Long.rotateLeft((previous + item.digest() + 1) * 0x9E3779B97F4A7C15L, 29);
    digests.put(item.getFlow(), digest);
    work.runRounds(item);
    context.emit(item.withDigest(digest));
  }

  @Override
  public void prefetchState(Item item, StatePrefetcher prefetcher) {
    prefetcher.prefetch(DIGEST_BY_FLOW, item.getFlow());
  }
}
