package dev.ebb.deploy;

import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Layout.Kind;
import dev.ebb.cluster.metadata.Layout.Link;
import dev.ebb.cluster.metadata.Layout.StageDescriptor;
import dev.ebb.deploy.BufferReachability.StageId;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The paths from the input topics to each stage of one version, reduced to their
 * <em>boundaries</em>: the handoffs and buffering stages that another version has too. A record can
 * enter a boundary in one version and leave it in the other. So if a path to a stage is replaced by
 * one with other boundaries, a record in flight takes both paths or neither.
 */
final class RecordPaths {
  private sealed interface Node {}

  private record StageNode(StageId stage) implements Node {}

  /** The stages of a chain that are on one side of its own handoff. */
  private record ChainNode(int chain, boolean followsHandoff) implements Node {}

  private sealed interface Boundary extends Node {}

  private record LinkBoundary(int linkIndex) implements Boundary {}

  private record BufferBoundary(StageId stage) implements Boundary {}

  /** A part of a path from {@code topic}. It starts there or at a boundary, and contains none. */
  private record Segment(Node topic, Node start, Node end) {}

  private final Layout layout;
  private final Layout otherLayout;
  private final Map<Node, List<Node>> inputsByNode = new HashMap<>();
  private final Map<Node, Map<Segment, Long>> segmentCountsByNode = new HashMap<>();

  RecordPaths(
      Layout layout,
      HandoffReachability sides,
      Layout otherLayout,
      HandoffReachability otherReachability) {
    this.layout = layout;
    this.otherLayout = otherLayout;
    StageGraph graph = sides.graph();
    if (graph == null || otherReachability.graph() == null) {
      addLayoutEdges(graph == null ? otherReachability : sides, graph != null);
    } else {
      var buffers = new ArrayList<>(sides.bufferReachability().buffers());
      buffers.retainAll(otherReachability.bufferReachability().buffers());
      addGraphEdges(graph, buffers);
    }
  }

  /**
   * Describes a boundary that an input of {@code stage} has crossed in {@code next}. A stage that
   * only gains paths from a topic, or only loses some, has crossed none.
   */
  Optional<String> findCrossedBoundary(StageDescriptor stage, RecordPaths next) {
    Map<Segment, Long> before = countSegments(createNode(stage));
    Map<Segment, Long> after = next.countSegments(createNode(stage));
    List<Segment> addedSegments = subtractSegments(after, before);
    var starts = new ArrayList<Node>();
    for (Segment removed : subtractSegments(before, after)) {
      for (Segment added : addedSegments) {
        // One version passes a record along all the segments that share a start.
        if (removed.topic.equals(added.topic) && !removed.start.equals(added.start)) {
          starts.addAll(List.of(removed.start, added.start));
        }
      }
    }
    // A boundary that precedes the stage in only one version explains the refusal best.
    return starts.stream()
        .flatMap(start -> start instanceof Boundary boundary ? Stream.of(boundary) : Stream.empty())
        .min(Comparator.comparing(start -> hasStart(before, start) && hasStart(after, start)))
        .map(this::describeBoundary);
  }

  private String describeBoundary(Boundary boundary) {
    return switch (boundary) {
      case LinkBoundary(int index) -> "the handoff from " + layout.links().get(index).name();
      case BufferBoundary(StageId stage) -> BufferReachability.describeBuffer(stage);
    };
  }

