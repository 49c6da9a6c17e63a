package dev.ebb.state.engine;

import dev.ebb.state.format.RunIndex;
import java.util.ArrayList;
import java.util.List;

/**
 * Estimates how much of each run has expired or is superseded. It probes the newer runs' filters
 * with the last keys of evenly spaced blocks. An entry ends a block with a probability that grows
 * with its size, so the sample is weighted by bytes.
 */
final class GarbageEstimator {
  private static final int SAMPLE_COUNT = RunIndex.SAMPLE_COUNT;
  private static final int NOT_SUPERSEDED = Integer.MAX_VALUE;

  /** {@code supersedingRuns} has, for each hash, the index of the first newer run that has it. */
  private record Samples(RunIndex run, long[] hashes, int[] supersedingRuns) {}

  private final List<Samples> samplesByRun = new ArrayList<>();

  /** Follows {@code runs}, oldest first. It queries only the filters after the unchanged prefix. */
  void updateRuns(List<RunIndex> runs) {
    int unchangedCount = 0;
    while (unchangedCount < Math.min(runs.size(), samplesByRun.size())
        && samplesByRun.get(unchangedCount).run.equals(runs.get(unchangedCount))) {
      unchangedCount++;
    }
    samplesByRun.subList(unchangedCount, samplesByRun.size()).clear();
    runs.subList(unchangedCount, runs.size()).forEach(run -> samplesByRun.add(takeSamples(run)));
    for (int index = 0; index < runs.size(); index++) {
      probeFilters(samplesByRun.get(index), runs, Math.max(index + 1, unchangedCount));
    }
  }

  long estimateGarbageBytes(int runIndex, long expiryTime) {
    Samples samples = samplesByRun.get(runIndex);
    int garbageCount = 0;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      if (samples.supersedingRuns[sample] != NOT_SUPERSEDED
          || samples.run.isSampleExpired(sample, expiryTime)) {
        garbageCount++;
      }
    }
    return (long) samples.run.getDataBytes() * garbageCount / SAMPLE_COUNT;
  }

  private static Samples takeSamples(RunIndex run) {
    var samples = new Samples(run, new long[SAMPLE_COUNT], new int[SAMPLE_COUNT]);
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      samples.hashes[sample] = run.getLastHash(run.getSampleBlock(sample));
      samples.supersedingRuns[sample] = NOT_SUPERSEDED;
    }
    return samples;
  }

  private static void probeFilters(Samples samples, List<RunIndex> runs, int firstRun) {
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      if (samples.supersedingRuns[sample] >= firstRun) {
        int run = firstRun;
        while (run < runs.size() && !runs.get(run).mayContain(samples.hashes[sample])) {
          run++;
        }
        samples.supersedingRuns[sample] = run < runs.size() ? run : NOT_SUPERSEDED;
      }
    }
  }
}
