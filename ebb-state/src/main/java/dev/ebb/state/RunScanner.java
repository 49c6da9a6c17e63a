package dev.ebb.state;

import dev.ebb.api.codec.Bytes;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.EntrySource;
import dev.ebb.state.format.RunIndex;
import java.io.IOException;

/** Reads all entries of a local run, off the loop. */
final class RunScanner implements EntrySource {
  private static final int BUFFER_BYTES = 128 << 10;

  private final Run run;
  private final byte[] buffer;
  private final EntryCursor cursor = new EntryCursor();
  private Bytes blocks = Bytes.EMPTY;
  private int blockOffset;
  private int nextBlock;
  private long hash;

  RunScanner(Run run) {
    this.run = run;
    buffer = new byte[Math.min(BUFFER_BYTES, run.index.getDataBytes())];
  }

  /** Verifies the checksums of the remaining blocks and of the index. */
  void verifyFile() throws Run.DamagedRunException {
    while (nextBlock < run.index.getBlockCount()) {
      advanceBlock();
    }
    try {
      run.file.readIndex(run.localFile);
    } catch (IOException e) {
      throw new Run.DamagedRunException(run, nextBlock, e);
    }
  }

  @Override
  public long getEntryCount() {
    return run.index.getEntryCount();
  }

  @Override
  public boolean advance() throws IOException {
    while (!cursor.advance()) {
      if (nextBlock == run.index.getBlockCount()) {
        return false;
      }
      advanceBlock();
    }
    hash = cursor.computeHash();
    return true;
  }

  @Override
  public long getHash() {
    return hash;
  }

  @Override
  public EntryCursor getEntry() {
    return cursor;
  }

  private void advanceBlock() throws Run.DamagedRunException {
    if (blockOffset == blocks.length()) {
      blocks = run.readBlocks(nextBlock, run.index.findEndBlock(nextBlock, BUFFER_BYTES), buffer);
      blockOffset = 0;
    }
    int blockBytes = run.index.getBlockBytes(nextBlock++);
    cursor.reset(blocks.array(), blockOffset, blockBytes - RunIndex.CHECKSUM_BYTES);
    blockOffset += blockBytes;
  }
}
