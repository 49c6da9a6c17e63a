package dev.ebb.state;

import dev.ebb.api.codec.Bytes;
import dev.ebb.state.format.KeyOrder;
import java.util.List;

/**
 * Reads the entries of a store whose keys have one prefix, in {@link KeyOrder.HashedKey} order. One
 * that is written meanwhile may be returned as it was before.
 */
public interface PrefixScan {
  record Entry(Bytes key, Bytes value) {}

  boolean isFinished();

  /**
   * Takes a bounded step, and returns the next entries, of which there may be none. Their number
   * depends on the store's files, and their order does not. Call it between transactions.
   *
   * @throws StateUnavailableException if a block must be fetched first
   */
  List<Entry> readEntries();
}