  private static List<Segment> subtractSegments(
      Map<Segment, Long> counts, Map<Segment, Long> otherCounts) {
    return counts.entrySet().stream()
        .filter(entry -> entry.getValue() > otherCounts.getOrDefault(entry.getKey(), 0L))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean hasStart(Map<Segment, Long> counts, Node start) {
    return counts.keySet().stream().anyMatch(segment -> segment.start.equals(start));
  }

  /** Returns the segments of all paths to {@code node}, each with its number of parallel routes. */
  private Map<Segment, Long> countSegments(Node node) {
    Map<Segment, Long> cached = segmentCountsByNode.get(node);
    if (cached != null) {
      return cached;
    }
    var counts = new LinkedHashMap<Segment, Long>();
    if (node instanceof StageNode(StageId stage) && stage.kind() == Kind.INPUT_TOPIC) {
      counts.put(new Segment(node, node, node), 1L);
    }
    for (Node input : inputsByNode.getOrDefault(node, List.of())) {
      for (var entry : countSegments(input).entrySet()) {
        Segment segment = entry.getKey();
        if (!segment.end.equals(input)) {
          counts.put(segment, entry.getValue());
        } else if (input instanceof Boundary) {
          counts.put(segment, entry.getValue());
          counts.put(new Segment(segment.topic, input, node), 1L);
        } else {
          counts.merge(
              new Segment(segment.topic, segment.start, node), entry.getValue(), Long::sum);
        }
      }
    }
    segmentCountsByNode.put(node, counts);
    return counts;
  }

  private void addGraphEdges(StageGraph graph, List<StageId> buffers) {
    var outputsByBuffer = new HashMap<StageId, Node>();
    for (StageId buffer : buffers) {
      var boundary = new BufferBoundary(buffer);
      addEdge(new StageNode(buffer), boundary);
      outputsByBuffer.put(buffer, boundary);
    }
    for (Edge edge : graph.getEdges()) {
      StageId upstream = StageId.of(edge.upstream());
      Node source = outputsByBuffer.getOrDefault(upstream, new StageNode(upstream));
      var target = new StageNode(StageId.of(edge.target()));
      if (!graph.crossesTasks(edge)) {
        addEdge(source, target);
      } else if (!edge.isBroadcast()) {
        addLink(source, graph.findLink(edge, layout).orElseThrow(), target);
      }
    }
  }

  /** A layout has no edges within a chain. In a source chain, a key shows a stage's side. */
  private void addLayoutEdges(HandoffReachability knownReachability, boolean hasGraph) {
    List<StageDescriptor> stages =
        layout.stages().stream().filter(stage -> !stage.isRemoved()).toList();
    for (StageDescriptor stage : stages) {
      Node chain = createNode(stage.chain(), stage.key() != null);
      if (stage.kind() == Kind.INPUT_TOPIC) {
        addEdge(createNode(stage), chain);
      } else {
        addEdge(chain, createNode(stage));
      }
    }
    for (int index = 0; index < layout.links().size(); index++) {
      Link link = layout.links().get(index);
      if (!link.isRemoved()) {
        // A stage after a combine or a side output has no key, although it follows the handoff.
        boolean hasKey =
            hasKeyedSource(layout, index)
                || (hasKeyedSource(otherLayout, index)
                    && findSourceStage(layout, link)
                        .filter(
                            stage ->
                                knownReachability.followsHandoff(stage)
                                    || (!hasGraph && isRolledBack(stage)))
                        .isPresent());
        addLink(
            createNode(link.sourceChain(), hasKey),
            index,
            createNode(link.targetChain(), /* hasKey= */ true));
      }
    }
  }

  private static boolean hasKeyedSource(Layout layout, int linkIndex) {
    if (linkIndex >= layout.links().size()) {
      return false;
    }
    Link link = layout.links().get(linkIndex);
    return link.sourceChain() != link.targetChain()
        && findSourceStage(layout, link).filter(stage -> stage.key() != null).isPresent();
  }

  private static Optional<StageDescriptor> findSourceStage(Layout layout, Link link) {
    return layout.stages().stream()
        .filter(stage -> !stage.isRemoved() && !stage.kind().isTopic())
        .filter(stage -> link.name().contains("stage '" + stage.name() + "'"))
        .findFirst();
  }

  /**
   * Returns whether all stages of the other version are older than {@code stage}. A stage keeps its
   * index in every later layout, and new stages are appended.
   */
  private boolean isRolledBack(StageDescriptor stage) {
    return otherLayout.stages().stream()
        .skip(layout.stages().indexOf(stage))
        .allMatch(StageDescriptor::isRemoved);
  }

  private static Node createNode(StageDescriptor stage) {
    return new StageNode(new StageId(stage.name(), stage.kind()));
  }

  private Node createNode(int chain, boolean hasKey) {
    return new ChainNode(chain, hasKey || !layout.chains().get(chain).isSource());
  }

  /** An added link has no earlier records, and those of a removed one become dead letters. */
  private void addLink(Node source, int linkIndex, Node target) {
    if (linkIndex >= otherLayout.links().size() || otherLayout.links().get(linkIndex).isRemoved()) {
      addEdge(source, target);
    } else {
      var boundary = new LinkBoundary(linkIndex);
      addEdge(source, boundary);
      addEdge(boundary, target);
    }
  }

  private void addEdge(Node source, Node target) {
    inputsByNode.computeIfAbsent(target, _ -> new ArrayList<>()).add(source);
  }
}
