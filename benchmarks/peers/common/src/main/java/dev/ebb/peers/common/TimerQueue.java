package dev.ebb.peers.common;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The timers of one clock of a chain's instance. A shard's are one entry of the store. */
final class TimerQueue {
  record Timer(long timeMs, int stageIndex, long key, int shard) {}

  private record ShardTimers(List<Timer> timers) {}

  private static final Codec<ShardTimers> CODEC = Codecs.ofRecord(ShardTimers.class);

  private static final Comparator<Timer> ORDER =
      (left, right) -> {
        if (left.timeMs != right.timeMs) {
          return Long.compare(left.timeMs, right.timeMs);
        }
        return left.key != right.key
            ? Long.compare(left.key, right.key)
            : Integer.compare(left.stageIndex, right.stageIndex);
      };

  /** Shorter than the key of any state entry. */
  private final byte[] storeKey;

  private final ShardStore store;
  private final Set<Integer> dirtyShards = new HashSet<>();
  private final TreeSet<Timer> timers = new TreeSet<>(ORDER);
  private long timeMs;

  TimerQueue(ShardStore store, int queueNumber) {
    this.store = store;
    storeKey = new byte[] {(byte) queueNumber};
  }

  /** Returns the time through which timers are due. */
  long getTimeMs() {
    return timeMs;
  }

  void restoreShard(int shard) {
    byte[] bytes = store.get(shard, storeKey);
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
    timeMs = nowMs;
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
      store.put(shard, storeKey, CODEC.toByteArray(new ShardTimers(shardTimers)));
    }
    dirtyShards.clear();
  }
}
