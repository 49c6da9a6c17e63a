package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.RunFile;
import dev.ebb.state.format.RunIndex;
import dev.ebb.state.format.RunRange;
import dev.ebb.state.storage.LocalFile;
import dev.ebb.state.storage.LocalFiles;
import dev.ebb.state.storage.PeerClient;
import dev.ebb.state.storage.RemoteReader;
import dev.ebb.state.storage.RemoteReader.Purpose;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An open run. Only its blocking reads, and its final and volatile fields, may be used off the
 * loop.
 */
final class Run implements RunRange.Reader {
  private static final Logger LOG = LoggerFactory.getLogger(Run.class);

  final RunIndex index;
  final ResidentIndex resident;
  final LocalFile localFile;
  final DownloadDemand demand = new DownloadDemand();

  /** Only its location changes, and its name until it is uploaded. */
  volatile RunFile file;

  /** The length of the local file's prefix, in blocks, that is not known to be damaged. */
  volatile int localBlockCount;

  volatile boolean isUploaded;

  /**
   * Whether the run is uploaded ahead of the first checkpoint that lists it. No merge may replace
   * it until then, because the task's owner deletes only the objects that it has seen listed.
   */
  boolean awaitsListing;

  boolean isBeingBundled;

  /** Whether a checkpoint of this store lists the run, which may not be uploaded yet. */
  boolean isCaptured;

  /** Whether the run keeps a sparse bundle from being deleted. */
  boolean needsRelocation;

  /** The loop's time at which {@link RunIndex#getPurgeTime} was first seen to have passed. */
  @Nullable Long purgeDueNanos;

  /** Whether a merge replaced this run, or its store was closed. */
  boolean isReleased;

  Run(RunFile file, ResidentIndex resident) {
    this.file = file;
    this.resident = resident;
    index = resident.index;
    localFile = resident.localFile;
  }

  static List<RunFile> listFiles(List<Run> runs) {
    return runs.stream().map(run -> run.file).toList();
  }

  static long sumSizes(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.file.sizeBytes()).sum();
  }

  static boolean mayContain(List<Run> runs, long hash) {
    for (Run run : runs) {
      if (run.resident.mayContain(hash)) {
        return true;
      }
    }
    return false;
  }

  /** Returns a run that retains the same local file, and that no pending work refers to. */
  Run copy(RunFile newFile) {
    localFile.retain();
    var copy = new Run(newFile, resident);
    copy.localBlockCount = localBlockCount;
    return copy;
  }

  boolean isLocal() {
    return localBlockCount == index.getBlockCount();
  }

  int estimateMissingBytes() {
    return index.getDataBytes() - index.estimatePosition(localBlockCount);
  }

  /** Gives up the local file. It remains for other workers if a checkpoint may list the run. */
  void release() {
    isReleased = true;
    if (isUploaded || isCaptured) {
      localFile.releaseForPeers();
    } else {
      localFile.discard();
    }
  }

  boolean isRelocatable() {
    return needsRelocation && isLocal();
  }

  /** Returns whether the local file is only a cache, and no upload, download or peer uses it. */
  boolean isEvictable() {
    return isUploaded && localFile.exists() && !localFile.isShared();
  }

  /** Deletes the local copy of this uploaded run. */
  void evict(LocalFiles files) {
    localBlockCount = 0;
    demand.clearDemand();
    files.evict(localFile);
  }

  RunRange getIndexRange() {
    return new RunRange(
        index.getDataBytes(), file.indexBytes(), index.getBlockCount() - 1, file::matchesIndex);
  }

  /** Reads the local copy. It blocks. */
  @Override
  public Bytes read(RunRange range, byte[] buffer) throws DamagedRunException {
    try {
      return range.verifyContent(
          localFile.read(range.position(), range.fitBuffer(buffer), range.length()), file.name());
    } catch (IOException e) {
      throw new DamagedRunException(this, range.firstBlock(), e);
    }
  }

  /** Like {@link #read}, but uses {@code objects} if the local copy is absent or damaged. */
  Bytes readAnyCopy(RunRange range, byte[] buffer, ObjectStore objects) throws IOException {
    if (isLocal()) {
      try {
        return read(range, buffer);
      } catch (DamagedRunException damage) {
        if (!isUploaded) {
          throw damage;
        }
      }
    }
    return file.readRange(objects, range, buffer);
  }

  /** Like {@link #read}, but returns null unless the range is in the page cache. */
  @Nullable Bytes tryRead(RunRange range) throws DamagedRunException {
    try {
      Bytes content = localFile.tryRead(range.position(), new byte[range.length()], range.length());
      return content == null ? null : range.verifyContent(content, file.name());
    } catch (IOException e) {
      throw new DamagedRunException(this, range.firstBlock(), e);
    }
  }

  /**
   * Like {@link #tryRead(RunRange)}, but starts the recovery of a damaged copy and returns null.
   */
  @Nullable Bytes tryRead(RunRange range, EventLoop loop) {
    try {
      return tryRead(range);
    } catch (DamagedRunException damage) {
      damage.recover(loop);
      return null;
    }
  }

  /** Returns a request that ends once the run is released, or {@code isNeeded} is false. */
  RemoteReader.Request createRequest(
      RunRange range, Purpose purpose, @Nullable PeerClient peer, BooleanSupplier isNeeded) {
    return new RemoteReader.Request(
        new ObjectRange(file.name(), range.position(), range.length()),
        () -> file.locateRange(range.position(), range.length()),
        purpose,
        peer,
        range.isIntact(),
        () -> !isReleased && isNeeded.getAsBoolean());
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
