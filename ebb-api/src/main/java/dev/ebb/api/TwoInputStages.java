package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.SortedMapState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Builds a stage with two inputs from a union, and one stage per input that marks its records. */
final class TwoInputStages {
  private TwoInputStages() {}

  /** Marks the records before their {@code keyBy} takes effect, so that they have one handoff. */
  static List<Stage.Input> markInputs(
      String name, KeyedStream<?, ?> stream, boolean isLeft, Codec<Either> codec) {
    var marked = new ArrayList<Stage.Input>();
    ForwardingFunction<Object, Object> marker =
        (record, context) -> context.emit(new Either(isLeft, record));
    for (Stage.Input input : stream.inputs) {
      Function<Object, Object> selector = input.keySelector();
      Stage stage =
          stream.pipeline.addStage(
              name + (isLeft ? ".left" : ".right") + (marked.isEmpty() ? "" : marked.size() + 1),
              new Stage.FlatMap(marker),
              List.of(
                  new Stage.Input(input.upstreamIndex(), input.tag(), input.codec(), null, false)),
              selector == null ? stream.getKeyType() : null);
      marked.add(
          new Stage.Input(
              stage.index(),
              null,
              Stage.eraseType(codec),
              selector == null ? null : either -> selector.apply(((Either) either).record()),
              input.startsNewChain()));
    }
    return marked;
  }

  /** Calls the method of {@code function} that belongs to each record's input. */
  record Dispatcher<K, L, R, O>(TwoInputFunction<K, L, R, O> function)
      implements KeyedProcessFunction<K, Either, O>, Stage.JoinProvider {
    @Override
    public boolean isJoin() {
      return function instanceof Join;
    }

    @Override
    public void process(Either either, KeyedContext<K, O> context) {
      if (either.isLeft()) {
        function.processLeft(Stage.eraseType(either.record()), context);
      } else {
        function.processRight(Stage.eraseType(either.record()), context);
      }
    }

    @Override
    public boolean usesEventTime() {
      return function.usesEventTime();
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<K, O> context) {
      function.onTimer(timeMs, context);
    }

    @Override
    public void onProcessingTimeTimer(long timeMs, KeyedContext<K, O> context) {
      function.onProcessingTimeTimer(timeMs, context);
    }
  }

  /**
   * Pairs each record with the other input's records that have not expired.
   *
   * @param failedPairs by the times of their timers. A pair whose joiner fails is tried again by a
   *     timer, whose dead letter can be replayed after the records have expired.
   */
  record Join<K, L, R, O>(
      ListState.Descriptor<L> lefts,
      ListState.Descriptor<R> rights,
      SortedMapState.Descriptor<Long, Pair<L, R>> failedPairs,
      BiFunction<L, R, O> joiner)
      implements TwoInputFunction<K, L, R, O> {
    @Override
    public void processLeft(L left, KeyedContext<K, O> context) {
      context.getState(rights).getAll().forEach(right -> emitPair(left, right, context));
      context.getState(lefts).add(left);
    }

    @Override
    public void processRight(R right, KeyedContext<K, O> context) {
      context.getState(lefts).getAll().forEach(left -> emitPair(left, right, context));
      context.getState(rights).add(right);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<K, O> context) {
      SortedMapState<Long, Pair<L, R>> state = context.getState(failedPairs);
      Pair<L, R> pair = Objects.requireNonNull(state.get(timeMs));
      context.emit(joiner.apply(pair.first(), pair.second()));
      state.remove(timeMs);
    }

    private void emitPair(L left, R right, KeyedContext<K, O> context) {
      O output;
      try {
        output = Objects.requireNonNull(joiner.apply(left, right), "the emitted record is null");
      } catch (RuntimeException | AssertionError _) {
        SortedMapState<Long, Pair<L, R>> state = context.getState(failedPairs);
        long timeMs =
            Math.max(context.getTimeMs(), Objects.requireNonNullElse(state.getLastKey(), 0L) + 1);
        state.put(timeMs, new Pair<>(left, right));
        context.setTimer(timeMs);
        return;
      }
      context.emit(output);
    }
  }
}
