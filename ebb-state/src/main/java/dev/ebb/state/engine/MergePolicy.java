package dev.ebb.state.engine;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.state.format.RunIndex;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Chooses adjacent runs to merge. A merge frees a share of their bytes, quadruples the size of the
 * {@link Level} that holds each byte, or has been paid for by lookups, so cold data is rewritten a
 * bounded number of times. A large level without garbage stays as it is until lookups have spent as
 * much on it as its rewrite would cost.
 */
final class MergePolicy {
  private static final int MIN_GARBAGE_RUN_COUNT = 4;
  private static final int MIN_TIER_LEVEL_COUNT = 8;
  private static final int MIN_TIER_GROWTH = 4;

  /** What a further run adds to a lookup: cache misses in its filter, and false positives. */
  private static final long PROBE_NANOS = 300;

  private static final long REWRITE_NANOS_PER_BYTE =
      RunBuilder.NANOS_PER_BYTE + BackgroundJob.TRANSFER_NANOS_PER_BYTE;

  /** Covers what any merge costs: a file, threads and a request. */
  static final long MIN_GAIN_NANOS = 5_000_000;

  /** Bounds the manifests and the open files of a task that is seldom read. */
  static final int MAX_UNMERGED_RUN_COUNT = 100;

  /** By then, the merge of a tier has replaced most small runs. */
  private static final long PURGE_DELAY_NANOS = Duration.ofSeconds(45).toNanos();

  private final StateServices services;
  private final GarbageEstimator garbage;

  /** Creates a policy. {@code garbage} must follow the runs that it chooses from. */
  MergePolicy(StateServices services, GarbageEstimator garbage) {
    this.services = services;
    this.garbage = garbage;
  }

  /** A half-open range of indexes into a list of runs. */
  record Range(int start, int end) {}

  /** Chooses among {@code runs}, oldest first, from index {@code firstCandidate} on. */
  Optional<Range> chooseMerge(List<Run> runs, int firstCandidate, long expiryTime) {
    int maxRunBytes = services.maxRunBytes();
    return findGarbage(runs, firstCandidate, maxRunBytes, expiryTime)
        .or(() -> findSimilarSizes(runs, firstCandidate, Long.MAX_VALUE))
        .or(() -> findCostlyLookups(runs, firstCandidate));
  }

  /** Like {@link #chooseMerge}. Merely to have fewer large runs would not repay their download. */
  Optional<Range> chooseDownloads(List<Run> runs, int firstCandidate, long expiryTime) {
    int largeRunBytes = services.getLargeRunBytes();
    return findGarbage(runs, firstCandidate, largeRunBytes, expiryTime)
        .or(() -> findSimilarSizes(runs, firstCandidate, largeRunBytes));
  }

  /**
   * Returns the oldest run of which three quarters have expired. Entries expire about in the order
   * of their writes, so its rewrite leaves the newer runs alone, and seldom needs a tombstone.
   *
   * <p>A run also qualifies some time after all its entries of one table have expired, however few
   * they are. That bounds how long an expired value stays stored, at one rewrite per table.
   */
  OptionalInt findExpiredRun(List<Run> runs, long expiryTime) {
    OptionalInt oldest = OptionalInt.empty();
    for (int index = runs.size() - 1; index >= 0; index--) {
      Run run = runs.get(index);
      if (isMostlyExpired(run.index, expiryTime) || checkPurgeDelay(run, expiryTime)) {
        oldest = OptionalInt.of(index);
      }
    }
    return oldest;
  }

  /**
   * Starts the delay of {@code run} once its purge time has passed, and returns whether it is over.
   */
  private boolean checkPurgeDelay(Run run, long expiryTime) {
    if (run.index.getPurgeTime() > expiryTime) {
      return false;
    }
    long nowNanos = services.loop().getNanoTime();
    if (run.purgeDueNanos == null) {
      run.purgeDueNanos = nowNanos;
    }
    return nowNanos - run.purgeDueNanos >= PURGE_DELAY_NANOS;
  }

  private static boolean isMostlyExpired(RunIndex run, long expiryTime) {
    return run.hasDeadlines()
        && IntStream.range(0, RunIndex.SAMPLE_COUNT)
                .filter(sample -> run.isSampleExpired(sample, expiryTime))
                .count()
            >= RunIndex.SAMPLE_COUNT / 4 * 3;
  }

