package dev.ebb.peers.common;

import it.unimi.dsi.fastutil.HashCommon;

/** A record on its way to the instance of {@code chain} that owns {@code key}. */
public record Handoff(int chain, long key, Object record) {
  public int getShard(int shardCount) {
    return (int) (((HashCommon.mix(key) >>> 32) * shardCount) >>> 32);
  }
}
