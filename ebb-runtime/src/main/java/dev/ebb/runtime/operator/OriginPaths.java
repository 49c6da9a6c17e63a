package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import java.util.BitSet;

/**
 * The paths on which records keep their {@link RecordOrigin}: those that lead to an asynchronous
 * stage.
 */
final class OriginPaths {
  private final BitSet readingStages = new BitSet();
  private final BitSet emittingStages = new BitSet();

  OriginPaths(StageGraph graph) {
    for (Stage stage : graph.getStages().reversed()) {
      if (stage.operation() instanceof Stage.AsyncMap || emitsOrigins(stage)) {
        readingStages.set(stage.index());
        stage.inputs().forEach(input -> emittingStages.set(input.upstreamIndex()));
      }
    }
  }

  boolean carriesOrigins(Edge edge) {
    return !edge.isBroadcast() && readingStages.get(edge.target().index());
  }

  boolean emitsOrigins(Stage stage) {
    return emittingStages.get(stage.index());
  }
}
