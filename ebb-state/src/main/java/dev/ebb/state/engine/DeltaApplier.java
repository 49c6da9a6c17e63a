package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.TaskStore;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.standby.DeltaStager;
import java.util.function.Consumer;

/** Writes the chunks of a change feed to a standby, and releases what its base contains. */
final class DeltaApplier implements DeltaStager.Target {
  /** The entries whose lookups overlap. */
  private static final int BATCH_SIZE = 256;

  private final TaskStore store;
  private final StoreLayers layers;
  private final Consumer<EntryCursor> onHotEntry;
  private final Runnable onMarked;
  private final Encoder key = new Encoder();
  private long markedCut = Long.MAX_VALUE;
  private long markedFlushNumber;

  DeltaApplier(
      TaskStore store, StoreLayers layers, Consumer<EntryCursor> onHotEntry, Runnable onMarked) {
    this.store = store;
    this.layers = layers;
    this.onHotEntry = onHotEntry;
    this.onMarked = onMarked;
  }

  @Override
  public void applyChanges(Bytes entries) {
    EntryCursor lookahead = openCursor(entries);
    EntryCursor entry = openCursor(entries);
    for (int count = prefetchBatch(lookahead); count > 0; count = prefetchBatch(lookahead)) {
      for (; count > 0 && entry.advance(); count--) {
        layers.cache().importDirty(entry, key);
      }
      store.commit();
    }
    store.trimBuffers();
  }

  @Override
  public void cacheHotEntries(Bytes entries) {
    for (EntryCursor entry = openCursor(entries); advanceCursor(entry); ) {
      layers.cache().insertUsed(entry, key);
      onHotEntry.accept(entry);
    }
    store.commit();
  }

  @Override
  public void markCheckpoint(long cut) {
    markedCut = cut;
    markedFlushNumber = layers.history().getLastNumber();
    layers.cache().getChangedEntries().setMark();
    onMarked.run();
  }

  /** Returns whether a checkpoint captured at {@code cut} contains changes that are still held. */
  boolean isMarkCoveredBy(long cut) {
    return markedCut <= cut;
  }

  /** Makes the entries up to the mark clean. Returns the number of the last flush before it. */
  long releaseMarkedEntries() {
    markedCut = Long.MAX_VALUE;
    layers.cache().getChangedEntries().cleanUnchangedEntries();
    return markedFlushNumber;
  }

  private int prefetchBatch(EntryCursor entry) {
    int count = 0;
    for (; count < BATCH_SIZE && advanceCursor(entry); count++) {
      entry.copyKey(key);
      store.addPrefetch(key, 0);
    }
    store.runPrefetches();
    return count;
  }

  private static boolean advanceCursor(EntryCursor entry) {
    if (!entry.advance()) {
      return false;
    }
    if (entry.getKeyLength() > TaskStore.MAX_KEY_BYTES) {
      throw new DecodingException("a state chunk has a key of " + entry.getKeyLength() + " bytes");
    }
    return true;
  }

  private static EntryCursor openCursor(Bytes entries) {
    var cursor = new EntryCursor();
    cursor.reset(entries.array(), entries.offset(), entries.length());
    return cursor;
  }
}
