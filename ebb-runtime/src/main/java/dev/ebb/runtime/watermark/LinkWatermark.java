package dev.ebb.runtime.watermark;

import java.util.List;
import java.util.stream.Stream;

/**
 * The watermarks of tasks that send on one link. Its size does not depend on their number.
 *
 * @param version the latest version of the pipeline among those tasks. An earlier version must not
 *     read it, since the later one may send some of the link's records on another link.
 */
public record LinkWatermark(int linkIndex, int version, List<WatermarkRange> ranges) {
  LinkWatermark mergeSenders(LinkWatermark other) {
    return new LinkWatermark(
        linkIndex,
        Math.max(version, other.version),
        WatermarkRange.mergeByGroup(
            Stream.concat(ranges.stream(), other.ranges.stream()).toList()));
  }

  LinkWatermark removeConfirmations() {
    return new LinkWatermark(
        linkIndex, version, ranges.stream().map(WatermarkRange::removeConfirmation).toList());
  }
}
