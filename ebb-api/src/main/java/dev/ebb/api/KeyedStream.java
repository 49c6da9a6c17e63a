package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.SortedMapState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A stream whose records each have a key. A stage's outputs keep the key of the input that caused
 * them, so consecutive stages run in one task, joined by method calls.
 */
public final class KeyedStream<K, T> extends Stream<T> {
  private static final int MAX_CALL_CAPACITY = 10_000;

  private final KeyType<K> keyType;

  KeyedStream(Pipeline pipeline, List<Stage.Input> inputs, KeyType<K> keyType) {
    super(pipeline, inputs);
    this.keyType = keyType;
  }

  /** Adds a stage that has state and timers for each key. */
  public <O> KeyedStream<K, O> process(
      String name, KeyedProcessFunction<K, T, O> function, Codec<O> codec) {
    InvalidPipelineException.requireArgument(name, "function", function);
    return new KeyedStream<>(
        pipeline,
        addStage(name, new Stage.KeyedProcess(Stage.eraseType(function)), codec),
        keyType);
  }

  /** Adds a stage that reads this stream as its left input, and {@code right} as the other. */
  public <R, O> KeyedStream<K, O> process(
      String name, KeyedStream<K, R> right, TwoInputFunction<K, T, R, O> function, Codec<O> codec) {
    InvalidPipelineException.requireArgument(name, "function", function);
    return markInputs(name, right).process(name, new TwoInputStages.Dispatcher<>(function), codec);
  }

  /** Returns the input of the stage {@code name}, which reads this stream and {@code right}. */
  KeyedStream<K, Either> markInputs(String name, KeyedStream<K, ?> right) {
    Codec<Either> eitherCodec = Either.createCodec(getCodec(), right.getCodec());
    var marked =
        new ArrayList<>(TwoInputStages.markInputs(name, this, /* isLeft= */ true, eitherCodec));
    marked.addAll(TwoInputStages.markInputs(name, right, /* isLeft= */ false, eitherCodec));
    return new KeyedStream<>(pipeline, List.copyOf(marked), keyType);
  }

  /**
   * Adds an inner join: one output for each pair of records with the same key that reach the stage
   * less than {@code within} apart. Time for which the cluster holds either input back does not
   * count: the stage keeps a record until both inputs have confirmed that they are complete up to
   * {@code within} after its arrival. A record that arrives before that confirmation also pairs.
   */
  public <R, O> KeyedStream<K, O> join(
      String name,
      KeyedStream<K, R> right,
      Duration within,
      BiFunction<T, R, O> joiner,
      Codec<O> codec) {
    InvalidPipelineException.requireArgument(name, "joiner", joiner);
    var lefts = new ListState.Descriptor<>(name + ".left", getCodec()).withTtl(within);
    var rights = new ListState.Descriptor<>(name + ".right", right.getCodec()).withTtl(within);
    var failedPairs =
        new SortedMapState.Descriptor<>(
            name + ".failed",
            Codecs.LONG,
            Pair.createCodec("left", getCodec(), "right", right.getCodec()));
    return process(
        name, right, new TwoInputStages.Join<>(lefts, rights, failedPairs, joiner), codec);
  }

  /**
   * Starts a join of the records that have the same key and whose event times are {@linkplain
   * IntervalJoin#between close}. Both streams must have passed {@link #trackEventTime}.
   */
  public <R> IntervalJoin<K, T, R> intervalJoin(
      KeyedStream<K, R> right,
      ToLongFunction<T> timeSelector,
      ToLongFunction<R> rightTimeSelector) {
    return new IntervalJoin<>(
        new JoinInput<>(this, timeSelector), new JoinInput<>(right, rightTimeSelector));
  }

  /**
   * Starts a join of each record with the one of its key's {@code versions} that was valid at its
   * event time. Both streams must have passed {@link #trackEventTime}.
   */
  public <R> TemporalJoin<K, T, R> temporalJoin(
      KeyedStream<K, R> versions,
      ToLongFunction<T> timeSelector,
      ToLongFunction<R> rightTimeSelector) {
    return new TemporalJoin<>(
        new JoinInput<>(this, timeSelector),
        new JoinInput<>(versions, rightTimeSelector),
        _ -> false);
  }

