package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.standby.ChunkKind;
import dev.ebb.state.storage.Background;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of the stream that waits in a {@link StoreFeed}. */
sealed interface FeedSegment {
  /** Appends entries until {@code chunk} has {@code maxBytes}. Returns true if none is left. */
  boolean appendEntries(Encoder chunk, int maxBytes) throws IOException;

  long getRemainingBytes();

  void release();

  /** The end of a delta. */
  record Cut(ChunkKind kind) implements FeedSegment {
    @Override
    public boolean appendEntries(Encoder chunk, int maxBytes) {
      return true;
    }

    @Override
    public long getRemainingBytes() {
      return 0;
    }

    @Override
    public void release() {}
  }

  /** Entries on the heap. */
  final class Copied implements FeedSegment {
    private final EntryCursor cursor = new EntryCursor();
    private final ArrayDeque<Encoder> pieces;
    private final Runnable onRelease;
    private long remainingBytes;

    Copied(List<Encoder> pieces, Runnable onRelease) {
      this.pieces = new ArrayDeque<>(pieces);
      this.onRelease = onRelease;
      remainingBytes = pieces.stream().mapToLong(Encoder::getSize).sum();
    }

    @Override
    public boolean appendEntries(Encoder chunk, int maxBytes) {
      while (remainingBytes > 0 && chunk.getSize() < maxBytes) {
        if (cursor.advance()) {
          cursor.copyEntry(chunk);
          remainingBytes -= cursor.getEntryBytes();
        } else {
          Encoder piece = pieces.remove();
          cursor.reset(piece.getArray(), 0, piece.getSize());
        }
      }
      return remainingBytes == 0;
    }

    @Override
    public long getRemainingBytes() {
      return remainingBytes;
    }

    @Override
    public void release() {
      onRelease.run();
    }
  }

  /** The runs of a flush. Blocks that the page cache lacks are read off the loop. */
  final class Flushed implements FeedSegment {
    private final FlushOutput output;
    private final Background background;
    private @Nullable RunScanner scanner;
    private int runIndex;
    private long scannedBytes;
    private boolean isFetching;
    private @Nullable Bytes fetchedBlocks;
    private @Nullable IOException failure;

    Flushed(FlushOutput output, Background background) {
      this.output = output;
      this.background = background;
      output.retain();
    }

    boolean isWritten() {
      return output.getRuns() != null;
    }

    @Override
    public boolean appendEntries(Encoder chunk, int maxBytes) throws IOException {
      List<Run> runs = output.getRuns();
      if (runs == null || isFetching) {
        return false;
      }
      try {
        while (runIndex < runs.size() && chunk.getSize() < maxBytes) {
          appendEntry(runs.get(runIndex), chunk);
        }
      } catch (StateUnavailableException _) {
        return false;
      }
      return runIndex == runs.size();
    }

    @Override
    public long getRemainingBytes() {
      List<Run> runs = output.getRuns();
      return runs == null
          ? output.byteCount
          : runs.stream().mapToLong(run -> run.index.getDataBytes()).sum() - scannedBytes;
    }

    @Override
    public void release() {
      output.release();
    }

    private void appendEntry(Run run, Encoder chunk) throws IOException {
      if (scanner == null) {
        scanner = new RunScanner(run.index, (first, end, _) -> readBlocks(run, first, end));
      }
      if (scanner.advance()) {
        scanner.getEntry().copyEntry(chunk);
        scannedBytes += scanner.getEntry().getEntryBytes();
      } else {
        scanner = null;
        runIndex++;
      }
    }

    private Bytes readBlocks(Run run, int firstBlock, int endBlock) throws IOException {
      if (failure != null) {
        throw failure;
      }
      Bytes blocks =
          fetchedBlocks != null ? fetchedBlocks : run.tryReadBlocks(firstBlock, endBlock);
      fetchedBlocks = null;
      if (blocks == null) {
        fetchBlocks(run, firstBlock, endBlock);
        throw StateUnavailableException.READS_PENDING;
      }
      return blocks;
    }

    private void fetchBlocks(Run run, int firstBlock, int endBlock) {
      isFetching = true;
      output.retain();
      background.run(
          () -> run.readBlocks(firstBlock, endBlock, Bytes.EMPTY.array()),
          blocks -> {
            fetchedBlocks = blocks;
            finishFetch();
          },
          cause -> {
            failure = cause;
            finishFetch();
          });
    }

    private void finishFetch() {
      isFetching = false;
      output.release();
    }
  }
}
