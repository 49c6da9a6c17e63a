package dev.ebb.worker.output;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A task's channels to one chain, by shard. With many shards most of them never exist, so the array
 * has pages that are allocated at their first use.
 */
final class ChannelIndex {
  private static final int PAGE_BITS = 6;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;

  private final int shardCount;
  private final Channel[][] pages;

  ChannelIndex(int shardCount) {
    this.shardCount = shardCount;
    pages = new Channel[Math.ceilDiv(shardCount, PAGE_SIZE)][];
  }

  int getShardCount() {
    return shardCount;
  }

  @Nullable Channel findChannel(int shard) {
    Channel[] page = pages[shard >>> PAGE_BITS];
    return page == null ? null : page[shard & (PAGE_SIZE - 1)];
  }

  void addChannel(Channel channel) {
    int shard = Objects.checkIndex(channel.getTarget().shard(), shardCount);
    Channel[] page = pages[shard >>> PAGE_BITS];
    if (page == null) {
      page = new Channel[PAGE_SIZE];
      pages[shard >>> PAGE_BITS] = page;
    }
    page[shard & (PAGE_SIZE - 1)] = channel;
  }
}
