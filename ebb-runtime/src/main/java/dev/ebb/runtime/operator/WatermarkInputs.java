package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.EventTimePaths;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.watermark.MergedWatermark.Limits;
import dev.ebb.runtime.watermark.WatermarkPaths;
import dev.ebb.runtime.watermark.WatermarkRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The edges whose watermarks one stage merges, and how long it waits for each. */
final class WatermarkInputs {
  /**
   * An edge that crosses tasks.
   *
   * @param hasSiblings whether its senders all read the same partitions, so that their watermarks
   *     differ only while some are behind
   * @param holdMs the wait for the other senders when the first resumes
   */
  record Link(int index, int edgeId, boolean hasSiblings, long holdMs) {}

  final List<Link> ownLinks;

  /** See {@link EventTimePaths#getFollowedEdges}. */
  final List<List<Link>> followedGroups;

  /** The own and the followed links. */
  final List<Link> allLinks;

  /** The wait when an input resumes that has already waited for its own partitions. */
  final long minHoldMs;

  final long maxLagMs;

  /** The same over the own and the followed links. */
  final long followedMaxLagMs;

  private final ChainContext chain;
  private final StageGraph graph;
  private final BitSet siblingStages;

  /** The incoming edges that the stage must not pass, even if they are idle. */
  private final BitSet delayedEdgeIds = new BitSet();

  /** The incoming edges that lack some of the stage's topics, and so follow those. */
  private final BitSet followingEdgeIds = new BitSet();

  WatermarkInputs(ChainContext chain, Stage stage) {
    this.chain = chain;
    graph = chain.topology.graph();
    siblingStages = WatermarkPaths.findStagesAfterHandoff(graph);
    EventTimePaths paths = graph.getEventTimePaths();
    List<List<Edge>> followedEdges = paths.getFollowedEdges(stage);
    var origins = new ArrayList<>(paths.getOrigins(stage));
    minHoldMs =
        origins.stream().mapToLong(each -> findLimits(List.of(each)).holdMs()).min().orElse(0);
    maxLagMs = findLimits(origins).maxLagMs();
    followedEdges.stream()
        .flatMap(List::stream)
        .forEach(edge -> origins.addAll(paths.getOrigins(edge.upstream())));
    followedMaxLagMs = findLimits(origins).maxLagMs();
    List<Edge> ownEdges = WatermarkPaths.listIncomingEdges(stage, graph);
    for (Edge edge : ownEdges) {
      delayedEdgeIds.set(edge.id(), isDelayed(edge));
      followingEdgeIds.set(
          edge.id(), !paths.getOrigins(edge.upstream()).equals(paths.getOrigins(stage)));
    }
    ownLinks = createLinks(ownEdges);
    followedGroups = followedEdges.stream().map(this::createLinks).toList();
    allLinks =
        Stream.concat(ownLinks.stream(), followedGroups.stream().flatMap(List::stream))
            .distinct()
            .toList();
  }

  /**
   * Returns the time that an incoming edge with {@code range} lets the stage's watermark reach, or
   * its followed one if {@code isFollowing}. That is the largest long if the edge is not delayed.
   */
  long findLimitMs(int edgeId, WatermarkRange range, boolean isFollowing) {
    if (!delayedEdgeIds.get(edgeId)) {
      return Long.MAX_VALUE;
    }
    return isFollowing || followingEdgeIds.get(edgeId) ? range.followedMs() : range.earliestMs();
  }

  /** Returns the longest hold that is shorter than that of {@code link}, or 0. */
  long findShorterHoldMs(Link link) {
    return ownLinks.stream()
        .mapToLong(Link::holdMs)
        .filter(holdMs -> holdMs < link.holdMs)
        .reduce(0, Math::max);
  }

  private boolean isDelayed(Edge edge) {
    return graph.carriesEventTime(edge) && graph.getEventTimePaths().isDelayed(edge.upstream());
  }

  private List<Link> createLinks(List<Edge> edges) {
    return edges.stream().filter(graph::crossesTasks).map(this::createLink).toList();
  }

  private Link createLink(Edge edge) {
    boolean hasSiblings = siblingStages.get(edge.upstream().index());
    return new Link(
        chain.topology.getLinkIndex(edge),
        edge.id(),
        hasSiblings,
        hasSiblings
            ? minHoldMs
            : findLimits(graph.getEventTimePaths().getOrigins(edge.upstream())).holdMs());
  }

  private Limits findLimits(Collection<Integer> origins) {
    return Limits.of(origins.stream().map(graph.getStages()::get).toList());
  }
}
