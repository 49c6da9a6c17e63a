package dev.ebb.api;

import static dev.ebb.api.InvalidPipelineException.requireArgument;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One input of a join in event time. */
record JoinInput<K, T>(KeyedStream<K, T> stream, RecordTiming<T> timing) {
  /**
   * Calls a join's {@code joiner} in a stage of its own. A failure then costs one pair and no
   * state, and the replay of its dead letter cannot be late.
   */
  record Joiner<L, R, O>(BiFunction<L, @Nullable R, O> joiner)
      implements SingleOutputFunction<Pair<L, @Nullable R>, O> {
    @Override
    public void process(Pair<L, @Nullable R> pair, Context<O> context) {
      context.emit(joiner.apply(pair.first(), pair.second()));
    }
  }

  JoinInput(KeyedStream<K, T> stream, ToLongFunction<T> timeSelector) {
    this(stream, new RecordTiming<>(timeSelector, null));
  }

  JoinInput<K, T> withLateTag(OutputTag<T> tag) {
    return new JoinInput<>(stream, timing.withLateTag(tag));
  }

  static void validateInputs(String name, JoinInput<?, ?> left, JoinInput<?, ?> right) {
    requireArgument(name, "right stream", right.stream);
    requireArgument(name, "timeSelector", left.timing.timeSelector());
    requireArgument(name, "rightTimeSelector", right.timing.timeSelector());
  }

  /**
   * Adds the stage of {@code function}, which reads both inputs and emits pairs, and the joiner.
   */
  static <K, L, R, O> KeyedStream<K, O> addStages(
      String name,
      JoinInput<K, L> left,
      JoinInput<K, R> right,
      KeyedProcessFunction<K, Either, Pair<L, @Nullable R>> function,
      BiFunction<L, @Nullable R, O> joiner,
      Codec<O> codec) {
    requireArgument(name, "joiner", joiner);
    requireArgument(name, "codec", codec);
    Codec<Pair<L, @Nullable R>> pairCodec =
        Pair.<L, @Nullable R>createCodec(
            "left", left.stream.getCodec(), "right", Codecs.ofNullable(right.stream.getCodec()));
    return left.stream
        .markInputs(name, right.stream)
        .process(name, function, pairCodec)
        .flatMap(name + ".joiner", new Joiner<>(joiner), codec);
  }
}
