package dev.ebb.api;

import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The panes of one key's sliding windows. A <em>pane</em> is a span of time in which no window
 * starts or ends, so a record is merged into one aggregate, and a window merges those of its panes.
 *
 * <p>A pane has the timer of its first window, and each window sets that of the next while they
 * share a pane. A window whose timer has failed keeps its panes, for the replay of its dead letter.
 */
record SlidingPanes<A>(
    Windows.Sliding windows, MapState<Window, A> aggregates, KeyedContext<?, ?> context) {
  /**
   * The ends of the failed windows.
   *
   * @param closedEndMs the end of the last window whose timer has fired
   */
  record Failures(List<Long> endsMs, long closedEndMs) {}

  private static final ValueState.Descriptor<Failures> FAILURES =
      new ValueState.Descriptor<>(
          "failed-windows", Codecs.ofRecord(Failures.class), new Failures(List.of(), 0));

  static long getFirstEndMs(Windows.Sliding windows, long timeMs) {
    return floorToSlide(windows, timeMs - windows.sizeMs()) + windows.slideMs() + windows.sizeMs();
  }

  /** A slide has two panes unless it divides the size. */
  static Window getPane(Windows.Sliding windows, long timeMs) {
    long lastStartMs = floorToSlide(windows, timeMs);
    long firstEndMs = getFirstEndMs(windows, timeMs);
    return new Window(
        Math.max(lastStartMs, firstEndMs - windows.slideMs()),
        Math.min(lastStartMs + windows.slideMs(), firstEndMs));
  }

  /** Returns the stored panes of {@code window}, in the order of time. */
  List<Window> listPanes(Window window) {
    var panes = new ArrayList<Window>();
    // A backlog may have opened far more panes than a window has.
    if (aggregates.size() <= 4 * windows.sizeMs() / windows.slideMs()) {
      for (Window key : aggregates.getKeys()) {
        if (containsPane(window, key) && !key.equals(window)) {
          panes.add(key);
        }
      }
      panes.sort(Comparator.comparingLong(Window::startMs));
      return panes;
    }
    for (long timeMs = window.startMs(); timeMs < window.endMs(); ) {
      Window pane = getPane(windows, timeMs);
      if (isStored(pane)) {
        panes.add(pane);
      }
      timeMs = pane.endMs();
    }
    return panes;
  }

  /** Continues with the next window, and removes the {@code panes} that no window needs anymore. */
  void closeWindow(Window window, List<Window> panes, boolean hasFailed) {
    if (panes.isEmpty()) {
      return;
    }
    ValueState<Failures> state = context.getState(FAILURES);
    Failures previous = state.get();
    var failedEndsMs = new ArrayList<>(previous.endsMs);
    boolean isReplay = failedEndsMs.remove((Long) window.endMs());
    if (!isReplay && getLastEndMs(panes.getLast()) > window.endMs()) {
      context.setTimer(window.endMs() + windows.slideMs());
    }
    if (hasFailed) {
      failedEndsMs.add(window.endMs());
    }
    long closedEndMs = Math.max(previous.closedEndMs, window.endMs());
    for (Window pane : panes) {
      if (getLastEndMs(pane) <= closedEndMs && !isInAnyWindow(pane, failedEndsMs)) {
        aggregates.remove(pane);
      }
    }
    if (!failedEndsMs.isEmpty()) {
      state.set(new Failures(failedEndsMs, closedEndMs));
    } else if (isReplay) {
      state.clear();
    }
  }

  private boolean isStored(Window pane) {
    try {
      return aggregates.get(pane) != null;
    } catch (RuntimeException _) {
      return true; // Its codec rejects it, which fails the window when that reads it again.
    }
  }

  private boolean isInAnyWindow(Window pane, List<Long> endsMs) {
    return endsMs.stream()
        .anyMatch(endMs -> containsPane(new Window(endMs - windows.sizeMs(), endMs), pane));
  }

  private long getLastEndMs(Window pane) {
    return floorToSlide(windows, pane.startMs()) + windows.sizeMs();
  }

  private static boolean containsPane(Window window, Window pane) {
    return window.startMs() <= pane.startMs() && pane.endMs() <= window.endMs();
  }

  private static long floorToSlide(Windows.Sliding windows, long timeMs) {
    return Math.floorDiv(timeMs, windows.slideMs()) * windows.slideMs();
  }
}
