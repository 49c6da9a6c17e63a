package dev.ebb.runtime.watermark;

import dev.ebb.api.Stage;
import dev.ebb.api.Windows;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import java.util.BitSet;
import java.util.function.LongUnaryOperator;

/**
 * How far the watermark behind a window stage trails the stage's own. Results enter the next window
 * by their start, and a session takes no record from before its watermark. Behind an interval join
 * it trails by the interval, so that a later stage may use the time of either record.
 */
public final class WindowLag {
  private WindowLag() {}

  /** Returns the indexes of the stages whose watermark may trail, and of all stages after them. */
  public static BitSet findTrailingStages(StageGraph graph) {
    var indexes = new BitSet();
    for (Edge edge : graph.getEdges()) {
      Stage stage = edge.target();
      if (indexes.get(edge.upstream().index())
          || (stage.findWindows() != null && findNextSessionGapMs(stage, graph) > 0)) {
        indexes.set(stage.index());
      }
    }
    return indexes;
  }

  /** Returns the function from the watermark of {@code stage} to the one that it passes on. */
  public static LongUnaryOperator createFunction(Stage stage, StageGraph graph) {
    long delayMs = stage.getOutputDelayMs();
    if (delayMs > 0) {
      return timeMs -> Math.max(0, timeMs - delayMs);
    }
    long nextGapMs = findNextSessionGapMs(stage, graph);
    if (nextGapMs == 0) {
      return LongUnaryOperator.identity();
    }
    return switch (stage.findWindows()) {
      case null -> LongUnaryOperator.identity();
      // The start of the first window that is still open.
      case Windows.Sliding(long sizeMs, long slideMs) ->
          timeMs -> Math.max(0, (Math.floorDiv(timeMs - sizeMs, slideMs) + 1) * slideMs);
      // A session that lies within the next one is no longer than that one's gap.
      case Windows.Sessions _ -> timeMs -> Math.max(0, timeMs - nextGapMs);
    };
  }

  /**
   * Returns the longest gap of the sessions that are the next windows after {@code stage}, or 0. A
   * join or a deduplication in event time counts as a session with a gap of 1 ms.
   */
  private static long findNextSessionGapMs(Stage stage, StageGraph graph) {
    long[] gapsByStage = new long[graph.getStages().size()];
    for (Edge edge : graph.getEdges().reversed()) {
      if (graph.carriesEventTime(edge)) {
        long gapMs =
            switch (edge.target().findWindows()) {
              case null ->
                  Math.max(
                      gapsByStage[edge.target().index()],
                      edge.target().rejectsByRecordTime() ? 1 : 0);
              case Windows.Sliding _ -> 0;
              case Windows.Sessions sessions -> sessions.gapMs();
            };
        int upstream = edge.upstream().index();
        gapsByStage[upstream] = Math.max(gapsByStage[upstream], gapMs);
      }
    }
    return gapsByStage[stage.index()];
  }
}
