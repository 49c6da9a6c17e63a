package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.state.format.RunIndex;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Chooses adjacent runs to merge. A merge either halves their bytes or doubles the size of the run
 * that holds each byte, so cold data is rewritten a bounded number of times. A large run without
 * garbage stays as it is until lookups have spent as much on it as its rewrite would cost.
 */
final class MergePolicy {
  private static final int MIN_RUN_COUNT = 4;
  private static final int SAMPLE_COUNT = Long.SIZE;

  /** What a further run adds to a lookup: cache misses in its filter, and false positives. */
  private static final long PROBE_NANOS = 300;

  private static final long REWRITE_NANOS_PER_BYTE =
      RunBuilder.NANOS_PER_BYTE + BackgroundJob.TRANSFER_NANOS_PER_BYTE;

  /** Bounds the manifests and the open files of a task that is seldom read. */
  static final int MAX_UNMERGED_RUN_COUNT = 100;

  private final int largeRunBytes;

  /** For each large run, the samples that newer large runs contain. Those runs rarely change. */
  private final Map<RunIndex, Long> supersededSamples = new HashMap<>();

  private List<RunIndex> sampledRuns = List.of();

  MergePolicy(int largeRunBytes) {
    this.largeRunBytes = largeRunBytes;
  }

  /** A half-open range of indexes into a list of runs. */
  record Range(int start, int end) {}

  /** Chooses among {@code runs}, oldest first, from index {@code firstCandidate} on. */
  Optional<Range> chooseRuns(List<Run> runs, int firstCandidate, int maxRunBytes) {
    List<RunIndex> indexes = runs.stream().map(run -> run.index).toList();
    List<RunIndex> largeRuns = indexes.stream().filter(this::isLarge).toList();
    if (!largeRuns.equals(sampledRuns)) {
      sampledRuns = largeRuns;
      supersededSamples.clear();
    }
    return findMostlyGarbage(indexes, firstCandidate, maxRunBytes)
        .or(() -> findSimilarSizes(runs, firstCandidate, maxRunBytes));
  }

  /** Returns the longest suffix in which newer runs supersede half of the bytes. */
  private Optional<Range> findMostlyGarbage(
      List<RunIndex> runs, int firstCandidate, int maxRunBytes) {
    Optional<Range> range = Optional.empty();
    long totalBytes = 0;
    long garbageBytes = 0;
    for (int start = runs.size() - 1; start >= firstCandidate; start--) {
      totalBytes += runs.get(start).getDataBytes();
      garbageBytes += estimateGarbageBytes(runs.get(start), runs.subList(start + 1, runs.size()));
      boolean shouldMerge = runs.size() - start >= MIN_RUN_COUNT || garbageBytes > maxRunBytes / 4;
      if (shouldMerge && 2 * garbageBytes >= totalBytes) {
        range = Optional.of(new Range(start, runs.size()));
      }
    }
    return range;
  }

  /** Returns the first range that fits in one run, and of which no run is more than half. */
  private Optional<Range> findSimilarSizes(List<Run> runs, int firstCandidate, int maxRunBytes) {
    Optional<Range> range = Optional.empty();
    for (int start = firstCandidate; start < runs.size() && range.isEmpty(); start++) {
      long totalBytes = 0;
      long largestBytes = 0;
      for (int end = start + 1; end <= runs.size() && totalBytes <= maxRunBytes; end++) {
        Run run = runs.get(end - 1);
        if (runs.size() <= MAX_UNMERGED_RUN_COUNT && !isWorthRewriting(run)) {
          break;
        }
        int runBytes = run.index.getDataBytes();
        totalBytes += runBytes;
        largestBytes = Math.max(largestBytes, runBytes);
        if (end - start >= MIN_RUN_COUNT
            && totalBytes <= maxRunBytes
            && 2 * largestBytes <= totalBytes) {
          range = Optional.of(new Range(start, end));
        }
      }
    }
    return range;
  }

  private boolean isWorthRewriting(Run run) {
    return !isLarge(run.index)
        || run.probeCount * PROBE_NANOS >= run.index.getDataBytes() * REWRITE_NANOS_PER_BYTE;
  }

  private long estimateGarbageBytes(RunIndex run, List<RunIndex> newerRuns) {
    long samples = 0;
    List<RunIndex> uncachedRuns = newerRuns;
    if (isLarge(run)) {
      samples =
          supersededSamples.computeIfAbsent(
              run,
              _ -> findSupersededSamples(run, newerRuns.stream().filter(this::isLarge).toList()));
      uncachedRuns = newerRuns.stream().filter(newer -> !isLarge(newer)).toList();
    }
    samples |= findSupersededSamples(run, uncachedRuns);
    return (long) run.getDataBytes() * Long.bitCount(samples) / SAMPLE_COUNT;
  }

  private boolean isLarge(RunIndex run) {
    return run.getDataBytes() >= largeRunBytes;
  }

  /**
   * Returns a bit per sample. It probes the newer filters with the last keys of evenly spaced
   * blocks. An entry ends a block with a probability that grows with its size, so the sample is
   * weighted by bytes.
   */
  private static long findSupersededSamples(RunIndex run, List<RunIndex> newerRuns) {
    long samples = 0;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      int position = (int) ((long) run.getDataBytes() * sample / SAMPLE_COUNT);
      long hash = run.getLastHash(run.findBlockAt(position));
      for (RunIndex newerRun : newerRuns) {
        if (newerRun.mayContain(hash)) {
          samples |= 1L << sample;
          break;
        }
      }
    }
    return samples;
  }
}
