package dev.ebb.api;

import static dev.ebb.api.InvalidPipelineException.requireArgument;

import dev.ebb.api.codec.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Records of type {@code T} that later stages can read. Each stage has a unique name, which
 * identifies its state, and a codec for the records that it emits.
 */
public sealed class Stream<T> permits KeyedStream {
  final Pipeline pipeline;
  final List<Stage.Input> inputs;

  Stream(Pipeline pipeline, List<Stage.Input> inputs) {
    this.pipeline = pipeline;
    this.inputs = inputs;
  }

  /** Adds a stateless stage that emits any number of records for each one. */
  public <O> Stream<O> flatMap(String name, FlatMapFunction<T, O> function, Codec<O> codec) {
    requireArgument(name, "function", function);
    return new Stream<>(
        pipeline, addStage(name, new Stage.FlatMap(Stage.eraseType(function)), codec));
  }

  /** Adds a stateless stage that transforms each record. */
  public <O> Stream<O> map(String name, Function<T, O> function, Codec<O> codec) {
    requireArgument(name, "function", function);
    SingleOutputFunction<T, O> mapper = (record, context) -> context.emit(function.apply(record));
    return flatMap(name, mapper, codec);
  }

  /** Adds a stateless stage that keeps the records for which {@code predicate} holds. */
  public Stream<T> filter(String name, Predicate<T> predicate) {
    requireArgument(name, "predicate", predicate);
    ForwardingFunction<T, T> filter =
        (record, context) -> {
          if (predicate.test(record)) {
            context.emit(record);
          }
        };
    return flatMap(name, filter, getCodec());
  }

  /**
   * Adds a stage that merges records of the same group within each task, so that fewer cross the
   * network. How many it merges varies, so {@code merger} must be associative, and a keyed stage
   * must complete the aggregation. Groups are compared with {@code equals}.
   *
   * @param maxDelay how long a record may wait for others
   */
  public <G> Stream<T> combine(
      String name, Function<T, G> groupSelector, BinaryOperator<T> merger, Duration maxDelay) {
    if (maxDelay.isNegative()) {
      throw new InvalidPipelineException(
          "the maxDelay of '" + name + "' must not be negative, but is " + maxDelay);
    }
    var combine =
        new Stage.Combine(Stage.eraseType(groupSelector), Stage.eraseType(merger), maxDelay);
    return new Stream<>(pipeline, addStage(name, combine, getCodec()));
  }

  /** Tracks event time with {@link EventTimeSettings#of}. */
  public Stream<T> trackEventTime(
      String name, ToLongFunction<T> timeSelector, Duration maxDisorder, Duration idleTimeout) {
    return trackEventTime(name, timeSelector, EventTimeSettings.of(maxDisorder, idleTimeout));
  }

  /** Tracks event time with {@link EventTimeSettings#withMaxSkew}. */
  public Stream<T> trackEventTime(
      String name,
      ToLongFunction<T> timeSelector,
      Duration maxDisorder,
      Duration idleTimeout,
      Duration maxSkew) {
    return trackEventTime(
        name, timeSelector, EventTimeSettings.of(maxDisorder, idleTimeout).withMaxSkew(maxSkew));
  }

  /**
   * Adds a stage that derives each partition's watermark, for the windows after it: the event time
   * that its producers have reached, at most the task's time, less the maximum disorder.
   *
   * @param timeSelector returns a record's event time, in milliseconds since 1970
   */
  public Stream<T> trackEventTime(
      String name, ToLongFunction<T> timeSelector, EventTimeSettings settings) {
    requireArgument(name, "timeSelector", timeSelector);
    if (settings.maxDisorder().isNegative()
        || settings.idleTimeout().toMillis() < 1
        || settings.maxSkew().isNegative()
        || settings.maxDelay().compareTo(settings.maxSkew()) < 0) {
      throw new InvalidPipelineException(
          "stage '%s' needs a maxDisorder from 0, an idleTimeout from 1 ms and a maxSkew from 0 up to maxDelay, but has %s"
              .formatted(name, settings));
    }
    var eventTime = new Stage.EventTime(Stage.eraseType(timeSelector), settings);
    return new Stream<>(pipeline, addStage(name, eventTime, getCodec()));
  }

