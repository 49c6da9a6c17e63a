package dev.ebb.worker.deploy;

import dev.ebb.cluster.metadata.Layout.StageDescriptor;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether each stage gets its records before or after a handoff. The first keyBy is a handoff
 * between the tasks of one chain, so a stage's chain number does not show that.
 */
record HandoffSides(
    Map<String, Set<Side>> sidesByStage,
    Map<String, Set<Side>> sidesByTopic,
    BufferSides bufferSides,
    @Nullable StageGraph graph) {
  /** For a version of which only the layout is known. */
  static final HandoffSides UNKNOWN =
      new HandoffSides(Map.of(), Map.of(), BufferSides.UNKNOWN, null);

  /** A stage after a union may be on both. */
  enum Side {
    BEFORE,
    AFTER
  }

  static HandoffSides of(StageGraph graph) {
    var sides = new HandoffSides(new HashMap<>(), new HashMap<>(), BufferSides.of(graph), graph);
    // The edges are in the order of their targets, so an upstream stage is complete.
    for (Edge edge : graph.getEdges()) {
      if (!edge.isBroadcast()) {
        Set<Side> inherited =
            edge.upstream().isTopic()
                ? Set.of(Side.BEFORE)
                : sides.sidesByStage.getOrDefault(edge.upstream().name(), Set.of());
        (edge.target().isTopic() ? sides.sidesByTopic : sides.sidesByStage)
            .computeIfAbsent(edge.target().name(), _ -> EnumSet.noneOf(Side.class))
            .addAll(graph.crossesTasks(edge) ? Set.of(Side.AFTER) : inherited);
      }
    }
    return sides;
  }

  /**
   * Returns whether a stage of a source chain, which is {@code before} here, is on the other side
   * as {@code after} in {@code next}. Where a side is unknown, a gained or lost key decides.
   */
  boolean changesSide(StageDescriptor before, HandoffSides next, StageDescriptor after) {
    Set<Side> earlier = findSides(before);
    Set<Side> later = next.findSides(after);
    return (earlier != null && later != null)
        ? Collections.disjoint(earlier, later)
        : (before.key() == null) != (after.key() == null);
  }

  /** Returns whether all records of {@code stage} are known to have passed a handoff. */
  boolean followsHandoff(StageDescriptor stage) {
    return Set.of(Side.AFTER).equals(findSides(stage));
  }

  private @Nullable Set<Side> findSides(StageDescriptor stage) {
    return stage.key() != null
        ? Set.of(Side.AFTER)
        : (stage.kind().isTopic() ? sidesByTopic : sidesByStage).get(stage.name());
  }
}
