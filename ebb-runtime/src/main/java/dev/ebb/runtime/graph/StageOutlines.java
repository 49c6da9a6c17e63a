package dev.ebb.runtime.graph;

import dev.ebb.api.Stage;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.StageOutline;
import java.util.List;
import java.util.TreeMap;

/** Derives the {@link StageOutline}s of a graph. */
final class StageOutlines {
  private StageOutlines() {}

  /**
   * Returns {@code layout}, which describes {@code graph} and its tables' copies, with its
   * outlines.
   */
  static Layout addOutlines(StageGraph graph, Layout previous, Layout layout) {
    var outlines = new TreeMap<Integer, StageOutline>();
    for (Stage stage : graph.getStages()) {
      List<StageOutline.Input> inputs =
          graph.getEdges().stream()
              .filter(edge -> edge.target().index() == stage.index() && !edge.isBroadcast())
              .map(edge -> describeInput(graph, edge, layout))
              .toList();
      int index = StageGraph.findStage(stage, layout).orElseThrow();
      boolean isBuffering =
          stage.operation() instanceof Stage.Combine
              || stage.operation() instanceof Stage.AsyncMap
              || stage.usesEventTime()
              || (stage.operation() instanceof Stage.Lookup lookup
                  && (wasBuffering(previous, index)
                      || StageHistories.hasLoadedCopy(
                          layout,
                          graph,
                          graph.getStages().get(lookup.updates().upstreamIndex()),
                          graph.getChainIndex(stage))));
      outlines.put(
          index, new StageOutline(inputs, isBuffering, List.of(), /* declaresAllStates= */ true));
    }
    return layout.withOutlines(outlines);
  }

  /** A lookup that now reads another table may still hold the records that awaited the last. */
  private static boolean wasBuffering(Layout previous, int stageIndex) {
    StageOutline outline = previous.outlines().get(stageIndex);
    return outline != null && outline.isBuffering();
  }

  private static StageOutline.Input describeInput(StageGraph graph, Edge edge, Layout layout) {
    return new StageOutline.Input(
        StageGraph.findStage(edge.upstream(), layout).orElseThrow(),
        graph.crossesTasks(edge) ? graph.findLink(edge, layout).orElseThrow() : null);
  }
}
