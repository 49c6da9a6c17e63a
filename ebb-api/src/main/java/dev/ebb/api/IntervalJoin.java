package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link KeyedStream#intervalJoin}, before {@link #innerJoin} or {@link
 * #leftJoin} adds its stages. A record whose time is before the watermark is late.
 */
public final class IntervalJoin<K, L, R> {
  private record Bounds(Duration lower, Duration upper) {}

  private final JoinInput<K, L> left;
  private final JoinInput<K, R> right;
  private final @Nullable Bounds bounds;

  IntervalJoin(JoinInput<K, L> left, JoinInput<K, R> right) {
    this(left, right, null);
  }

  private IntervalJoin(JoinInput<K, L> left, JoinInput<K, R> right, @Nullable Bounds bounds) {
    this.left = left;
    this.right = right;
    this.bounds = bounds;
  }

  /**
   * Pairs two records if the right one's time less the left one's is from {@code lowerBound}
   * through {@code upperBound}. Either may be negative.
   */
  public IntervalJoin<K, L, R> between(Duration lowerBound, Duration upperBound) {
    return new IntervalJoin<>(left, right, new Bounds(lowerBound, upperBound));
  }

  /** Sends late left records to a side output of the result. They otherwise become dead letters. */
  public IntervalJoin<K, L, R> sendLateLeftTo(OutputTag<L> tag) {
    return new IntervalJoin<>(left.withLateTag(tag), right, bounds);
  }

  /** Like {@link #sendLateLeftTo}. */
  public IntervalJoin<K, L, R> sendLateRightTo(OutputTag<R> tag) {
    return new IntervalJoin<>(left, right.withLateTag(tag), bounds);
  }

  /** Adds a join that emits each pair once, when its second record arrives. */
  public <O> KeyedStream<K, O> innerJoin(String name, BiFunction<L, R, O> joiner, Codec<O> codec) {
    return addStages(
        name, /* isOuter= */ false, Stage.<BiFunction<L, @Nullable R, O>>eraseType(joiner), codec);
  }

  /**
   * Like {@link #innerJoin}, but also joins each left record without a pair with null, once the
   * watermark has passed its interval.
   */
  public <O> KeyedStream<K, O> leftJoin(
      String name, BiFunction<L, @Nullable R, O> joiner, Codec<O> codec) {
    return addStages(name, /* isOuter= */ true, joiner, codec);
  }

  private <O> KeyedStream<K, O> addStages(
      String name, boolean isOuter, BiFunction<L, @Nullable R, O> joiner, Codec<O> codec) {
    if (bounds == null) {
      throw new InvalidPipelineException(
          "interval join '" + name + "' has no bounds; call between(lowerBound, upperBound)");
    }
    long lowerMs = Durations.requireSignedMillis(name, "lowerBound", bounds.lower);
    long upperMs = Durations.requireSignedMillis(name, "upperBound", bounds.upper);
    if (lowerMs > upperMs) {
      throw new InvalidPipelineException(
          "the lowerBound of '%s' is %s, which exceeds its upperBound of %s"
              .formatted(name, bounds.lower, bounds.upper));
    }
    JoinInput.validateInputs(name, left, right);
    var function =
        new IntervalJoinFunction<K, L, R>(
            left.timing(),
            right.timing(),
            lowerMs,
            upperMs,
            isOuter,
            TimeBuffer.create(
                "left",
                Pair.createCodec("record", left.stream().getCodec(), "isMatched", Codecs.BOOLEAN)),
            TimeBuffer.create("right", right.stream().getCodec()));
    return JoinInput.addStages(name, left, right, function, joiner, codec);
  }
}
