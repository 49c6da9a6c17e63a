package dev.ebb.runtime.watermark;

import dev.ebb.api.Stage;
import dev.ebb.api.Windows;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import java.math.BigInteger;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;

/**
 * How far the watermark behind a window stage trails the stage's own. Results enter the next window
 * by their start, which must not be late there. Behind an interval join it trails by the interval,
 * so that a later stage may use the time of either record.
 */
public final class WindowLag {
  private WindowLag() {}

  /** Returns the function from the watermark of {@code stage} to the one that it passes on. */
  public static LongUnaryOperator createFunction(Stage stage, StageGraph graph) {
    long delayMs = stage.getOutputDelayMs();
    if (delayMs > 0) {
      return timeMs -> Math.max(0, timeMs - delayMs);
    }
    Windows windows = stage.findWindows();
    if (windows == null) {
      return LongUnaryOperator.identity();
    }
    long spanMs = findMaxSpanMs(stage, graph, next -> findOverlapMs(windows, next));
    if (spanMs == 0) {
      return LongUnaryOperator.identity();
    }
    return switch (windows) {
      // The start of the first window that is still open.
      case Windows.Sliding(long sizeMs, long slideMs) ->
          timeMs -> Math.max(0, (Math.floorDiv(timeMs - sizeMs, slideMs) + 1) * slideMs);
      case Windows.Sessions _ -> timeMs -> Math.max(0, timeMs - spanMs);
    };
  }

  /**
   * Returns how long one of {@code windows} may stay open after the first of the {@code next}
   * windows that has its start has ended. Sliding windows that are longer than the next ones enter
   * those by their ends, which a lag would delay by their whole size.
   */
  private static long findOverlapMs(Windows windows, Windows.Sliding next) {
    return switch (windows) {
      case Windows.Sessions _ -> (next.sizeMs() - 1) / next.slideMs() * next.slideMs();
      case Windows.Sliding(long sizeMs, long slideMs) -> {
        long stepMs =
            BigInteger.valueOf(slideMs).gcd(BigInteger.valueOf(next.slideMs())).longValue();
        long minDistanceToEndMs = Math.floorMod(next.sizeMs() - 1, stepMs) + 1;
        yield sizeMs == slideMs || sizeMs <= next.sizeMs()
            ? Math.max(0, sizeMs - minDistanceToEndMs)
            : 0;
      }
    };
  }

  /**
   * Returns how far the next windows after {@code stage} can pass the start of one of its open
   * windows. A session that lies within the next one is no longer than that one's gap. A join or a
   * deduplication in event time counts as a session with a gap of 1 ms.
   */
  private static long findMaxSpanMs(
      Stage stage, StageGraph graph, ToLongFunction<Windows.Sliding> slidingSpan) {
    long[] spansByStage = new long[graph.getStages().size()];
    for (Edge edge : graph.getEdges().reversed()) {
      if (graph.carriesEventTime(edge)) {
        long spanMs =
            switch (edge.target().findWindows()) {
              case null ->
                  Math.max(
                      spansByStage[edge.target().index()],
                      edge.target().rejectsByRecordTime() ? 1 : 0);
              case Windows.Sliding sliding -> slidingSpan.applyAsLong(sliding);
              case Windows.Sessions sessions -> sessions.gapMs();
            };
        int upstream = edge.upstream().index();
        spansByStage[upstream] = Math.max(spansByStage[upstream], spanMs);
      }
    }
    return spansByStage[stage.index()];
  }
}
