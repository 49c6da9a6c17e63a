package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.EntrySource;
import dev.ebb.state.format.RunIndex;
import java.io.IOException;

/** Reads all entries of a run, off the loop. */
final class RunScanner implements EntrySource {
  private static final int BUFFER_BYTES = 128 << 10;

  /** Reads and verifies a half-open range of blocks, into {@code buffer} if they fit. */
  @FunctionalInterface
  interface BlockSource {
    Bytes readBlocks(int firstBlock, int endBlock, byte[] buffer) throws IOException;
  }

  private final RunIndex index;
  private final BlockSource source;
  private final byte[] buffer;
  private final EntryCursor cursor = new EntryCursor();
  private Bytes blocks = Bytes.EMPTY;
  private int blockOffset;
  private int nextBlock;
  private long hash;

  RunScanner(Run run) {
    this(run.index, run::readBlocks);
  }

  RunScanner(RunIndex index, BlockSource source) {
    this.index = index;
    this.source = source;
    buffer = new byte[Math.min(BUFFER_BYTES, index.getDataBytes())];
  }

  /** Verifies the checksums of the blocks and the index in the local file of {@code run}. */
  static void verifyFile(Run run) throws Run.DamagedRunException {
    byte[] buffer = new byte[Math.min(BUFFER_BYTES, run.index.getDataBytes())];
    int block = 0;
    while (block < run.index.getBlockCount()) {
      int endBlock = run.index.findEndBlock(block, BUFFER_BYTES);
      run.readBlocks(block, endBlock, buffer);
      block = endBlock;
    }
    try {
      run.file.readIndex(run.localFile);
    } catch (IOException e) {
      throw new Run.DamagedRunException(run, block, e);
    }
  }

  @Override
  public long getEntryCount() {
    return index.getEntryCount();
  }

  @Override
  public boolean advance() throws IOException {
    while (!cursor.advance()) {
      if (nextBlock == index.getBlockCount()) {
        return false;
      }
      advanceBlock();
    }
    hash = index.isLegacy() ? RunIndex.computeLegacyHash(cursor.getKey()) : cursor.computeHash();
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

  private void advanceBlock() throws IOException {
    if (blockOffset == blocks.length()) {
      blocks = source.readBlocks(nextBlock, index.findEndBlock(nextBlock, BUFFER_BYTES), buffer);
      blockOffset = 0;
    }
    int blockBytes = index.getBlockBytes(nextBlock++);
    cursor.reset(blocks.array(), blockOffset, blockBytes - RunIndex.CHECKSUM_BYTES);
    blockOffset += blockBytes;
  }
}
