package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.RunFile;
import dev.ebb.state.format.RunIndex;
import dev.ebb.state.storage.LocalFile;
import dev.ebb.state.storage.PeerClient;
import dev.ebb.state.storage.RemoteReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An open run. Only {@link #readBlocks} and the immutable fields may be used off the loop. */
final class Run {
  private static final Logger LOG = LoggerFactory.getLogger(Run.class);

  final RunIndex index;
  final LocalFile localFile;
  final DownloadDemand demand = new DownloadDemand();

  /** Only its location changes, and its name until it is uploaded. */
  volatile RunFile file;

  /** The length of the local file's prefix, in blocks, that is not known to be damaged. */
  int localBlockCount;

  boolean isUploaded;

  /** The number of lookups that have queried this run's filter. */
  long probeCount;

  /**
   * Whether the run is uploaded ahead of the first checkpoint that lists it. No merge may replace
   * it until then, because the task's owner deletes only the objects that it has seen listed.
   */
  boolean awaitsListing;

  boolean isBeingBundled;

  /** Whether the run keeps a sparse bundle from being deleted. */
  boolean needsRelocation;

  /** Whether a merge replaced this run, or its store was closed. */
  boolean isReleased;

  Run(RunFile file, RunIndex index, LocalFile localFile) {
    this.file = file;
    this.index = index;
    this.localFile = localFile;
  }

  static List<RunFile> listFiles(List<Run> runs) {
    return runs.stream().map(run -> run.file).toList();
  }

  static long sumSizes(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.file.sizeBytes()).sum();
  }

  static boolean mayContain(List<Run> runs, long hash) {
    for (Run run : runs) {
      if (run.index.mayContain(hash)) {
        return true;
      }
    }
    return false;
  }

  /** Returns a run that retains the same local file, and that no pending work refers to. */
  Run copy(RunFile newFile) {
    localFile.retain();
    var copy = new Run(newFile, index, localFile);
    copy.localBlockCount = localBlockCount;
    return copy;
  }

  boolean isLocal() {
    return localBlockCount == index.getBlockCount();
  }

  boolean isRelocatable() {
    return needsRelocation && isLocal();
  }

  /** Returns whether the local file is only a cache, and no merge, download or peer uses it. */
  boolean isEvictable() {
    return isUploaded && localFile.exists() && !localFile.isShared();
  }

  /** Reads and verifies a half-open range of local blocks, into {@code buffer} if they fit. */
  Bytes readBlocks(int firstBlock, int endBlock, byte[] buffer) throws DamagedRunException {
    int position = index.getPosition(firstBlock);
    int length = index.getPosition(endBlock) - position;
    try {
      return verifyBlocks(
          firstBlock, endBlock, localFile.read(position, fitBuffer(buffer, length), length));
    } catch (IOException e) {
      throw new DamagedRunException(this, firstBlock, e);
    }
  }

  /** Like {@link #readBlocks}, but returns null unless they are in the page cache. */
  @Nullable Bytes tryReadBlocks(int firstBlock, int endBlock) throws DamagedRunException {
    int position = index.getPosition(firstBlock);
    int length = index.getPosition(endBlock) - position;
    try {
      Bytes content = localFile.tryRead(position, new byte[length], length);
      return content == null ? null : verifyBlocks(firstBlock, endBlock, content);
    } catch (IOException e) {
      throw new DamagedRunException(this, firstBlock, e);
    }
  }

  /** Returns a request for a half-open range of blocks, which ends once they are local. */
  RemoteReader.Request createRequest(
      int firstBlock, int endBlock, boolean isUrgent, @Nullable PeerClient peer) {
    int position = index.getPosition(firstBlock);
    int length = index.getPosition(endBlock) - position;
    return new RemoteReader.Request(
        new ObjectRange(file.name(), position, length),
        () -> file.locateRange(position, length),
        isUrgent,
        peer,
        blocks -> index.verifyBlocks(firstBlock, endBlock, blocks),
        () -> !isReleased && localBlockCount < endBlock);
  }

  private Bytes verifyBlocks(int firstBlock, int endBlock, Bytes blocks) throws IOException {
    if (!index.verifyBlocks(firstBlock, endBlock, blocks)) {
      throw new IOException("checksum mismatch");
    }
    return blocks;
  }

  private static byte[] fitBuffer(byte[] buffer, int length) {
    return length <= buffer.length ? buffer : new byte[length];
  }

  /** The local copy of a run is unreadable from some block on. */
  static final class DamagedRunException extends IOException {
    private final Run run;
    private final int block;

    DamagedRunException(Run run, int block, IOException cause) {
      super("local copy of " + run.file.name() + " is damaged at block " + block, cause);
      this.run = run;
      this.block = block;
    }

    /**
     * Has the run downloaded again. If no other copy exists, stops the node, so that its tasks
     * recover from their checkpoints and logs. The exception bypasses the caller, which may be user
     * code.
     */
    void recover(EventLoop loop) {
      if (run.isUploaded) {
        LOG.warn("The {}, downloading it again: {}", getMessage(), String.valueOf(getCause()));
        run.localBlockCount = Math.min(run.localBlockCount, block);
        run.demand.requireDownload();
      } else {
        loop.execute(
            () -> {
              throw new UncheckedIOException(getMessage() + ", and no other copy exists", this);
            });
      }
    }
  }
}
