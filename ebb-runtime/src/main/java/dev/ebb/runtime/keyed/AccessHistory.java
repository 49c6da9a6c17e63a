package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.KeyBatch;

/**
 * Predicts that a key next reads the entry of a table that it read last, by a link in its row. This
 * lets a batch wait for memory once without hints from the pipeline. It affects only speed.
 */
public final class AccessHistory {
  /** A smaller batch has too few waits to overlap. */
  static final int MIN_KEY_COUNT = 8;

  /** While the predictions fail, one in this many batches still tries them. */
  private static final int TRIAL_PERIOD = 16;

  private static final int NO_LINK = -1;

  private final BatchKeys keys;
  private final KeyBatch rows;
  private final UseRate reads = new UseRate();
  private final UseRate hits = new UseRate();
  private int link = NO_LINK;
  private long batchNumber = -1;
  private int batchCount;
  private boolean isPredicting;

  AccessHistory(BatchKeys keys, KeyBatch rows) {
    this.keys = keys;
    this.rows = rows;
  }

  /** Announces that the current key reads {@code storeKey} at {@code valueOffset}. */
  public void recordAccess(Encoder storeKey, int valueOffset) {
    if (batchNumber != keys.getBatchNumber()) {
      beginBatch();
    }
    reads.addUse();
    if (isPredicting && rows.updateLink(keys.getRowIndex(), link, storeKey, valueOffset)) {
      hits.addUse();
    }
  }

  private void beginBatch() {
    batchNumber = keys.getBatchNumber();
    batchCount++;
    isPredicting =
        keys.size() >= MIN_KEY_COUNT
            && batchCount > 1
            && reads.isFrequent()
            && (hits.isFrequent() || batchCount % TRIAL_PERIOD == 0)
            && tryReserveLink()
            && keys.tryIndexAllRows();
    reads.addKeys(keys.size());
    if (isPredicting) {
      hits.addKeys(keys.size());
      rows.prefetchLinks(link);
    }
  }

  private boolean tryReserveLink() {
    if (link == NO_LINK) {
      link = keys.takeLinkNumber();
    }
    return link < KeyBatch.MAX_LINK_COUNT;
  }
}
