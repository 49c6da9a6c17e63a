package dev.ebb.runtime.watermark;

import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;

/**
 * What some tasks contribute to a {@link WatermarkSummary}. A task's report counts only once the
 * targets have admitted all the records that it sent before. It then stays true, wherever the tasks
 * move, so an outdated or repeated one can only delay a watermark.
 *
 * @param awaitedTimeMs the earliest time whose confirmation a task waits for, or the largest long
 */
public record WatermarkReport(List<Senders> senders, long awaitedTimeMs) {
  public static final WatermarkReport EMPTY = new WatermarkReport(List.of(), Long.MAX_VALUE);

  /** The watermarks of {@code shards}, among the {@code shardCount} tasks that send on a link. */
  public record Senders(LinkWatermark watermark, List<Integer> shards, int shardCount) {}

  /** Returns the report of all tasks of {@code reports}, which may overlap. */
  public static WatermarkReport mergeReports(Iterable<WatermarkReport> reports) {
    var buildersByLink = new TreeMap<Integer, SendersBuilder>();
    long awaitedTimeMs = Long.MAX_VALUE;
    for (WatermarkReport report : reports) {
      awaitedTimeMs = Math.min(awaitedTimeMs, report.awaitedTimeMs);
      for (Senders senders : report.senders) {
        buildersByLink
            .computeIfAbsent(senders.watermark.linkIndex(), _ -> new SendersBuilder(senders))
            .addSenders(senders);
      }
    }
    return new WatermarkReport(
        buildersByLink.values().stream().map(SendersBuilder::buildSenders).toList(), awaitedTimeMs);
  }

  /** Returns the watermarks of the links whose senders have all reported. */
  public WatermarkSummary createSummary() {
    return new WatermarkSummary(
        senders.stream()
            .filter(each -> each.shards.size() == each.shardCount)
            .map(Senders::watermark)
            .toList(),
        awaitedTimeMs);
  }

  private static final class SendersBuilder {
    private final BitSet shards = new BitSet();
    private final int shardCount;
    private LinkWatermark watermark;

    SendersBuilder(Senders first) {
      shardCount = first.shardCount;
      watermark = first.watermark;
    }

    void addSenders(Senders added) {
      watermark = watermark.mergeSenders(added.watermark);
      added.shards.forEach(shards::set);
    }

    Senders buildSenders() {
      return new Senders(watermark, shards.stream().boxed().toList(), shardCount);
    }
  }
}
