package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.RunFile;
import dev.ebb.state.format.BloomFilter;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.EntrySource;
import dev.ebb.state.format.IndexPage;
import dev.ebb.state.format.RunIndex;
import dev.ebb.state.format.RunRange;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A run that is read straight from an object store. Calls block, and verify what they read. */
public final class StoredRun {
  private static final int COPY_BYTES = 8 << 20;

  private final ObjectStore store;
  private final RunFile file;
  private final RunIndex index;
  private final Bytes encodedIndex;

  /** The index of all blocks. */
  private final IndexPage page;

  public StoredRun(ObjectStore store, RunFile file) throws IOException {
    this.store = store;
    this.file = file;
    encodedIndex = Bytes.wrap(new byte[file.indexBytes()]);
    store.read(
        file.objectName(),
        encodedIndex.toByteBuffer(),
        file.objectPosition() + file.getIndexPosition());
    if (!file.matchesIndex(encodedIndex)) {
      throw new IOException("checksum mismatch in the index of " + file.name());
    }
    index = new RunIndex(encodedIndex, Integer.MAX_VALUE);
    page = index.extractPage(0, encodedIndex);
  }

  /** Writes the whole run to the empty file {@code target}. */
  public void copyTo(DiskFile target) throws IOException {
    byte[] buffer = new byte[Math.min(COPY_BYTES, index.getDataBytes())];
    int block = 0;
    while (block < index.getBlockCount()) {
      int endBlock = page.findEndBlock(block, COPY_BYTES);
      RunRange range = page.getRange(block, endBlock);
      target.write(readRange(range, buffer).toByteBuffer(), range.position());
      block = endBlock;
    }
    target.write(encodedIndex.toByteBuffer(), index.getDataBytes());
  }

  /** See {@link RunIndex#isLegacy}. */
  public boolean isLegacy() {
    return index.isLegacy();
  }

  public EntrySource scanEntries() {
    return new RunScanner(index, _ -> page, this::readRange, RunScanner.BUFFER_BYTES);
  }

  /** Returns a cursor at the entry of {@code key}, or null if the run has none. */
  public @Nullable EntryCursor findEntry(Bytes key, long hash) throws IOException {
    long sortHash = index.getSortHash(key, hash);
    if (!index.isInRange(sortHash)
        || !BloomFilter.mayContain(
            index.extractFilter(encodedIndex), index.getFilterHash(sortHash))) {
      return null;
    }
    int block = page.findBlock(sortHash);
    var cursor = new EntryCursor();
    cursor.resetToBlock(readRange(page.getRange(block, block + 1), Bytes.EMPTY.array()));
    return cursor.seekKey(key.array(), key.offset(), key.length()) ? cursor : null;
  }

  private Bytes readRange(RunRange range, byte[] buffer) throws IOException {
    return file.readRange(store, range, buffer);
  }
}
