package dev.ebb.runtime.graph;

import dev.ebb.api.Stage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Where the event time of each stage comes from.
 *
 * <p>No reader skips a stage that {@linkplain Stage#delaysOutputs delays outputs}, since it would
 * pass those. So that an idle topic still holds no reader, each such stage <em>follows</em> the
 * other topics of its readers while it would skip all its own inputs.
 */
public final class EventTimePaths {
  private final StageGraph graph;
  private final List<Set<Integer>> originsByStage = new ArrayList<>();
  private final BitSet delayedStages = new BitSet();
  private final Map<Integer, List<List<Edge>>> followedEdgesByStage = new HashMap<>();

  EventTimePaths(StageGraph graph) {
    this.graph = graph;
    graph.getStages().forEach(_ -> originsByStage.add(new TreeSet<>()));
    var followers = new BitSet();
    for (Edge edge : graph.getEdges()) {
      int upstream = edge.upstream().index();
      int target = edge.target().index();
      if (edge.target().operation() instanceof Stage.EventTime) {
        originsByStage.get(target).add(target);
      } else if (!edge.isBroadcast()) {
        originsByStage.get(target).addAll(originsByStage.get(upstream));
        followers.set(target, edge.target().delaysOutputs());
        if (followers.get(target) || delayedStages.get(upstream)) {
          delayedStages.set(target);
        }
      }
    }
    followers.stream().forEach(index -> followedEdgesByStage.put(index, findFollowedEdges(index)));
  }

  /** Returns the indexes of the stages that track the event time of {@code stage}. */
  public Set<Integer> getOrigins(Stage stage) {
    return originsByStage.get(stage.index());
  }

  /** Returns whether {@code stage} or an earlier one delays outputs. */
  public boolean isDelayed(Stage stage) {
    return delayedStages.get(stage.index());
  }

  /** Returns, for each later stage with further topics, handoff edges with their watermarks. */
  public List<List<Edge>> getFollowedEdges(Stage stage) {
    return followedEdgesByStage.getOrDefault(stage.index(), List.of());
  }

  /** Returns the edges that any stage of the chain follows. */
  public List<Edge> listFollowedEdges(int chainIndex) {
    return graph.getChains().get(chainIndex).stages().stream()
        .flatMap(stage -> getFollowedEdges(stage).stream())
        .flatMap(List::stream)
        .toList();
  }

  private List<List<Edge>> findFollowedEdges(int followerIndex) {
    var groups = new LinkedHashSet<List<Edge>>();
    var reached = new BitSet();
    reached.set(followerIndex);
    for (Edge edge : graph.getEdges()) {
      if (reached.get(edge.upstream().index()) && graph.carriesEventTime(edge)) {
        reached.set(edge.target().index());
        groups.add(
            getOrigins(edge.target()).stream()
                .filter(origin -> !originsByStage.get(followerIndex).contains(origin))
                .map(this::findFirstHandoff)
                .toList());
      }
    }
    groups.remove(List.<Edge>of());
    return List.copyOf(groups);
  }

  /** A stage in event time has a key, so one such edge precedes it. */
  private Edge findFirstHandoff(int origin) {
    return graph.listHandoffEdges().stream()
        .filter(
            edge -> graph.carriesEventTime(edge) && getOrigins(edge.upstream()).contains(origin))
        .findFirst()
        .orElseThrow();
  }
}
