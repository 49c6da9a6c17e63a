package dev.ebb.deploy;

import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Layout.Kind;
import dev.ebb.cluster.metadata.StageOutline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The paths from the input topics to each stage of one version, reduced to their
 * <em>boundaries</em>: the handoffs and buffering stages that another version has too. A record can
 * enter a boundary in one version and leave it in the other. So if a path to a stage is replaced by
 * one with other boundaries, a record in flight takes both paths or neither.
 */
final class RecordPaths {
  private sealed interface Node {}

  private record StageNode(int stageIndex) implements Node {}

  private sealed interface Boundary extends Node {}

  private record LinkBoundary(int linkIndex) implements Boundary {}

  private record BufferBoundary(int stageIndex) implements Boundary {}

  /** A part of a path from {@code topic}. It starts there or at a boundary, and contains none. */
  private record Segment(Node topic, Node start, Node end) {}

  private final Layout layout;
  private final Layout otherLayout;
  private final Map<Node, List<Node>> inputsByNode = new HashMap<>();
  private final Map<Node, Map<Segment, Long>> segmentCountsByNode = new HashMap<>();

  /** {@code bufferIndexes} are the stages that buffer records in both versions. */
  RecordPaths(Layout layout, Layout otherLayout, List<Integer> bufferIndexes) {
    this.layout = layout;
    this.otherLayout = otherLayout;
    bufferIndexes.forEach(index -> addEdge(new StageNode(index), new BufferBoundary(index)));
    for (var outline : layout.outlines().entrySet()) {
      for (StageOutline.Input input : outline.getValue().inputs()) {
        int upstream = input.stageIndex();
        Node source =
            bufferIndexes.contains(upstream)
                ? new BufferBoundary(upstream)
                : new StageNode(upstream);
        addLink(source, input.linkIndex(), new StageNode(outline.getKey()));
      }
    }
  }

  /**
   * Describes a boundary that an input of {@code stage} has crossed in {@code next}. A stage that
   * only gains paths from a topic, or only loses some, has crossed none.
   */
  Optional<String> findCrossedBoundary(int stageIndex, RecordPaths next) {
    Map<Segment, Long> before = countSegments(new StageNode(stageIndex));
    Map<Segment, Long> after = next.countSegments(new StageNode(stageIndex));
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

  String describeBuffer(int stageIndex) {
    return "stage '" + layout.stages().get(stageIndex).name() + "', which buffers records";
  }

  private String describeBoundary(Boundary boundary) {
    return switch (boundary) {
      case LinkBoundary(int index) -> "the handoff from " + layout.links().get(index).name();
      case BufferBoundary(int index) -> describeBuffer(index);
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
    if (node instanceof StageNode(int index)
        && layout.stages().get(index).kind() == Kind.INPUT_TOPIC) {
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

  /** An added link has no earlier records, and those of a removed one become dead letters. */
  private void addLink(Node source, @Nullable Integer linkIndex, Node target) {
    if (linkIndex == null
        || linkIndex >= otherLayout.links().size()
        || otherLayout.links().get(linkIndex).isRemoved()) {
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
