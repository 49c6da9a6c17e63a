package dev.ebb.runtime.watermark;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * A stage's watermarks from before a change of the shard count. Overdue timers may have held some
 * back. The new shard then starts at the earliest, so that their outputs are not late, and each key
 * keeps that of its old shard, so that no closed window opens again.
 */
public record OldShardWatermarks(List<Generation> generations, long latestMs) {
  public static final OldShardWatermarks NONE = new OldShardWatermarks(List.of(), 0);

  /** The watermarks of some of {@code shardCount} shards. */
  public record Generation(int shardCount, Map<Integer, Long> timesByShard) {}

  /** Returns the watermarks of old shards, with the {@code earlier} ones that those inherited. */
  public static OldShardWatermarks create(
      int shardCount, Map<Integer, Long> timesByShard, List<OldShardWatermarks> earlier) {
    var generations = new LinkedHashSet<>(List.of(new Generation(shardCount, timesByShard)));
    earlier.forEach(each -> generations.addAll(each.generations));
    long latestMs =
        generations.stream()
            .flatMap(each -> each.timesByShard.values().stream())
            .reduce(0L, Math::max);
    return new OldShardWatermarks(List.copyOf(generations), latestMs);
  }

  /** Returns the watermark of the key whose shard is the remainder of {@code keyHash}. */
  public long getTimeMs(int keyHash) {
    long timeMs = 0;
    for (Generation each : generations) {
      timeMs = Math.max(timeMs, each.timesByShard.getOrDefault(keyHash % each.shardCount, 0L));
    }
    return timeMs;
  }

  public OldShardWatermarks removeIfReached(long timeMs) {
    return timeMs >= latestMs ? NONE : this;
  }
}
