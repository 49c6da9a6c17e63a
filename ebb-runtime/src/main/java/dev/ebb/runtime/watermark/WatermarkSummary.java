package dev.ebb.runtime.watermark;

import dev.ebb.cluster.metadata.Layout;
import java.util.List;

/**
 * The watermarks of a pipeline's links, each over all its senders.
 *
 * @param awaitedTimeMs see {@link WatermarkReport}
 */
public record WatermarkSummary(List<LinkWatermark> links, long awaitedTimeMs) {
  public static final WatermarkSummary EMPTY = new WatermarkSummary(List.of(), Long.MAX_VALUE);

  /**
   * Returns the part that the tasks of {@code chain} can read, in the version of {@code layout}.
   */
  public WatermarkSummary selectLinksTo(int chain, Layout layout) {
    return new WatermarkSummary(
        links.stream()
            .filter(link -> link.version() <= layout.version())
            .filter(link -> layout.links().get(link.linkIndex()).targetChain() == chain)
            .toList(),
        awaitedTimeMs);
  }
}
