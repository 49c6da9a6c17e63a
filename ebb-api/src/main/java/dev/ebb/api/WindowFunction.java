package dev.ebb.api;

import dev.ebb.api.state.MapState;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an aggregate for each open session or {@linkplain SlidingPanes pane}. A record counts in
 * all of its windows or, if one of them may have closed, in none. So the results are exact for the
 * records that are not late.
 */
record WindowFunction<K, T, A>(
    Windows windows,
    RecordTiming<T> timing,
    Function<T, A> mapper,
    BinaryOperator<A> merger,
    MapState.Descriptor<Window, A> aggregates)
    implements EventTimeFunction<K, T, WindowResult<K, A>>, Stage.WindowProvider {
  private static final long NO_TIMER = Long.MIN_VALUE;

  @Override
  public String describeTiming() {
    return "windows " + windows;
  }

  @Override
  public List<OutputTag<?>> listLateTags() {
    return timing.streamLateTags().toList();
  }

  @Override
  public void process(T record, KeyedContext<K, WindowResult<K, A>> context) {
    long timeMs = timing.selectTimeMs(record);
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
    // A sliding window has an aggregate of its own only from an earlier release.
    A total = state.get(window);
    if (total != null) {
      state.remove(window);
    }
    SlidingPanes<A> sliding = findPanes(context);
    if (sliding != null) {
      List<Window> panes = sliding.listPanes(window);
      for (Window pane : panes) {
        A part = Objects.requireNonNull(state.get(pane));
        total = total == null ? part : merger.apply(total, part);
      }
      sliding.closeWindow(window, panes, /* hasFailed= */ false);
    }
    context.emit(new WindowResult<>(context.getKey(), window, Objects.requireNonNull(total)));
  }

  @Override
  public void skipWindow(long endMs, KeyedContext<?, ?> context) {
    SlidingPanes<A> sliding = findPanes(context);
    if (sliding != null) {
      var window = new Window(endMs - sliding.windows().sizeMs(), endMs);
      sliding.closeWindow(window, sliding.listPanes(window), /* hasFailed= */ true);
    }
  }

  /** Returns null if each window is its own pane. */
  private @Nullable SlidingPanes<A> findPanes(KeyedContext<?, ?> context) {
    return windows instanceof Windows.Sliding sliding && sliding.sizeMs() > sliding.slideMs()
        ? new SlidingPanes<>(sliding, context.getState(aggregates), context)
        : null;
  }

  private void addToSlidingWindows(
      T record, long timeMs, Windows.Sliding sliding, KeyedContext<K, ?> context) {
    long firstEndMs = SlidingPanes.getFirstEndMs(sliding, timeMs);
    if (firstEndMs <= context.getWatermarkMs()) {
      timing.rejectLateRecord(record, timeMs, context);
      return;
    }
    MapState<Window, A> state = context.getState(aggregates);
    A added = mapper.apply(record);
    addToAggregate(state, SlidingPanes.getPane(sliding, timeMs), added, firstEndMs, context);
  }

  private void addToAggregate(
      MapState<Window, A> state, Window key, A added, long timerMs, KeyedContext<K, ?> context) {
    A previous = state.get(key);
    state.put(key, previous == null ? added : merger.apply(previous, added));
    if (previous == null) {
      context.setTimer(timerMs);
    } else {
      WindowTimers.shareTimer(context, timerMs);
    }
  }

  private void addToSession(T record, long timeMs, long gapMs, KeyedContext<K, ?> context) {
    if (timeMs < context.getWatermarkMs()) {
      timing.rejectLateRecord(record, timeMs, context);
      return;
    }
    MapState<Window, A> state = context.getState(aggregates);
    var merged = new Window(timeMs, timeMs + gapMs);
    A aggregate = mapper.apply(record);
    long timerMs = NO_TIMER;
    for (Window open : state.getKeys()) {
      if (open.startMs() < merged.endMs() && merged.startMs() < open.endMs()) {
        aggregate = merger.apply(Objects.requireNonNull(state.get(open)), aggregate);
        merged =
            new Window(
                Math.min(open.startMs(), merged.startMs()), Math.max(open.endMs(), merged.endMs()));
        state.remove(open);
        WindowTimers.moveTimer(context, open.endMs(), merged.endMs());
        if (timerMs != NO_TIMER && timerMs != merged.endMs()) {
          WindowTimers.moveTimer(context, timerMs, merged.endMs());
        }
        timerMs = merged.endMs();
      }
    }
    state.put(merged, aggregate);
    context.setTimer(merged.endMs());
  }
}
