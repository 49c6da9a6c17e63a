package dev.ebb.api;

import dev.ebb.api.WindowUpdate.Timing;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.compat.CodecRules;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.ValueState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * Keeps an aggregate for each window until {@code latenessMs} after its end. Unlike {@link
 * WindowFunction} it shares no panes, so that an update merges nothing.
 *
 * @param intervalMs 0 without early updates
 * @param aggregates by the window's end, which is unique since sessions do not overlap
 * @param replacedWindows by a session's end, what its next update replaces; empty for other windows
 */
record UpdatingWindowFunction<K, T, A>(
    Windows windows,
    RecordTiming<T> timing,
    long latenessMs,
    long intervalMs,
    Function<T, A> mapper,
    BinaryOperator<A> merger,
    SortedMapState.Descriptor<Long, Pair<Status, A>> aggregates,
    Optional<SortedMapState.Descriptor<Long, List<Window>>> replacedWindows)
    implements EventTimeFunction<K, T, WindowUpdate<K, A>>, Stage.WindowProvider {
  /** {@code isEmitted} is true if no record has followed the window's last update. */
  record Status(long startMs, boolean isEmitted) {}

  private static final ValueState.Descriptor<Long> NEXT_UPDATE_MS =
      new ValueState.Descriptor<>("next-update", Codecs.LONG, 0L);

  @Override
  public void process(T record, KeyedContext<K, WindowUpdate<K, A>> context) {
    long timeMs = timing.selectTimeMs(record);
    long lastAcceptedMs =
        windows instanceof Windows.Sliding sliding
            ? SlidingPanes.getFirstEndMs(sliding, timeMs) - 1
            : timeMs;
    if (lastAcceptedMs + latenessMs < context.getWatermarkMs()) {
      timing.rejectLateRecord(record, timeMs, context);
      return;
    }
    A added = mapper.apply(record);
    switch (windows) {
      case Windows.Sliding(long sizeMs, long slideMs) -> {
        for (long endMs = lastAcceptedMs + 1; endMs - sizeMs <= timeMs; endMs += slideMs) {
          Pair<Status, A> previous = context.getState(aggregates).get(endMs);
          A total = previous == null ? added : merger.apply(previous.second(), added);
          updateWindow(new Window(endMs - sizeMs, endMs), total, previous == null, context);
        }
      }
      case Windows.Sessions(long gapMs) ->
          addToSession(new Window(timeMs, timeMs + gapMs), added, context);
    }
  }

  /** One timer may be both the end of a window and the removal of an earlier one. */
  @Override
  public void onTimer(long timerMs, KeyedContext<K, WindowUpdate<K, A>> context) {
    SortedMapState<Long, Pair<Status, A>> state = context.getState(aggregates);
    Pair<Status, A> ended = state.get(timerMs);
    if (ended != null) {
      emitUpdate(
          new Window(ended.first().startMs, timerMs), ended.second(), Timing.ON_TIME, context);
      if (latenessMs > 0) {
        context.setTimer(timerMs + latenessMs);
      }
    }
    state.remove(timerMs - latenessMs);
  }

  @Override
  public void onProcessingTimeTimer(long timeMs, KeyedContext<K, WindowUpdate<K, A>> context) {
    context.getState(NEXT_UPDATE_MS).clear();
    SortedMapState<Long, Pair<Status, A>> state = context.getState(aggregates);
    for (var entry : state.getRange(context.getWatermarkMs() + 1, Long.MAX_VALUE)) {
      Status status = entry.getValue().first();
      A total = entry.getValue().second();
      if (!status.isEmitted) {
        state.put(entry.getKey(), new Pair<>(new Status(status.startMs, true), total));
        emitUpdate(new Window(status.startMs, entry.getKey()), total, Timing.EARLY, context);
      }
    }
  }

  @Override
  public void skipWindow(long endMs, KeyedContext<?, ?> context) {}

  @Override
  public boolean allowsLateness() {
    return latenessMs > 0;
  }

  @Override
  public String describeTiming() {
    return "updating windows " + windows + " with a lateness of " + latenessMs + " ms";
  }

  @Override
  public List<OutputTag<?>> listLateTags() {
    return timing.streamLateTags().toList();
  }

  private void addToSession(Window own, A added, KeyedContext<K, WindowUpdate<K, A>> context) {
    SortedMapState<Long, Pair<Status, A>> state = context.getState(aggregates);
    Window merged = own;
    A total = added;
    var replaced = new ArrayList<Window>();
    var obsoleteTimersMs = new ArrayList<Long>();
    for (Long endMs = state.getHigherKey(own.startMs());
        endMs != null;
        endMs = state.getHigherKey(endMs)) {
      Pair<Status, A> session = Objects.requireNonNull(state.get(endMs));
      if (session.first().startMs >= own.endMs()) {
        break;
      }
      total = merger.apply(session.second(), total);
      merged =
          new Window(
              Math.min(session.first().startMs, merged.startMs()), Math.max(endMs, merged.endMs()));
      state.remove(endMs);
      replaced.addAll(takeReplacedWindows(endMs, context));
      // An update at the end of a window does not change its status.
      if (session.first().isEmitted || endMs <= context.getWatermarkMs()) {
        replaced.add(new Window(session.first().startMs, endMs));
      }
      if (state.get(endMs - latenessMs) == null) {
        obsoleteTimersMs.add(endMs);
      }
    }
    for (long timerMs : obsoleteTimersMs) {
      WindowTimers.moveTimer(context, timerMs, getTimerMs(merged, context));
    }
    if (!replaced.isEmpty() && replacedWindows.isPresent() && CodecRules.hasReplacedWindows()) {
      context.getState(replacedWindows.get()).put(merged.endMs(), replaced);
    }
    updateWindow(merged, total, /* isNew= */ true, context);
  }

  private List<Window> takeReplacedWindows(long endMs, KeyedContext<?, ?> context) {
    if (replacedWindows.isEmpty() || !CodecRules.hasReplacedWindows()) {
      return List.of();
    }
    SortedMapState<Long, List<Window>> state = context.getState(replacedWindows.get());
    List<Window> replaced = state.get(endMs);
    if (replaced == null) {
      return List.of();
    }
    state.remove(endMs);
    return replaced;
  }

  private void updateWindow(
      Window window, A total, boolean isNew, KeyedContext<K, WindowUpdate<K, A>> context) {
    boolean hasEnded = window.endMs() <= context.getWatermarkMs();
    context
        .getState(aggregates)
        .put(window.endMs(), new Pair<>(new Status(window.startMs(), hasEnded), total));
    if (isNew) {
      context.setTimer(getTimerMs(window, context));
    } else if (!hasEnded) {
      WindowTimers.shareTimer(context, window.endMs());
    }
    if (hasEnded) {
      emitUpdate(window, total, Timing.LATE, context);
    } else if (intervalMs > 0) {
      ValueState<Long> nextUpdateMs = context.getState(NEXT_UPDATE_MS);
      if (nextUpdateMs.get() <= context.getTimeMs()) {
        nextUpdateMs.set(context.getTimeMs() + intervalMs);
        context.setProcessingTimeTimer(context.getTimeMs() + intervalMs);
      }
    }
  }

  /** A window that has ended needs only its removal. */
  private long getTimerMs(Window window, KeyedContext<?, ?> context) {
    return window.endMs() + (window.endMs() <= context.getWatermarkMs() ? latenessMs : 0);
  }

  private void emitUpdate(
      Window window, A total, Timing updateTiming, KeyedContext<K, WindowUpdate<K, A>> context) {
    List<Window> replaced =
        takeReplacedWindows(window.endMs(), context).stream()
            .filter(other -> !other.equals(window))
            .toList();
    context.emit(new WindowUpdate<>(context.getKey(), window, total, updateTiming, replaced));
  }
}
