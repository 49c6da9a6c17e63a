package dev.ebb.peers.common;

import org.jspecify.annotations.Nullable;

/** The engine's fault-tolerant state for one chain. A shard is the unit that the engine moves. */
public interface ShardStore {
  byte @Nullable [] get(int shard, byte[] key);

  /** Deletes the entry if {@code value} is null. */
  void put(int shard, byte[] key, byte @Nullable [] value);
}
