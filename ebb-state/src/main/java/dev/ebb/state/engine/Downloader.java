package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.state.format.IndexPage;
import dev.ebb.state.format.RunRange;
import dev.ebb.state.storage.RemoteReader.Purpose;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies runs to the local disk with spare CPU time, as far as their {@link DownloadDemand}
 * justifies it, and the most rewarding one first. While block reads saturate the worker, it has no
 * spare time until the downloads end, so they are not paced.
 */
final class Downloader {
  private static final Logger LOG = LoggerFactory.getLogger(Downloader.class);
  static final int CHUNK_BYTES = 256 << 10;
  private static final int SYNC_INTERVAL_BYTES = 1 << 20;
  private static final int UNPACED_CHUNK_BYTES = 4_000_000;
  private static final int MAX_CHUNK_COUNT = 4;
  private static final int MAX_URGENT_BYTES_PER_TASK = 8 << 20;
  private static final Duration DISK_RETRY_DELAY = Duration.ofSeconds(10);

  private final StateServices services;

  /** The tasks, each with the action to run when one of its runs has become local. */
  private final Map<RunSet, Runnable> tasks = new LinkedHashMap<>();

  private final Set<Run> busyRuns = new HashSet<>();

  /** The busy runs of {@link #tryCopyChunk}, each with its callback. */
  private final Map<Run, Runnable> replicatedRuns = new HashMap<>();

  private boolean isWaiting;

  Downloader(StateServices services) {
    this.services = services;
  }

  void addTask(RunSet runSet, Runnable onRunLocal) {
    tasks.put(runSet, onRunLocal);
    if (runSet.peer == null) {
      downloadNewestRuns(runSet);
    }
    startDownloads();
  }

  /**
   * A recovered task has nothing cached, and its replay is about to read most of its newest runs.
   * To copy them whole costs less than to fetch their blocks one by one, so it is not paced.
   */
  private void downloadNewestRuns(RunSet runSet) {
    long byteCount = 0;
    for (Run run : runSet.getRuns().reversed()) {
      byteCount += run.index.getDataBytes();
      if (byteCount <= MAX_URGENT_BYTES_PER_TASK && !run.isLocal()) {
        startUrgentChunk(runSet, run);
      }
    }
  }

  /**
   * Copies the next chunk of a run that a recovery or a long transaction keeps reading. Clients
   * wait for those, and their reads leave no spare CPU time, so this is not paced.
   */
  void downloadUrgently(RunSet runSet, Run run) {
    if (isCopyable(run) && getBenefitRatio(run) >= 1) {
      startUrgentChunk(runSet, run);
    }
  }

  /** Starts to copy the next chunk of {@code run}, unless it is local, released or being copied. */
  boolean tryCopyChunk(RunSet runSet, Run run, Runnable onEnded) {
    if (!isCopyable(run)) {
      return false;
    }
    reserveRun(run);
    replicatedRuns.put(run, onEnded);
    readChunk(new Chunk(runSet, run, run.localBlockCount, CHUNK_BYTES, false));
    return true;
  }

  void removeTask(RunSet runSet) {
    tasks.remove(runSet);
  }

  void startDownloads() {
    if (!isWaiting && busyRuns.size() - replicatedRuns.size() < MAX_CHUNK_COUNT) {
      findBestChunk().ifPresent(this::submitChunk);
    }
  }

  private static double getBenefitRatio(Run run) {
    return run.demand.getBenefitRatio(run.estimateMissingBytes());
  }

  private boolean isCopyable(Run run) {
    return !run.isLocal() && !run.isReleased && !busyRuns.contains(run);
  }

  private Optional<Chunk> findBestChunk() {
    boolean isSaturated = services.remoteReader().isSaturated();
    boolean allowsOptional = isSaturated || services.scheduler().hasSpareTime();
    int chunkBytes = isSaturated ? UNPACED_CHUNK_BYTES : CHUNK_BYTES;
    Chunk best = null;
    double bestRatio = 1;
    for (RunSet runSet : tasks.keySet()) {
      for (Run run : runSet.getRuns()) {
        if (run.isLocal() || busyRuns.contains(run)) {
          continue;
        }
        double ratio =
            (allowsOptional ? getBenefitRatio(run) : 0) + (run.demand.isRequired() ? 1 : 0);
        if (ratio >= bestRatio) {
          bestRatio = ratio;
          best = new Chunk(runSet, run, run.localBlockCount, chunkBytes, false);
        }
      }
    }
    return Optional.ofNullable(best);
  }

