package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Downloads the runs that nothing has asked for, of a worker's tasks and standbys. Each run is then
 * on two disks, so that a task needs no object store even after a failover. It uses only idle time
 * and spare disk space. See journal/decisions/runs-on-two-disks.md.
 */
final class RunReplicator {
  /** A smaller chunk costs about this much in requests and file operations. */
  private static final int MIN_CHUNK_BYTES = 64 << 10;

  private static final int MAX_CHUNK_COUNT = 4;

  /**
   * Above this load, copies keep to 0.5 MB/s. They would fill every worker for hours, and the
   * kernel's part of their cost looks like demand to the planner.
   */
  private static final double MAX_FULL_RATE_LOAD = 0.5;

  private static final long LOADED_NANOS_PER_BYTE = 10 * BackgroundJob.MAX_NANOS_PER_BYTE;

  /** An owner's run may have no other copy, and most lookups end in the small, new runs. */
  private static final Comparator<Candidate> COPY_ORDER =
      Comparator.comparing(Candidate::isStandby)
          .thenComparingInt(candidate -> candidate.run.estimateMissingBytes());

  private record Candidate(RunSet runSet, Run run, boolean isStandby) {}

  private final StateServices services;
  private final Downloader downloader;
  private final Supplier<List<CachedTaskStore>> stores;
  private final BackgroundJob job;
  private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();
  private int chunkCount;
  private boolean isWaiting;

  RunReplicator(
      StateServices services, Downloader downloader, Supplier<List<CachedTaskStore>> stores) {
    this.services = services;
    this.downloader = downloader;
    this.stores = stores;
    job = services.scheduler().createJob(Priority.REPLICATION);
  }

  /** Call it once a second. */
  void tick() {
    long nowNanos = services.loop().getNanoTime();
    candidates.clear();
    stores.get().stream()
        .flatMap(store -> listCandidates(store, nowNanos))
        .sorted(COPY_ORDER)
        .forEach(candidates::add);
    submitChunk();
  }

  private static Stream<Candidate> listCandidates(CachedTaskStore store, long nowNanos) {
    return store.findReplicatedRuns(nowNanos).stream()
        .flatMap(
            runSet ->
                runSet.getRuns().stream()
                    .filter(run -> !run.isLocal() && !store.isArchival(run))
                    .map(run -> new Candidate(runSet, run, store.isStandby())));
  }

  private void submitChunk() {
    if (isWaiting
        || chunkCount == MAX_CHUNK_COUNT
        || services.files().getLastUsableBytes() < DiskReserves.REPLICATION_BYTES
        || candidates.isEmpty()) {
      return;
    }
    Candidate candidate = candidates.remove();
    int byteCount =
        Math.clamp(candidate.run.estimateMissingBytes(), MIN_CHUNK_BYTES, Downloader.CHUNK_BYTES);
    isWaiting = true;
    job.submitStep(
        byteCount * DownloadDemand.DOWNLOAD_NANOS_PER_BYTE, () -> startChunk(candidate, byteCount));
  }

  private void startChunk(Candidate candidate, int byteCount) {
    if (downloader.tryCopyChunk(candidate.runSet, candidate.run, () -> onChunkEnded(candidate))) {
      chunkCount++;
    }
    // An idle worker's budget would allow bursts that delay its log and the tasks of its peers.
    long nanosPerByte =
        services.scheduler().getWorkerLoad() <= MAX_FULL_RATE_LOAD
            ? BackgroundJob.MAX_NANOS_PER_BYTE
            : LOADED_NANOS_PER_BYTE;
    services
        .background()
        .schedule(
            Duration.ofNanos(byteCount * nanosPerByte),
            () -> {
              isWaiting = false;
              submitChunk();
            });
  }

  private void onChunkEnded(Candidate candidate) {
    chunkCount--;
    if (!candidate.run.isLocal() && !candidate.run.isReleased) {
      candidates.addFirst(candidate);
    }
    submitChunk();
  }
}
