package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;

/**
 * Selects the edges whose records are encoded within the call that emits them. A record that its
 * codec refuses cannot be a replayable dead letter, but the input of the call that created it can.
 */
final class EmitCheck {
  private EmitCheck() {}

  static boolean isRequired(StageGraph graph, Edge edge) {
    return !edge.upstream().forwardsInput() && reachesEncoder(graph, edge);
  }

  private static boolean reachesEncoder(StageGraph graph, Edge edge) {
    Stage target = edge.target();
    return graph.crossesTasks(edge)
        || target.operation() instanceof Stage.Combine
        || target.storesInputs()
        || (target.forwardsInput()
            && graph.getEdges().stream()
                .anyMatch(
                    next ->
                        next.upstream().index() == target.index() && reachesEncoder(graph, next)));
  }
}
