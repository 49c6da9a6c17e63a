package dev.ebb.state;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.state.storage.LoopLoad;
import dev.ebb.state.storage.RemoteReader;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies runs to the local disk at a rate that follows the worker's spare capacity. Each task's
 * newest run comes first, and among tasks the shortest remainder, because small new runs hold the
 * hot entries.
 */
final class Downloader {
  private static final Logger LOG = LoggerFactory.getLogger(Downloader.class);
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int MAX_CHUNK_COUNT = 4;

  // From 33 MB/s down to 4 MB/s. On a small VM, the top rate takes half of the core.
  private static final double MIN_NANOS_PER_BYTE = 30;
  private static final double MAX_NANOS_PER_BYTE = 250;
  private static final double SPEED_UP_FACTOR = 1.05;
  private static final double SLOW_DOWN_FACTOR = 1.5;

  private static final Duration DISK_RETRY_DELAY = Duration.ofSeconds(10);

  private final StateServices services;
  private final LoopLoad load;

  /** The tasks, each with the action to run when one of its runs has become local. */
  private final Map<RunSet, Runnable> tasks = new LinkedHashMap<>();

  private final Set<Run> busyRuns = new HashSet<>();
  private double nanosPerByte = MAX_NANOS_PER_BYTE;
  private long nextStartNanos;
  private boolean isWaiting;

  Downloader(StateServices services, LoopLoad load) {
    this.load = load;
    this.services = services;
    nextStartNanos = services.loop().getNanoTime();
  }

  void addTask(RunSet runSet, Runnable onRunLocal) {
    tasks.put(runSet, onRunLocal);
    startDownloads();
  }

  void removeTask(RunSet runSet) {
    tasks.remove(runSet);
  }

  void startDownloads() {
    while (!isWaiting && busyRuns.size() < MAX_CHUNK_COUNT) {
      Optional<Chunk> next =
          tasks.keySet().stream()
              .flatMap(runSet -> findNextChunk(runSet).stream())
              .min(Comparator.comparingInt(Chunk::getRemainingBytes));
      if (next.isEmpty()) {
        return;
      }
      long now = services.loop().getNanoTime();
      if (nextStartNanos - now > 0) {
        isWaiting = true;
        services.background().schedule(Duration.ofNanos(nextStartNanos - now), this::resume);
      } else {
        readChunk(next.get(), now);
      }
    }
  }

  private void resume() {
    isWaiting = false;
    startDownloads();
  }

  private Optional<Chunk> findNextChunk(RunSet runSet) {
    for (Run run : runSet.getRuns().reversed()) {
      if (!run.isLocal() && !busyRuns.contains(run)) {
        int firstBlock = run.localBlockCount;
        return Optional.of(
            new Chunk(runSet, run, firstBlock, run.index.findEndBlock(firstBlock, CHUNK_BYTES)));
      }
    }
    return Optional.empty();
  }

  private void readChunk(Chunk chunk, long now) {
    Run run = chunk.run();
    busyRuns.add(run);
    run.localFile.retain();
    RemoteReader.Request request =
        run.createRequest(chunk.firstBlock(), chunk.endBlock(), chunk.runSet().peer);
    double factor = load.hasSpareCapacity() ? 1 / SPEED_UP_FACTOR : SLOW_DOWN_FACTOR;
    nanosPerByte = Math.clamp(nanosPerByte * factor, MIN_NANOS_PER_BYTE, MAX_NANOS_PER_BYTE);
    nextStartNanos = now + (long) (request.length() * nanosPerByte);
    services
        .remoteReader()
        .read(
            request,
            result ->
                result.ifPresentOrElse(blocks -> writeChunk(chunk, blocks), () -> finish(chunk)));
  }

  private void writeChunk(Chunk chunk, Bytes blocks) {
    services
        .background()
        .run(
            () -> {
              services.files().requireSpace(DiskReserves.DOWNLOAD_BYTES);
              chunk.write(blocks);
              return chunk;
            },
            this::onWritten,
            failure -> {
              LOG.warn("Cannot copy {} to disk: {}", chunk.run().file.name(), failure.toString());
              nextStartNanos = services.loop().getNanoTime() + DISK_RETRY_DELAY.toNanos();
              finish(chunk);
            });
  }

  private void onWritten(Chunk chunk) {
    Run run = chunk.run();
    // A read may have found an earlier block damaged meanwhile.
    if (run.localBlockCount == chunk.firstBlock()) {
      run.localBlockCount = chunk.endBlock();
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
    startDownloads();
  }

  private record Chunk(RunSet runSet, Run run, int firstBlock, int endBlock) {
    int getRemainingBytes() {
      return run.index.getDataBytes() - run.index.getPosition(firstBlock);
    }

    /** Writes the index last, so that a partial file is never taken for a complete one. */
    void write(Bytes blocks) throws IOException {
      DiskFile file = run.localFile.open();
      file.write(blocks.toByteBuffer(), run.index.getPosition(firstBlock));
      if (endBlock == run.index.getBlockCount()) {
        file.write(run.index.encode().toByteBuffer(), run.index.getDataBytes());
      }
    }
  }
}