  /**
   * Returns the longest suffix in which half of the bytes have expired or are superseded. On a low
   * disk a third suffices, so that the garbage is still below the live size when the merge ends.
   */
  private Optional<Range> findGarbage(
      List<Run> runs, int firstCandidate, int maxRunBytes, long expiryTime) {
    int bytesPerGarbageByte = services.isDiskLow() ? 3 : 2;
    Optional<Range> range = Optional.empty();
    long totalBytes = 0;
    long garbageBytes = 0;
    for (int start = runs.size() - 1; start >= firstCandidate; start--) {
      totalBytes += runs.get(start).file.sizeBytes();
      garbageBytes += garbage.estimateGarbageBytes(start, expiryTime);
      boolean shouldMerge =
          runs.size() - start >= MIN_GARBAGE_RUN_COUNT || garbageBytes > maxRunBytes / 4;
      if (shouldMerge && bytesPerGarbageByte * garbageBytes >= totalBytes) {
        range = Optional.of(new Range(start, runs.size()));
      }
    }
    return range;
  }

  /**
   * Returns the first range of levels within {@code maxBytes} of which none is over a quarter. It
   * exceeds one run only as far as it must.
   */
  private Optional<Range> findSimilarSizes(List<Run> runs, int firstCandidate, long maxBytes) {
    boolean isOverLimit = runs.size() > MAX_UNMERGED_RUN_COUNT;
    List<Level> levels = groupRuns(runs, firstCandidate);
    Optional<Range> range = Optional.empty();
    for (int start = 0; start < levels.size() && range.isEmpty(); start++) {
      long totalBytes = 0;
      long largestBytes = 0;
      for (int end = start + 1; end <= levels.size(); end++) {
        Level level = levels.get(end - 1);
        long levelBytes = level.getDataBytes();
        totalBytes += levelBytes;
        largestBytes = Math.max(largestBytes, levelBytes);
        if (totalBytes > (range.isPresent() ? Math.min(maxBytes, services.maxRunBytes()) : maxBytes)
            || !(isOverLimit || isWorthRewriting(level))) {
          break;
        }
        if (end - start >= MIN_TIER_LEVEL_COUNT && MIN_TIER_GROWTH * largestBytes <= totalBytes) {
          range = Optional.of(toRange(runs, levels.subList(start, end)));
        }
      }
    }
    return range;
  }

  /** Returns the levels whose merge would by now have saved lookups the most beyond its cost. */
  private Optional<Range> findCostlyLookups(List<Run> runs, int firstCandidate) {
    List<Level> levels = groupRuns(runs, firstCandidate);
    long[] lookupNanos = sumByLevel(levels, LookupCosts::getLookupNanos);
    long[] rewriteNanos = sumByLevel(levels, LookupCosts::estimateRewriteNanos);
    Optional<Range> range = Optional.empty();
    long bestGainNanos = MIN_GAIN_NANOS;
    for (int start = 0; start < levels.size(); start++) {
      long gainNanos = 0;
      long remainingLookupNanos = 0;
      for (int end = start + 1; end <= levels.size(); end++) {
        gainNanos += lookupNanos[end - 1] - rewriteNanos[end - 1];
        remainingLookupNanos = Math.max(remainingLookupNanos, lookupNanos[end - 1]);
        if (gainNanos - remainingLookupNanos > bestGainNanos) {
          bestGainNanos = gainNanos - remainingLookupNanos;
          range = Optional.of(toRange(runs, levels.subList(start, end)));
        }
      }
    }
    return range;
  }

  private boolean isWorthRewriting(Level level) {
    long byteCount = level.getDataBytes();
    return byteCount < services.getLargeRunBytes()
        || level.sumOverRuns(run -> run.resident.probeCount) * PROBE_NANOS
            >= byteCount * REWRITE_NANOS_PER_BYTE;
  }

  private List<Level> groupRuns(List<Run> runs, int start) {
    return Level.groupRuns(runs.subList(start, runs.size()), services.maxRunBytes());
  }

  private static long[] sumByLevel(List<Level> levels, ToLongFunction<Run> property) {
    return levels.stream().mapToLong(level -> level.sumOverRuns(property)).toArray();
  }

  private static Range toRange(List<Run> runs, List<Level> levels) {
    return new Range(
        runs.indexOf(levels.getFirst().runs().getFirst()),
        runs.indexOf(levels.getLast().runs().getLast()) + 1);
  }
}
