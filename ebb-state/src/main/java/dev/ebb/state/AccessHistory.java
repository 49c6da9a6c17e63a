package dev.ebb.state;

import dev.ebb.api.codec.Encoder;
import java.util.function.IntUnaryOperator;

/**
 * Predicts that an owner, such as a key of a stream, next reads the entry that it read last. This
 * lets a batch wait for memory once without hints from the pipeline. It affects only speed.
 */
public interface AccessHistory {
  /** Predicts nothing. */
  AccessHistory NONE = new AccessHistory() {};

  default void recordAccess(int ownerHash, Encoder key, int valueOffset) {}

  /** Loads the predicted entries of a batch's owners into the CPU's cache. */
  default void prefetchEntries(int ownerCount, IntUnaryOperator ownerHashes) {}
}
