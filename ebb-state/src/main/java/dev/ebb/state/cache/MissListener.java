package dev.ebb.state.cache;

/** Learns of the keys of a batch that are not cached, before they are read. */
public interface MissListener {
  void addMiss(byte[] key, int offset, int length);

  /** Follows the misses of one batch. */
  void finishMisses();
}
