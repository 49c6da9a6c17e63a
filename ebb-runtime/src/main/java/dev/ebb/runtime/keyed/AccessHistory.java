package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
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

  /** The tag of a link that {@link #readBlob} cannot follow by the blob's name. */
  private static final int NO_TAG = -1;

  private static final int NAME_LENGTH_BITS = 8;

  private final TaskState state;
  private final BatchKeys keys;
  private final KeyBatch rows;
  private final int table;
  private final boolean hasTags;
  private final Encoder encodedName;
  private final UseRate reads = new UseRate();
  private final UseRate hits = new UseRate();
  private int link = NO_LINK;
  private long batchNumber = -1;
  private int batchCount;
  private boolean isPredicting;

  AccessHistory(TaskState state, BatchKeys keys, KeyBatch rows, int table) {
    this.state = state;
    this.keys = keys;
    this.rows = rows;
    this.table = table;
    // A form that reads the store may choose another encoding for a key that has a row.
    hasTags = !keys.getForm().readsStore() && table <= Integer.MAX_VALUE >> NAME_LENGTH_BITS;
    encodedName = state.getBuffers().createEncoder();
  }

  /** Announces that the current key reads {@code storeKey} at {@code valueOffset}. */
  public void recordAccess(Encoder storeKey, int valueOffset) {
    countRead();
    updateLink(NO_TAG, storeKey, valueOffset);
  }

  /**
   * Does {@link TaskState#read} on the current key's entry {@code name} of section 0. If the link
   * has that entry, this neither builds its key nor searches for it.
   */
  <N> int readBlob(Codec<N> nameCodec, N name, int offset, byte[] target, int length) {
    state.probeStack();
    encodedName.clear();
    nameCodec.encode(name, encodedName);
    countRead();
    int nameLength = encodedName.getSize();
    int tag =
        hasTags && nameLength < 1 << NAME_LENGTH_BITS
            ? table << NAME_LENGTH_BITS | nameLength
            : NO_TAG;
    if (isPredicting && tag != NO_TAG) {
      int result =
          rows.tryReadLinked(keys.useRow(), link, tag, encodedName, offset, target, length);
      if (result != KeyBatch.NOT_LINKED) {
        hits.addUse();
        return result;
      }
    }
    return searchBlob(tag, offset, target, length);
  }

  private int searchBlob(int tag, int offset, byte[] target, int length) {
    Encoder storeKey = keys.beginKey(table);
    storeKey.writeByte(0);
    storeKey.writeRaw(encodedName.getArray(), 0, encodedName.getSize());
    updateLink(tag, storeKey, offset);
    return state.read(offset, target, length);
  }

  private void countRead() {
    if (batchNumber != keys.getBatchNumber()) {
      beginBatch();
    }
    reads.addUse();
  }

  private void updateLink(int tag, Encoder storeKey, int valueOffset) {
    if (isPredicting && rows.updateLink(keys.openRow(), link, tag, storeKey, valueOffset)) {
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
