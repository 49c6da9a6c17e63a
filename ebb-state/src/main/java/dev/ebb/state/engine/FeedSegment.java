package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.IndexPage;
import dev.ebb.state.format.RunRange;
import dev.ebb.state.standby.ChunkKind;
import dev.ebb.state.storage.Background;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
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
    private @Nullable IndexPage fetchedPage;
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
        scanner =
            new RunScanner(
                run.index,
                page -> readPage(run, page),
                (range, _) -> readBlocks(run, range),
                RunScanner.BUFFER_BYTES);
      }
      if (scanner.advance()) {
        scanner.getEntry().copyEntry(chunk);
        scannedBytes += scanner.getEntry().getEntryBytes();
      } else {
        scanner = null;
        runIndex++;
      }
    }

    private IndexPage readPage(Run run, int page) throws IOException {
      IndexPage content = fetchedPage != null ? fetchedPage : run.resident.getPage(page);
      fetchedPage = null;
      if (content == null) {
        throw startFetch(() -> run.index.readPage(page, run), fetched -> fetchedPage = fetched);
      }
      return content;
    }

    private Bytes readBlocks(Run run, RunRange range) throws IOException {
      Bytes blocks = fetchedBlocks != null ? fetchedBlocks : run.tryRead(range);
      fetchedBlocks = null;
      if (blocks == null) {
        throw startFetch(() -> run.read(range), fetched -> fetchedBlocks = fetched);
      }
      return blocks;
    }

    /** Returns the exception that suspends the scan, unless an earlier fetch has failed. */
    private <T> StateUnavailableException startFetch(Callable<T> read, Consumer<T> onRead)
        throws IOException {
      if (failure != null) {
        throw failure;
      }
      isFetching = true;
      output.retain();
      background.run(
          read,
          content -> {
            onRead.accept(content);
            finishFetch();
          },
          cause -> {
            failure = cause;
            finishFetch();
          });
      return StateUnavailableException.READS_PENDING;
    }

    private void finishFetch() {
      isFetching = false;
      output.release();
    }
  }
}
