package dev.ebb.deploy;

import dev.ebb.cluster.metadata.Layout.StageDescriptor;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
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
record HandoffReachability(
    Map<String, Set<Side>> sidesByStage,
    Map<String, Set<Side>> sidesByTopic,
    BufferReachability bufferReachability,
    @Nullable StageGraph graph) {
  /** For a version of which only the layout is known. */
  static final HandoffReachability UNKNOWN =
      new HandoffReachability(Map.of(), Map.of(), BufferReachability.UNKNOWN, null);

  /** A stage after a union may be on both. */
  enum Side {
    BEFORE,
    AFTER
  }

  static HandoffReachability of(StageGraph graph) {
    var sides =
        new HandoffReachability(
            new HashMap<>(), new HashMap<>(), BufferReachability.of(graph), graph);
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
  boolean changesSide(StageDescriptor before, HandoffReachability next, StageDescriptor after) {
    Set<Side> earlier = findReachability(before);
    Set<Side> later = next.findReachability(after);
    return (earlier != null && later != null)
        ? Collections.disjoint(earlier, later)
        : (before.key() == null) != (after.key() == null);
  }

  /** Returns whether all records of {@code stage} are known to have passed a handoff. */
  boolean followsHandoff(StageDescriptor stage) {
    return Set.of(Side.AFTER).equals(findReachability(stage));
  }

  private @Nullable Set<Side> findReachability(StageDescriptor stage) {
    return stage.key() != null
        ? Set.of(Side.AFTER)
        : (stage.kind().isTopic() ? sidesByTopic : sidesByStage).get(stage.name());
  }
}
