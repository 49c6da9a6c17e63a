package dev.ebb.runtime.watermark;

import dev.ebb.api.Stage;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds where the watermarks of a pipeline's stages come from. */
public final class WatermarkPaths {
  private WatermarkPaths() {}

  /** Returns whether a join reads the confirmations of {@code stage}, which tracks event time. */
  public static boolean leadsToJoin(Stage stage, StageGraph graph) {
    List<Set<Integer>> originsByStage = listOrigins(graph);
    return graph.getStages().stream()
        .anyMatch(
            each -> each.isJoin() && originsByStage.get(each.index()).contains(stage.index()));
  }

  /** Returns the edges whose watermarks {@code stage} merges. */
  public static List<Edge> listIncomingEdges(Stage stage, StageGraph graph) {
    return graph.getEdges().stream()
        .filter(edge -> edge.target().index() == stage.index() && !edge.isBroadcast())
        .toList();
  }

  /** Returns, for each stage, the indexes of the stages that its event time derives from. */
  public static List<Set<Integer>> listOrigins(StageGraph graph) {
    var originsByStage = new ArrayList<Set<Integer>>();
    for (Stage stage : graph.getStages()) {
      var origins = new HashSet<Integer>();
      if (stage.operation() instanceof Stage.EventTime) {
        origins.add(stage.index());
      } else {
        listIncomingEdges(stage, graph)
            .forEach(edge -> origins.addAll(originsByStage.get(edge.upstream().index())));
      }
      originsByStage.add(origins);
    }
    return originsByStage;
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
