package dev.ebb.runtime.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WatermarkReportTest {
  @Test
  void omitsLinkWithMissingSenderAlthoughAnotherHasReportedTwice() {
    List<WatermarkReport> reports =
        List.of(createReport(0, 3), createReport(1, 3), createReport(1, 3));

    assertThat(WatermarkReport.mergeReports(reports).createSummary().links()).isEmpty();
  }

  @Test
  void summarizesThousandsOfSendersInTwoRanges() {
    List<WatermarkReport> reports =
        IntStream.range(0, 4000).mapToObj(shard -> createReport(shard, 4000)).toList();

    WatermarkSummary summary = WatermarkReport.mergeReports(reports).createSummary();

    assertThat(summary.links()).hasSize(1);
    LinkWatermark link = summary.links().getFirst();
    assertThat(link.version()).isEqualTo(2);
    assertThat(link.ranges()).extracting(WatermarkRange::earliestMs).containsExactly(0L, 1L);
    assertThat(link.ranges()).extracting(WatermarkRange::latestMs).containsExactly(3998L, 3999L);
  }

  /** A shard's event time is its number. Even shards are idle, and shard 7 has upgraded. */
  private static WatermarkReport createReport(int shard, int shardCount) {
    var watermark = new Watermark(shard, shard % 2 == 0, /* isSkewed= */ false, 0);
    var link = new LinkWatermark(0, shard == 7 ? 2 : 1, List.of(WatermarkRange.of(watermark)));
    return new WatermarkReport(
        List.of(new WatermarkReport.Senders(link, List.of(shard), shardCount)), Long.MAX_VALUE);
  }
}
