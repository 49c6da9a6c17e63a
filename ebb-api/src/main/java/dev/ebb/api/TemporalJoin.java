package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.SortedMapState;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link KeyedStream#temporalJoin}, before {@link #innerJoin} or {@link
 * #leftJoin} adds its stages. A version is valid from its time until that of the key's next one,
 * and replaces an earlier arrival with the same time.
 */
public final class TemporalJoin<K, L, R> {
  private final JoinInput<K, L> left;
  private final JoinInput<K, R> right;
  private final Predicate<R> deletionTest;

  TemporalJoin(JoinInput<K, L> left, JoinInput<K, R> right, Predicate<R> deletionTest) {
    this.left = left;
    this.right = right;
    this.deletionTest = deletionTest;
  }

  /** Has each version for which {@code predicate} holds delete its key, from its time on. */
  public TemporalJoin<K, L, R> deleteWhen(Predicate<R> predicate) {
    return new TemporalJoin<>(left, right, predicate);
  }

  /**
   * Sends the records from before the watermark to a side output of the result. They otherwise
   * become dead letters. A late version is counted, and applies to the records not yet emitted.
   */
  public TemporalJoin<K, L, R> sendLateTo(OutputTag<L> tag) {
    return new TemporalJoin<>(left.withLateTag(tag), right, deletionTest);
  }

  /**
   * Adds a join that emits each record with its version once the watermark has passed the record's
   * time. It drops a record without a version, and counts it in {@code unmatched-records}.
   */
  public <O> KeyedStream<K, O> innerJoin(String name, BiFunction<L, R, O> joiner, Codec<O> codec) {
    return addStages(
        name, /* isOuter= */ false, Stage.<BiFunction<L, @Nullable R, O>>eraseType(joiner), codec);
  }

  /** Like {@link #innerJoin}, but joins a record without a version with null. */
  public <O> KeyedStream<K, O> leftJoin(
      String name, BiFunction<L, @Nullable R, O> joiner, Codec<O> codec) {
    return addStages(name, /* isOuter= */ true, joiner, codec);
  }

  private <O> KeyedStream<K, O> addStages(
      String name, boolean isOuter, BiFunction<L, @Nullable R, O> joiner, Codec<O> codec) {
    JoinInput.validateInputs(name, left, right);
    InvalidPipelineException.requireArgument(name, "deleteWhen predicate", deletionTest);
    var function =
        new TemporalJoinFunction<K, L, R>(
            left.timing(),
            right.timing(),
            deletionTest,
            isOuter,
            TimeBuffer.create("pending", left.stream().getCodec()),
            new SortedMapState.Descriptor<>(
                "versions", Codecs.LONG, Codecs.ofList(right.stream().getCodec())));
    return JoinInput.addStages(name, left, right, function, joiner, codec);
  }
}
