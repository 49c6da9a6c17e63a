package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.state.format.RunIndex;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Chooses adjacent runs to merge. A merge either halves their bytes or quadruples the size of the
 * run that holds each byte, so cold data is rewritten a bounded number of times. A large run
 * without garbage stays as it is until lookups have spent as much on it as its rewrite would cost.
 */
final class MergePolicy {
  private static final int MIN_GARBAGE_RUN_COUNT = 4;
  private static final int MIN_TIER_RUN_COUNT = 8;
  private static final int MIN_TIER_GROWTH = 4;

  /** What a further run adds to a lookup: cache misses in its filter, and false positives. */
  private static final long PROBE_NANOS = 300;

  private static final long REWRITE_NANOS_PER_BYTE =
      RunBuilder.NANOS_PER_BYTE + BackgroundJob.TRANSFER_NANOS_PER_BYTE;

  /** Bounds the manifests and the open files of a task that is seldom read. */
  static final int MAX_UNMERGED_RUN_COUNT = 100;

  private final int largeRunBytes;

  private final GarbageEstimator garbage = new GarbageEstimator();

  MergePolicy(int largeRunBytes) {
    this.largeRunBytes = largeRunBytes;
  }

  /** A half-open range of indexes into a list of runs. */
  record Range(int start, int end) {}

  /** Chooses among {@code runs}, oldest first, from index {@code firstCandidate} on. */
  Optional<Range> chooseRuns(List<Run> runs, int firstCandidate, int maxRunBytes, long expiryTime) {
    List<RunIndex> indexes = runs.stream().map(run -> run.index).toList();
    garbage.updateRuns(indexes);
    return findMostlyGarbage(indexes, firstCandidate, maxRunBytes, expiryTime)
        .or(() -> findSimilarSizes(runs, firstCandidate, maxRunBytes));
  }

  /**
   * Returns the oldest run of which three quarters have expired. Entries expire about in the order
   * of their writes, so its rewrite leaves the newer runs alone, and seldom needs a tombstone.
   */
  static OptionalInt findExpiredRun(List<Run> runs, long expiryTime) {
    return IntStream.range(0, runs.size())
        .filter(index -> isMostlyExpired(runs.get(index).index, expiryTime))
        .findFirst();
  }

  private static boolean isMostlyExpired(RunIndex run, long expiryTime) {
    return run.hasDeadlines()
        && IntStream.range(0, RunIndex.SAMPLE_COUNT)
                .filter(sample -> run.isSampleExpired(sample, expiryTime))
                .count()
            >= RunIndex.SAMPLE_COUNT / 4 * 3;
  }

  /** Returns the longest suffix in which half of the bytes have expired or are superseded. */
  private Optional<Range> findMostlyGarbage(
      List<RunIndex> runs, int firstCandidate, int maxRunBytes, long expiryTime) {
    Optional<Range> range = Optional.empty();
    long totalBytes = 0;
    long garbageBytes = 0;
    for (int start = runs.size() - 1; start >= firstCandidate; start--) {
      totalBytes += runs.get(start).getDataBytes();
      garbageBytes += garbage.estimateGarbageBytes(start, expiryTime);
      boolean shouldMerge =
          runs.size() - start >= MIN_GARBAGE_RUN_COUNT || garbageBytes > maxRunBytes / 4;
      if (shouldMerge && 2 * garbageBytes >= totalBytes) {
        range = Optional.of(new Range(start, runs.size()));
      }
    }
    return range;
  }

  /** Returns the first range that fits in one run, and of which no run is over a quarter. */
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
        if (end - start >= MIN_TIER_RUN_COUNT
            && totalBytes <= maxRunBytes
            && MIN_TIER_GROWTH * largestBytes <= totalBytes) {
          range = Optional.of(new Range(start, end));
        }
      }
    }
    return range;
  }

  private boolean isWorthRewriting(Run run) {
    long byteCount = run.index.getDataBytes();
    return byteCount < largeRunBytes
        || run.probeCount * PROBE_NANOS >= byteCount * REWRITE_NANOS_PER_BYTE;
  }
}
