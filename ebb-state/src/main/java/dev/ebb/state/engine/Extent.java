package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.EventLoop;
import org.jspecify.annotations.Nullable;

/** A half-open range of a run's blocks, which one read transfers. */
record Extent(Run run, int firstBlock, int endBlock) {
  int getByteCount() {
    return run.index.getPosition(endBlock) - run.index.getPosition(firstBlock);
  }

  /** Returns false for a released run, whose file may be deleted. */
  boolean isLocal() {
    return endBlock <= run.localBlockCount && !run.isReleased;
  }

  /** Returns the local content, or null unless the page cache has an intact copy. */
  @Nullable Bytes tryRead(EventLoop loop) {
    try {
      return run.tryReadBlocks(firstBlock, endBlock);
    } catch (Run.DamagedRunException damage) {
      damage.recover(loop);
      return null;
    }
  }

  /** Returns one block of this extent's {@code content}. */
  Bytes sliceBlock(Bytes content, int block) {
    int offset = run.index.getPosition(block) - run.index.getPosition(firstBlock);
    return new Bytes(content.array(), content.offset() + offset, run.index.getBlockBytes(block));
  }
}
