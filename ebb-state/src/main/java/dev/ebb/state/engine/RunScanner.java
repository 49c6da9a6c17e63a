package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.EntrySource;
import dev.ebb.state.format.IndexPage;
import dev.ebb.state.format.RunIndex;
import dev.ebb.state.format.RunRange;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads all entries of a run. After an exception from a source, {@link #advance} may be retried.
 */
final class RunScanner implements EntrySource {
  static final int BUFFER_BYTES = 128 << 10;

  @FunctionalInterface
  interface PageSource {
    IndexPage readPage(int page) throws IOException;
  }

  private final RunIndex index;
  private final PageSource pages;
  private final RunRange.Reader reader;
  private final byte[] buffer;
  private final EntryCursor cursor = new EntryCursor();
  private @Nullable IndexPage page;
  private Bytes blocks = Bytes.EMPTY;
  private int blockOffset;
  private int nextBlock;
  private long hash;

  RunScanner(RunIndex index, PageSource pages, RunRange.Reader reader, int bufferBytes) {
    this.index = index;
    this.pages = pages;
    this.reader = reader;
    buffer = new byte[Math.min(bufferBytes, index.getDataBytes())];
  }

  /** Verifies the checksums of the blocks and the index in the local file of {@code run}. */
  static void verifyFile(Run run) throws IOException {
    Bytes encoded = run.read(run.getIndexRange());
    byte[] buffer = new byte[Math.min(BUFFER_BYTES, run.index.getDataBytes())];
    for (int pageNumber = 0; pageNumber < run.index.getPageCount(); pageNumber++) {
      IndexPage page = run.index.extractPage(pageNumber, encoded);
      for (int block = page.getFirstBlock(); block < page.getEndBlock(); ) {
        int endBlock = page.findEndBlock(block, BUFFER_BYTES);
        run.read(page.getRange(block, endBlock), buffer);
        block = endBlock;
      }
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
    if (page == null || nextBlock == page.getEndBlock()) {
      page = pages.readPage(index.getPageOfBlock(nextBlock));
    }
    if (blockOffset == blocks.length()) {
      int endBlock = page.findEndBlock(nextBlock, buffer.length);
      blocks = reader.read(page.getRange(nextBlock, endBlock), buffer);
      blockOffset = 0;
    }
    int blockBytes = page.getBlockBytes(nextBlock++);
    cursor.reset(blocks.array(), blockOffset, blockBytes - RunIndex.CHECKSUM_BYTES);
    blockOffset += blockBytes;
  }
}
