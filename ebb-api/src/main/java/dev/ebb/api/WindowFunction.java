package dev.ebb.api;

import dev.ebb.api.state.MapState;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an aggregate and a timer for each open window. A record counts in all of its windows or, if
 * one of them may have closed, in none. So the results are exact for the records that are not late.
 */
record WindowFunction<K, T, A>(
    Windows windows,
    ToLongFunction<T> timeSelector,
    Function<T, A> mapper,
    BinaryOperator<A> merger,
    MapState.Descriptor<Window, A> aggregates,
    @Nullable OutputTag<T> lateTag)
    implements KeyedProcessFunction<K, T, WindowResult<K, A>>, Stage.WindowProvider {
  /** The end of the year 9999. A larger time is in another unit than milliseconds. */
  private static final long MAX_TIME_MS = 253_402_300_799_999L;

  @Override
  public boolean usesEventTime() {
    return true;
  }

  @Override
  public void process(T record, KeyedContext<K, WindowResult<K, A>> context) {
    long timeMs = timeSelector.applyAsLong(record);
    if (timeMs < 0 || timeMs > MAX_TIME_MS) {
      throw new IllegalArgumentException(
          "event time " + timeMs + " is not in milliseconds from 1970 to 9999");
    }
    switch (windows) {
      case Windows.Sliding sliding -> addToSlidingWindows(record, timeMs, sliding, context);
      case Windows.Sessions(long gapMs) -> addToSession(record, timeMs, gapMs, context);
    }
  }

  @Override
  public void onTimer(long endMs, KeyedContext<K, WindowResult<K, A>> context) {
    MapState<Window, A> state = context.getState(aggregates);
    Window window =
        windows instanceof Windows.Sliding sliding
            ? new Window(endMs - sliding.sizeMs(), endMs)
            : state.getKeys().stream()
                .filter(open -> open.endMs() == endMs)
                .findAny()
                .orElseThrow();
    context.emit(
        new WindowResult<>(context.getKey(), window, Objects.requireNonNull(state.get(window))));
    state.remove(window);
  }

  private void addToSlidingWindows(
      T record, long timeMs, Windows.Sliding sliding, KeyedContext<K, ?> context) {
    long sizeMs = sliding.sizeMs();
    long slideMs = sliding.slideMs();
    long firstStartMs = (Math.floorDiv(timeMs - sizeMs, slideMs) + 1) * slideMs;
    if (firstStartMs + sizeMs <= context.getWatermarkMs()) {
      rejectLateRecord(record, timeMs, context);
      return;
    }
    MapState<Window, A> state = context.getState(aggregates);
    A added = mapper.apply(record);
    for (long startMs = firstStartMs; startMs <= timeMs; startMs += slideMs) {
      var window = new Window(startMs, startMs + sizeMs);
      A previous = state.get(window);
      state.put(window, previous == null ? added : merger.apply(previous, added));
      if (previous == null) {
        context.setTimer(window.endMs());
      }
    }
  }

  private void addToSession(T record, long timeMs, long gapMs, KeyedContext<K, ?> context) {
    if (timeMs < context.getWatermarkMs()) {
      rejectLateRecord(record, timeMs, context);
      return;
    }
    MapState<Window, A> state = context.getState(aggregates);
    var merged = new Window(timeMs, timeMs + gapMs);
    A aggregate = mapper.apply(record);
    for (Window open : state.getKeys()) {
      if (open.startMs() < merged.endMs() && merged.startMs() < open.endMs()) {
        aggregate = merger.apply(Objects.requireNonNull(state.get(open)), aggregate);
        merged =
            new Window(
                Math.min(open.startMs(), merged.startMs()), Math.max(open.endMs(), merged.endMs()));
        state.remove(open);
        context.deleteTimer(open.endMs());
      }
    }
    state.put(merged, aggregate);
    context.setTimer(merged.endMs());
  }

  private void rejectLateRecord(T record, long timeMs, KeyedContext<K, ?> context) {
    if (lateTag == null) {
      throw new LateRecordException(timeMs, context.getWatermarkMs());
    }
    context.incrementCounter(LateRecordException.COUNTER_NAME, 1);
    context.emit(lateTag, record);
  }
}
