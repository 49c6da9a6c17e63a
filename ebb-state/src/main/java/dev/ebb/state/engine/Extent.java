package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.format.IndexPage;
import dev.ebb.state.format.RunRange;
import org.jspecify.annotations.Nullable;

/** A half-open range of a run's blocks within one index page, which one read transfers. */
record Extent(Run run, IndexPage page, int firstBlock, int endBlock) {
  /** Creates the extent of one block. */
  Extent(Run run, IndexPage page, int block) {
    this(run, page, block, block + 1);
  }

  RunRange getRange() {
    return page.getRange(firstBlock, endBlock);
  }

  int getSizeBytes() {
    int lastBlock = endBlock - 1;
    return page.getPosition(lastBlock)
        + page.getBlockBytes(lastBlock)
        - page.getPosition(firstBlock);
  }

  /** Returns false for a released run, whose file may be deleted. */
  boolean isLocal() {
    return endBlock <= run.localBlockCount && !run.isReleased;
  }

  /** Returns the local content, or null unless the page cache has an intact copy. */
  @Nullable Bytes tryRead(EventLoop loop) {
    return run.tryRead(getRange(), loop);
  }

  /** Returns one block of this extent's {@code content}. */
  Bytes sliceBlock(Bytes content, int block) {
    int offset = page.getPosition(block) - page.getPosition(firstBlock);
    return new Bytes(content.array(), content.offset() + offset, page.getBlockBytes(block));
  }
}