  private void submitChunk(Chunk chunk) {
    reserveRun(chunk.run());
    isWaiting = true;
    BackgroundJob job = services.scheduler().createJob(Priority.CACHING);
    if (services.remoteReader().isSaturated()) {
      job.setDeadline(Duration.ZERO);
    }
    job.submitStep(
        chunk.estimateByteCount() * BackgroundJob.TRANSFER_NANOS_PER_BYTE,
        () -> {
          isWaiting = false;
          readChunk(chunk);
          startDownloads();
        });
  }

  private void startUrgentChunk(RunSet runSet, Run run) {
    reserveRun(run);
    readChunk(new Chunk(runSet, run, run.localBlockCount, MAX_URGENT_BYTES_PER_TASK, true));
  }

  private void reserveRun(Run run) {
    busyRuns.add(run);
    run.localFile.retain();
  }

  private void readChunk(Chunk chunk) {
    Run run = chunk.run();
    int pageNumber = run.index.getPageOfBlock(chunk.firstBlock());
    IndexPage page = run.resident.getPage(pageNumber);
    if (page != null) {
      readBlocks(chunk, page);
      return;
    }
    services
        .indexCache()
        .loadPage(
            run,
            pageNumber,
            chunk.runSet().peer,
            result ->
                result.ifPresentOrElse(loaded -> readBlocks(chunk, loaded), () -> finish(chunk)));
  }

  private void readBlocks(Chunk chunk, IndexPage page) {
    Run run = chunk.run();
    int endBlock = page.findEndBlock(chunk.firstBlock(), chunk.maxBytes());
    RunRange blocks = page.getRange(chunk.firstBlock(), endBlock);
    // The index comes last, so that a partial file is never taken for a complete one.
    RunRange range =
        endBlock == run.index.getBlockCount() ? blocks.append(run.getIndexRange()) : blocks;
    services
        .remoteReader()
        .read(
            run.createRequest(
                range,
                chunk.isUrgent() ? Purpose.BLOCKING : Purpose.DOWNLOAD,
                chunk.runSet().peer,
                () -> run.localBlockCount < endBlock),
            result ->
                result.ifPresentOrElse(
                    content -> writeChunk(chunk, range.position(), content, endBlock),
                    () -> finish(chunk)));
  }

  private void writeChunk(Chunk chunk, int position, Bytes content, int endBlock) {
    long reservedBytes =
        chunk.run().needsRelocation ? DiskReserves.MERGE_BYTES : DiskReserves.DOWNLOAD_BYTES;
    services
        .background()
        .run(
            () -> {
              services.files().requireSpace(reservedBytes);
              DiskFile file = chunk.run().localFile.open();
              file.write(content.toByteBuffer(), position);
              // The kernel would otherwise write hundreds of megabytes at once, and delay the log.
              if (!chunk.isUrgent()
                  && position % SYNC_INTERVAL_BYTES + content.length() >= SYNC_INTERVAL_BYTES) {
                file.sync();
              }
              return chunk;
            },
            _ -> onWritten(chunk, endBlock, content.length()),
            failure -> {
              LOG.warn("Cannot copy {} to disk: {}", chunk.run().file.name(), failure.toString());
              services.background().schedule(DISK_RETRY_DELAY, () -> finish(chunk));
            });
  }

  private void onWritten(Chunk chunk, int endBlock, int byteCount) {
    Run run = chunk.run();
    // A read may have found an earlier block damaged meanwhile.
    if (run.localBlockCount == chunk.firstBlock()) {
      run.localBlockCount = endBlock;
    }
    if (chunk.isUrgent() && !run.isLocal() && byteCount < chunk.maxBytes()) {
      // The chunk ended with its index page.
      readChunk(
          new Chunk(chunk.runSet(), run, run.localBlockCount, chunk.maxBytes() - byteCount, true));
      return;
    }
    Runnable onRunLocal = tasks.get(chunk.runSet());
    if (run.isLocal() && onRunLocal != null) {
      onRunLocal.run();
    }
    finish(chunk);
  }

  private void finish(Chunk chunk) {
    chunk.run().localFile.release();
    busyRuns.remove(chunk.run());
    Runnable next = replicatedRuns.remove(chunk.run());
    if (next == null) {
      startDownloads();
    } else {
      next.run();
    }
  }

  private record Chunk(RunSet runSet, Run run, int firstBlock, int maxBytes, boolean isUrgent) {
    int estimateByteCount() {
      return Math.min(maxBytes, run.index.getDataBytes() - run.index.estimatePosition(firstBlock));
    }
  }
}
