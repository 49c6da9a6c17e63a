package dev.ebb.runtime.watermark;

import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.graph.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The watermarks of a pipeline's links, each over all its senders.
 *
 * @param awaitedTimeMs see {@link WatermarkReport}
 */
public record WatermarkSummary(List<LinkWatermark> links, long awaitedTimeMs) {
  public static final WatermarkSummary EMPTY = new WatermarkSummary(List.of(), Long.MAX_VALUE);

  /**
   * Returns the part that the tasks of {@code chain} can read, in the version of {@code layout}.
   *
   * @param topology an instance of that version, or null while it is not loaded
   */
  public WatermarkSummary selectLinksTo(int chain, Layout layout, @Nullable Topology topology) {
    List<Integer> followedIndexes =
        topology == null
            ? List.of()
            : topology.graph().getEventTimePaths().listFollowedEdges(chain).stream()
                .map(topology::getLinkIndex)
                .toList();
    return new WatermarkSummary(
        links.stream()
            .filter(link -> link.version() <= layout.version())
            .filter(
                link ->
                    layout.links().get(link.linkIndex()).targetChain() == chain
                        || followedIndexes.contains(link.linkIndex()))
            .toList(),
        awaitedTimeMs);
  }
}