  /** Adds a stateless stage that reads its task's copy of {@code table}. */
  public <V, O> Stream<O> lookUp(
      String name, Table<V> table, LookupFunction<T, V, O> function, Codec<O> codec) {
    requireArgument(name, "table", table);
    requireArgument(name, "function", function);
    var lookup = new Stage.Lookup(Stage.eraseType(function), table.updates, table.views);
    return new Stream<>(pipeline, addStage(name, lookup, codec));
  }

  /** Sends each record to the task that owns its key. */
  public <K> KeyedStream<K, T> keyBy(Function<T, K> keySelector, KeyType<K> keyType) {
    String description =
        "keyBy after " + pipeline.getStages().get(inputs.getFirst().upstreamIndex()).name();
    requireArgument(description, "keySelector", keySelector);
    requireArgument(description, "keyType", keyType);
    return new KeyedStream<>(
        pipeline,
        mapInputs(
            input ->
                new Stage.Input(
                    input.upstreamIndex(),
                    input.tag(),
                    input.codec(),
                    Stage.eraseType(keySelector),
                    input.startsNewChain())),
        keyType);
  }

  /** Returns the records of both streams. Each keeps its order, and they interleave freely. */
  public Stream<T> union(Stream<T> other) {
    return new Stream<>(pipeline, concatenateInputs(other));
  }

  /** Returns what the stage that produced this stream emits under {@code tag}. */
  public <S> Stream<S> getSideOutput(OutputTag<S> tag) {
    if (inputs.size() != 1) {
      throw new InvalidPipelineException(
          "side output '" + tag.name() + "' must be taken from one stage, not from a union");
    }
    Stage upstream = pipeline.getStages().get(inputs.getFirst().upstreamIndex());
    if (upstream.operation() instanceof Stage.FlatMap(Object function)
        && function instanceof JoinInput.Joiner) {
      upstream = pipeline.getStages().get(upstream.inputs().getFirst().upstreamIndex());
    }
    return new Stream<>(pipeline, List.of(Stage.Input.of(upstream, tag, tag.codec())));
  }

  /** Lets the next stage run on another worker, at the cost of a logged handoff per record. */
  public Stream<T> startNewChain() {
    return new Stream<>(
        pipeline,
        mapInputs(
            input ->
                new Stage.Input(
                    input.upstreamIndex(), input.tag(), input.codec(), input.keySelector(), true)));
  }

  /** Writes each record to {@code topic}, in the partition of the task that holds the record. */
  public void sinkTo(String topic, Function<T, Message> formatter) {
    requireArgument(topic, "formatter", formatter);
    pipeline.addStage(topic, new Stage.Sink(Stage.eraseType(formatter)), inputs, getKeyType());
  }

  @Nullable KeyType<?> getKeyType() {
    return null;
  }

  /** Adds a stage that reads this stream, and returns the inputs of that stage's readers. */
  List<Stage.Input> addStage(String name, Stage.Operation operation, Codec<?> codec) {
    requireArgument(name, "codec", codec);
    return List.of(
        Stage.Input.of(pipeline.addStage(name, operation, inputs, getKeyType()), null, codec));
  }

  List<Stage.Input> concatenateInputs(Stream<T> other) {
    var concatenated = new ArrayList<>(inputs);
    concatenated.addAll(other.inputs);
    return List.copyOf(concatenated);
  }

  private List<Stage.Input> mapInputs(UnaryOperator<Stage.Input> function) {
    return inputs.stream().map(function).toList();
  }

  Codec<T> getCodec() {
    return Stage.eraseType(inputs.getFirst().codec());
  }
}
