package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A keyed stream that is divided into windows, before {@link #aggregate} adds its stage. */
public final class WindowedStream<K, T> {
  /** Each window merges that many panes, and a single record gives that many results. */
  private static final int MAX_WINDOWS_PER_RECORD = 1000;

  private final KeyedStream<K, T> stream;
  private final Windows windows;
  private final ToLongFunction<T> timeSelector;
  private final @Nullable OutputTag<T> lateTag;

  WindowedStream(
      KeyedStream<K, T> stream,
      Windows windows,
      ToLongFunction<T> timeSelector,
      @Nullable OutputTag<T> lateTag) {
    this.stream = stream;
    this.windows = windows;
    this.timeSelector = timeSelector;
    this.lateTag = lateTag;
  }

  /** Sends late records to a side output of the stage. They otherwise become dead letters. */
  public WindowedStream<K, T> sendLateTo(OutputTag<T> tag) {
    return new WindowedStream<>(stream, windows, timeSelector, tag);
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
    InvalidPipelineException.requireArgument(name, "timeSelector", timeSelector);
    InvalidPipelineException.requireArgument(name, "mapper", mapper);
    InvalidPipelineException.requireArgument(name, "merger", merger);
    InvalidPipelineException.requireArgument(name, "codec", codec);
    validateWindows(name);
    var aggregates = new MapState.Descriptor<>("windows", Codecs.ofRecord(Window.class), codec);
    return stream.process(
        name,
        new WindowFunction<>(windows, timeSelector, mapper, merger, aggregates, lateTag),
        WindowResult.createCodec(stream.getKeyType().codec(), codec));
  }

  private void validateWindows(String name) {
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
