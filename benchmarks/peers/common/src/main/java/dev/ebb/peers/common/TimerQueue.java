package dev.ebb.peers.common;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The timers of a chain's instance. The pipeline has few, so a shard's are one entry of the store.
 */
final class TimerQueue {
  record Timer(long timeMs, int stageIndex, long key, int shard) {}

  private record ShardTimers(List<Timer> timers) {}

  private static final Codec<ShardTimers> CODEC = Codecs.ofRecord(ShardTimers.class);

  /** Shorter than the key of any state entry. */
  private static final byte[] STORE_KEY = {0};

  private final ShardStore store;
  private final Set<Integer> dirtyShards = new HashSet<>();
  private final TreeSet<Timer> timers =
      new TreeSet<>(
          Comparator.comparingLong(Timer::timeMs)
              .thenComparingInt(Timer::stageIndex)
              .thenComparingLong(Timer::key));

  TimerQueue(ShardStore store) {
    this.store = store;
  }

  void restoreShard(int shard) {
    byte[] bytes = store.get(shard, STORE_KEY);
    if (bytes != null) {
      timers.addAll(CODEC.fromByteArray(bytes).timers());
    }
  }

  void addTimer(Timer timer) {
    if (timers.add(timer)) {
      dirtyShards.add(timer.shard());
    }
  }

  void removeTimer(Timer timer) {
    if (timers.remove(timer)) {
      dirtyShards.add(timer.shard());
    }
  }

  @Nullable Timer pollDue(long nowMs) {
    if (timers.isEmpty() || timers.first().timeMs() > nowMs) {
      return null;
    }
    Timer timer = timers.first();
    removeTimer(timer);
    return timer;
  }

  void flush() {
    for (int shard : dirtyShards) {
      List<Timer> shardTimers = timers.stream().filter(timer -> timer.shard() == shard).toList();
      store.put(shard, STORE_KEY, CODEC.toByteArray(new ShardTimers(shardTimers)));
    }
    dirtyShards.clear();
  }
}
