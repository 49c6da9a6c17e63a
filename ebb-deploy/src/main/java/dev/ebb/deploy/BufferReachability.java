package dev.ebb.deploy;

import dev.ebb.api.Stage;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Layout.Kind;
import dev.ebb.cluster.metadata.Layout.StageDescriptor;
import dev.ebb.runtime.graph.StageGraph;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Tells which stages lie before and after each <em>buffering</em> stage. A combine and a stage that
 * uses event time take records in one version, and emit them into the stages of a later one.
 *
 * @param ancestorsByStage the stages on any path to each stage
 */
record BufferReachability(List<StageId> buffers, Map<StageId, Set<StageId>> ancestorsByStage) {
  static final BufferReachability UNKNOWN = new BufferReachability(List.of(), Map.of());

  record StageId(String name, Kind kind) {
    static StageId of(Stage stage) {
      return new StageId(stage.name(), StageGraph.getKind(stage));
    }
  }

  static BufferReachability of(StageGraph graph) {
    var sides = new BufferReachability(new ArrayList<>(), new HashMap<>());
    for (Stage stage : graph.getStages()) {
      if (stage.operation() instanceof Stage.Combine || stage.usesEventTime()) {
        sides.buffers.add(StageId.of(stage));
      }
      var ancestors = new HashSet<StageId>();
      for (Stage.Input input : stage.inputs()) {
        StageId upstream = StageId.of(graph.getStages().get(input.upstreamIndex()));
        ancestors.add(upstream);
        ancestors.addAll(sides.getAncestors(upstream));
      }
      sides.ancestorsByStage.put(StageId.of(stage), ancestors);
    }
    return sides;
  }

  /**
   * Describes a buffering stage that precedes {@code stage} in one version and follows it in the
   * other.
   *
   * @param layout this version's, which contains {@code stage}
   */
  Optional<String> findCrossedBuffer(
      Layout layout, StageDescriptor stage, BufferReachability next) {
    var id = new StageId(stage.name(), stage.kind());
    List<String> order = layout.chains().get(stage.chain()).stageNames();
    return next.buffers.stream()
        .filter(
            buffer ->
                ancestorsByStage.isEmpty()
                    ? next.reversesOrder(id, buffer, order) || next.reversesOrder(buffer, id, order)
                    : buffers.contains(buffer)
                        && (movesBehind(id, buffer, next) || next.movesBehind(id, buffer, this)))
        .map(BufferReachability::describeBuffer)
        .findFirst();
  }

  static String describeBuffer(StageId buffer) {
    return "stage '" + buffer.name + "', which buffers records";
  }

  /** A layout shows no edges, but lists each stage of a chain after its inputs. */
  private boolean reversesOrder(StageId first, StageId second, List<String> earlierOrder) {
    return earlierOrder.contains(first.name)
        && earlierOrder.lastIndexOf(first.name) < earlierOrder.indexOf(second.name)
        && getAncestors(first).contains(second);
  }

  private boolean movesBehind(StageId stage, StageId buffer, BufferReachability other) {
    return getAncestors(buffer).contains(stage) && other.getAncestors(stage).contains(buffer);
  }

  private Set<StageId> getAncestors(StageId stage) {
    return ancestorsByStage.getOrDefault(stage, Set.of());
  }
}
