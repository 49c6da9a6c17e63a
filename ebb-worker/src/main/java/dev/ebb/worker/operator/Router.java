package dev.ebb.worker.operator;

import dev.ebb.api.KeyType;
import dev.ebb.worker.deploy.Edge;
import java.util.Objects;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Carries one task's records along one edge: by a queue within the task, or else by a handoff. */
final class Router {
  private final ChainContext chain;
  private final Edge edge;
  private final @Nullable Operator localTarget;
  private final CRC32C checksum;
  private final int targetChain;
  private final int shardCount;

  /** {@code localTarget} is the edge's target in this task, or null if it is in another chain. */
  Router(ChainContext chain, Edge edge, @Nullable Operator localTarget, CRC32C checksum) {
    this.chain = chain;
    this.edge = edge;
    this.localTarget = localTarget;
    this.checksum = checksum;
    targetChain = chain.topology.graph().getChainIndex(edge.target());
    shardCount = chain.topology.getShardCount(targetChain);
  }

  void route(@Nullable Object upstreamKey, Object record) {
    Function<Object, Object> keySelector = edge.input().keySelector();
    if (localTarget != null && keySelector == null) {
      localTarget.enqueue(upstreamKey, record, edge);
      return;
    }
    try {
      Object key = keySelector == null ? upstreamKey : keySelector.apply(record);
      int shard = selectShard(key);
      if (localTarget != null && shard == chain.task.shard()) {
        localTarget.enqueue(key, record, edge);
      } else {
        chain.sendHandoff(edge, targetChain, shard, key, record, checksum);
      }
    } catch (Exception | AssertionError e) {
      chain.sendDeadLetter(edge.target(), null, record, edge.input().codec(), e, checksum);
    }
  }

  private int selectShard(@Nullable Object key) {
    KeyType<Object> keyType = edge.target().keyType();
    return keyType == null
        ? chain.task.shard() % shardCount
        : chain.shardSelector.selectShard(
            keyType, Objects.requireNonNull(key, "the key is null"), shardCount);
  }
}
