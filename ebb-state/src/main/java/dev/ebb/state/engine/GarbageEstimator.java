package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.state.format.BloomFilter;
import dev.ebb.state.format.RunIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Estimates how much of each run has expired or is superseded. It probes the newer runs' filters
 * with the last keys of evenly spaced blocks. An entry ends a block with a probability that grows
 * with its size, so the sample is weighted by bytes. While it waits for a filter that is not in
 * memory, its estimates are too low.
 */
final class GarbageEstimator {
  private static final int SAMPLE_COUNT = RunIndex.SAMPLE_COUNT;
  private static final int NOT_SUPERSEDED = Integer.MAX_VALUE;

  /** {@code supersedingRuns} has, for each sample, the index of the first newer run that has it. */
  private record Samples(Run run, int[] supersedingRuns) {}

  private final IndexCache indexCache;
  private final Runnable onFilterRead;
  private final List<Samples> samplesByRun = new ArrayList<>();

  /** The number of oldest runs whose filters have been probed. */
  private int probedCount;

  private boolean isReadingFilter;

  GarbageEstimator(IndexCache indexCache, Runnable onFilterRead) {
    this.indexCache = indexCache;
    this.onFilterRead = onFilterRead;
  }

  /** Follows {@code runs}, oldest first. It queries only the filters after the unchanged prefix. */
  void updateRuns(List<Run> runs) {
    int unchangedCount = 0;
    while (unchangedCount < Math.min(runs.size(), samplesByRun.size())
        && samplesByRun.get(unchangedCount).run.equals(runs.get(unchangedCount))) {
      unchangedCount++;
    }
    samplesByRun.subList(unchangedCount, samplesByRun.size()).clear();
    if (unchangedCount < probedCount) {
      probedCount = unchangedCount;
      for (Samples samples : samplesByRun) {
        int[] superseding = samples.supersedingRuns;
        Arrays.setAll(
            superseding,
            sample -> superseding[sample] < probedCount ? superseding[sample] : NOT_SUPERSEDED);
      }
    }
    for (Run run : runs.subList(unchangedCount, runs.size())) {
      var samples = new Samples(run, new int[SAMPLE_COUNT]);
      Arrays.fill(samples.supersedingRuns, NOT_SUPERSEDED);
      samplesByRun.add(samples);
    }
    probeFilters();
  }

  long estimateGarbageBytes(int runIndex, long expiryTime) {
    Samples samples = samplesByRun.get(runIndex);
    int garbageCount = 0;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      if (samples.supersedingRuns[sample] != NOT_SUPERSEDED
          || samples.run.index.isSampleExpired(sample, expiryTime)) {
        garbageCount++;
      }
    }
    return samples.run.file.sizeBytes() * garbageCount / SAMPLE_COUNT;
  }

  private void probeFilters() {
    while (!isReadingFilter && probedCount < samplesByRun.size()) {
      Run run = samplesByRun.get(probedCount).run;
      if (run.index.isLegacy()) {
        probedCount++;
      } else if (run.resident.hasFilter() || !overlapsOlderRun(run.index)) {
        probeNextRun(run.resident::mayContain);
      } else {
        isReadingFilter = true;
        indexCache.readFilter(run, words -> finishRead(run, words));
      }
    }
  }

  private void finishRead(Run run, Optional<Bytes> words) {
    isReadingFilter = false;
    if (words.isPresent()
        && probedCount < samplesByRun.size()
        && samplesByRun.get(probedCount).run.equals(run)) {
      probeNextRun(
          hash ->
              run.index.isInRange(hash)
                  && BloomFilter.mayContain(words.get(), run.index.getFilterHash(hash)));
    }
    onFilterRead.run();
  }

  private boolean overlapsOlderRun(RunIndex index) {
    return samplesByRun.subList(0, probedCount).stream()
        .map(samples -> samples.run.index)
        .anyMatch(
            older ->
                older.getLastHash() >= index.getFirstHash()
                    && older.getFirstHash() <= index.getLastHash());
  }

  private void probeNextRun(LongPredicate mayContain) {
    for (Samples samples : samplesByRun.subList(0, probedCount)) {
      for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
        if (samples.supersedingRuns[sample] == NOT_SUPERSEDED
            && mayContain.test(samples.run.index.getSampleHash(sample))) {
          samples.supersedingRuns[sample] = probedCount;
        }
      }
    }
    probedCount++;
  }
}
