package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import java.time.Duration;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** A keyed stream that is divided into windows, before {@link #aggregate} adds its stage. */
public final class WindowedStream<K, T> {
  /** Each window merges that many panes, and a single record gives that many results. */
  private static final int MAX_WINDOWS_PER_RECORD = 1000;

  final KeyedStream<K, T> stream;
  final Windows windows;
  final RecordTiming<T> timing;

  WindowedStream(KeyedStream<K, T> stream, Windows windows, RecordTiming<T> timing) {
    this.stream = stream;
    this.windows = windows;
    this.timing = timing;
  }

  /** Sends late records to a side output of the stage. They otherwise become dead letters. */
  public WindowedStream<K, T> sendLateTo(OutputTag<T> tag) {
    return new WindowedStream<>(stream, windows, timing.withLateTag(tag));
  }

  /**
   * Accepts records for {@code lateness} longer than the watermark would. Each that arrives after
   * its window's end emits an update at once.
   */
  public UpdatingWindowedStream<K, T> allowLateness(Duration lateness) {
    return new UpdatingWindowedStream<>(this).allowLateness(lateness);
  }

  /**
   * Also emits the open windows that have changed, at most {@code interval} of processing time
   * after a record, and for each key no more often.
   */
  public UpdatingWindowedStream<K, T> emitEvery(Duration interval) {
    return new UpdatingWindowedStream<>(this).emitEvery(interval);
  }

  /**
   * Adds a stage that emits one result for each key and window with records, when the watermark
   * reaches the window's end.
   *
   * @param mapper returns the aggregate of one record
   * @param merger merges two aggregates without modifying them; associative and commutative
   */
  public <A> KeyedStream<K, WindowResult<K, A>> aggregate(
      String name, Function<T, A> mapper, BinaryOperator<A> merger, Codec<A> codec) {
    validateArguments(name, mapper, merger, codec);
    var aggregates = new MapState.Descriptor<>("windows", Codecs.ofRecord(Window.class), codec);
    return stream.process(
        name,
        new WindowFunction<>(windows, timing, mapper, merger, aggregates),
        WindowResult.createCodec(stream.getKeyType().codec(), codec));
  }

  <A> void validateArguments(
      String name, Function<T, A> mapper, BinaryOperator<A> merger, Codec<A> codec) {
    InvalidPipelineException.requireArgument(name, "timeSelector", timing.timeSelector());
    InvalidPipelineException.requireArgument(name, "mapper", mapper);
    InvalidPipelineException.requireArgument(name, "merger", merger);
    InvalidPipelineException.requireArgument(name, "codec", codec);
    boolean isValid =
        switch (windows) {
          case Windows.Sliding(long sizeMs, long slideMs) ->
              slideMs > 0 && sizeMs >= slideMs && sizeMs / slideMs <= MAX_WINDOWS_PER_RECORD;
          case Windows.Sessions(long gapMs) -> gapMs > 0;
        };
    if (!isValid) {
      throw new InvalidPipelineException(
          ("stage '%s' has the windows %s; each duration must be at least 1 ms, and the size from"
                  + " 1 to %d times the slide")
              .formatted(name, windows, MAX_WINDOWS_PER_RECORD));
    }
  }
}
