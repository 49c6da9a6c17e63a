package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The dirty entries of a task that have changed since a mark. An owner marks what it has sent, and
 * a standby what a checkpoint contains. A flush takes all of them. Use it between transactions.
 */
public final class ChangedEntries {
  private static final int PIECE_BYTES = 32 << 10;

  private final DirtyList dirty;
  private final EntryLoader loader = new EntryLoader();

  ChangedEntries(DirtyList dirty) {
    this.dirty = dirty;
  }

  /** Returns their size in the cache, which exceeds that of their encoding. */
  public long getByteCount() {
    return dirty.getChangedBytes();
  }

  /** Encodes them into pieces of about 32 KiB, and sets the mark. */
  public List<Encoder> takeEntries() {
    var pieces = new ArrayList<Encoder>();
    LongArrayList entries = dirty.listChanged();
    for (int index = 0; index < entries.size(); ) {
      var piece = new Encoder((int) Math.min(getByteCount(), PIECE_BYTES + PIECE_BYTES / 8));
      while (index < entries.size() && piece.getSize() < PIECE_BYTES) {
        CacheEntry.encode(loader.getEntry(entries, index++), piece);
      }
      pieces.add(piece);
    }
    setMark();
    return pieces;
  }

  public void setMark() {
    dirty.setMark();
  }

  /** Counts all dirty entries as changed. */
  public void clearMark() {
    dirty.clearMark();
  }

  /** Makes the other dirty entries clean, because the task's runs now hold their values. */
  public void cleanUnchangedEntries() {
    dirty.removeUnchanged();
  }
}
