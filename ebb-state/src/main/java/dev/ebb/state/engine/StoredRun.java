package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.RunFile;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.EntrySource;
import dev.ebb.state.format.RunIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A run that is read straight from an object store. Calls block, and verify what they read. */
public final class StoredRun {
  private static final int COPY_BYTES = 8 << 20;

  private final ObjectStore store;
  private final RunFile file;
  private final RunIndex index;

  public StoredRun(ObjectStore store, RunFile file) throws IOException {
    this.store = store;
    this.file = file;
    byte[] encoded = new byte[file.indexBytes()];
    store.read(
        file.objectName(),
        ByteBuffer.wrap(encoded),
        file.objectPosition() + file.getIndexPosition());
    if (!file.matchesIndex(Bytes.wrap(encoded))) {
      throw new IOException("checksum mismatch in the index of " + file.name());
    }
    index = RunIndex.decode(Bytes.wrap(encoded));
  }

  /** Writes the whole run to the empty file {@code target}. */
  public void copyTo(DiskFile target) throws IOException {
    byte[] buffer = new byte[Math.min(COPY_BYTES, index.getDataBytes())];
    int block = 0;
    while (block < index.getBlockCount()) {
      int endBlock = index.findEndBlock(block, COPY_BYTES);
      target.write(readBlocks(block, endBlock, buffer).toByteBuffer(), index.getPosition(block));
      block = endBlock;
    }
    target.write(index.encode().toByteBuffer(), index.getDataBytes());
  }

  /** See {@link RunIndex#isLegacy}. */
  public boolean isLegacy() {
    return index.isLegacy();
  }

  public EntrySource scanEntries() {
    return new RunScanner(index, this::readBlocks);
  }

  /** Returns a cursor at the entry of {@code key}, or null if the run has none. */
  public @Nullable EntryCursor findEntry(Bytes key, long hash) throws IOException {
    int block = index.findBlock(key, hash);
    if (block == RunIndex.NO_BLOCK) {
      return null;
    }
    Bytes content = readBlocks(block, block + 1, Bytes.EMPTY.array());
    var cursor = new EntryCursor();
    cursor.resetToBlock(content);
    return cursor.seekKey(key.array(), key.offset(), key.length()) ? cursor : null;
  }

  private Bytes readBlocks(int firstBlock, int endBlock, byte[] buffer) throws IOException {
    int position = index.getPosition(firstBlock);
    int length = index.getPosition(endBlock) - position;
    var blocks = new Bytes(length <= buffer.length ? buffer : new byte[length], 0, length);
    store.read(file.objectName(), blocks.toByteBuffer(), file.objectPosition() + position);
    if (!index.verifyBlocks(firstBlock, endBlock, blocks)) {
      throw new IOException("checksum mismatch in " + file.name() + " after position " + position);
    }
    return blocks;
  }
}