  /**
   * Starts a stage that drops a record if it has emitted one with the same key less than {@code
   * within} earlier. It goes by the task's time, or by send times after an outage.
   */
  public Deduplication<K, T> deduplicate(Duration within) {
    return new Deduplication<>(this, within);
  }

  /**
   * Divides each key's records into windows. All of them must have passed {@link #trackEventTime}.
   *
   * @param timeSelector returns a record's event time, in milliseconds since 1970
   */
  public WindowedStream<K, T> window(Windows windows, ToLongFunction<T> timeSelector) {
    return new WindowedStream<>(this, windows, new RecordTiming<>(timeSelector, null));
  }

  /**
   * Adds a stage that keeps the latest value of each key, for {@link #lookUp}.
   *
   * @param valueSelector returns null to remove the record's key
   */
  public <V> Table<Map<K, V>> toTable(
      String name, Function<T, @Nullable V> valueSelector, Codec<V> valueCodec) {
    InvalidPipelineException.requireArgument(name, "valueSelector", valueSelector);
    InvalidPipelineException.requireArgument(name, "valueCodec", valueCodec);

    Codec<TableUpdate> codec =
        TableUpdate.createCodec(Stage.eraseType(keyType.codec()), Stage.eraseType(valueCodec));
    KeyedProcessFunction<K, T, TableUpdate> function =
        Stage.eraseType(new TableFunction(Stage.eraseType(valueSelector), Stage.eraseType(codec)));
    return new Table<>(process(name, function, codec).inputs.getFirst(), null);
  }

  /**
   * Adds a stage that calls an outside service for each record, and emits the results of each key
   * in the order of their records. A call that fails or times out makes its record a dead letter.
   * Each record has one outcome, but its call may be repeated.
   *
   * @param timeout counts from the start of a call
   * @param capacity how many calls each task may have running. Further records cause backpressure.
   */
  public <O> KeyedStream<K, O> mapAsync(
      String name, AsyncFunction<T, O> function, Duration timeout, int capacity, Codec<O> codec) {
    InvalidPipelineException.requireArgument(name, "function", function);
    long timeoutMs = Durations.requireMillis(name, "timeout", timeout, 1);
    if (capacity < 1 || capacity > MAX_CALL_CAPACITY) {
      throw new InvalidPipelineException(
          "the capacity of '%s' must be from 1 to %d, but is %d"
              .formatted(name, MAX_CALL_CAPACITY, capacity));
    }
    var operation =
        new Stage.AsyncMap(Stage.eraseType(function), timeoutMs, capacity, Stage.eraseType(codec));
    return new KeyedStream<>(pipeline, addStage(name, operation, codec), keyType);
  }

  /** Returns the records of both streams, each under its own key. */
  public KeyedStream<K, T> union(KeyedStream<K, T> other) {
    return new KeyedStream<>(pipeline, concatenateInputs(other), keyType);
  }

  @Override
  public <O> KeyedStream<K, O> flatMap(
      String name, FlatMapFunction<T, O> function, Codec<O> codec) {
    return keepKey(super.flatMap(name, function, codec));
  }

  @Override
  public <O> KeyedStream<K, O> map(String name, Function<T, O> function, Codec<O> codec) {
    return keepKey(super.map(name, function, codec));
  }

  @Override
  public <V, O> KeyedStream<K, O> lookUp(
      String name, Table<V> table, LookupFunction<T, V, O> function, Codec<O> codec) {
    return keepKey(super.lookUp(name, table, function, codec));
  }

  @Override
  public KeyedStream<K, T> filter(String name, Predicate<T> predicate) {
    return keepKey(super.filter(name, predicate));
  }

  @Override
  public KeyedStream<K, T> startNewChain() {
    return keepKey(super.startNewChain());
  }

  @Override
  KeyType<K> getKeyType() {
    return keyType;
  }

  private <O> KeyedStream<K, O> keepKey(Stream<O> stream) {
    return new KeyedStream<>(pipeline, stream.inputs, keyType);
  }
}
