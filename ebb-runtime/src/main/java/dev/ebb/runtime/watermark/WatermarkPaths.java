package dev.ebb.runtime.watermark;

import dev.ebb.api.Stage;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Finds where the watermarks of a pipeline's stages come from. */
public final class WatermarkPaths {
  private WatermarkPaths() {}

  /** Returns whether one of the {@code readers} follows {@code stage}, which tracks event time. */
  public static boolean leadsTo(Stage stage, StageGraph graph, Predicate<Stage> readers) {
    return graph.getStages().stream()
        .filter(readers)
        .anyMatch(each -> graph.getEventTimePaths().getOrigins(each).contains(stage.index()));
  }

  /** Returns the edges whose watermarks {@code stage} merges. */
  public static List<Edge> listIncomingEdges(Stage stage, StageGraph graph) {
    return graph.getEdges().stream()
        .filter(edge -> edge.target().index() == stage.index() && !edge.isBroadcast())
        .toList();
  }

  /** Returns the indexes of the stages whose every task gets the watermarks of all partitions. */
  public static BitSet findStagesAfterHandoff(StageGraph graph) {
    var indexes = new BitSet();
    for (Stage stage : graph.getStages()) {
      indexes.set(
          stage.index(), !stage.isTopic() && !(stage.operation() instanceof Stage.EventTime));
    }
    for (Edge edge : graph.getEdges()) {
      if (!graph.crossesTasks(edge) && !indexes.get(edge.upstream().index())) {
        indexes.clear(edge.target().index());
      }
    }
    return indexes;
  }
}
