package dev.ebb.worker.output;

import dev.ebb.cluster.trace.Trace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The slices of one block, which must not leave before that block is durable. */
public final class HeldSlices {
  private final List<Channel.QueuedSlice> slices = new ArrayList<>();
  private final long[] recordCountsByChain;

  HeldSlices(int chainCount) {
    recordCountsByChain = new long[chainCount];
  }

  /** Sends {@code trace} to each target chain, with the slice that holds a random record. */
  public void attachTrace(Trace trace, RandomGenerator random) {
    long[] recordsToSkip = new long[recordCountsByChain.length];
    Arrays.setAll(recordsToSkip, chain -> random.nextLong(Math.max(1, recordCountsByChain[chain])));
    for (Channel.QueuedSlice queued : slices) {
      int chain = queued.slice.target().chain();
      if (recordsToSkip[chain] >= 0 && recordsToSkip[chain] < queued.slice.recordCount()) {
        queued.trace = trace.withWeight(recordCountsByChain[chain]);
      }
      recordsToSkip[chain] -= queued.slice.recordCount();
    }
  }

  public void releaseSlices() {
    for (Channel.QueuedSlice queued : slices) {
      queued.release();
    }
  }

  void addSlice(Channel.QueuedSlice queued) {
    slices.add(queued);
    recordCountsByChain[queued.slice.target().chain()] += queued.slice.recordCount();
  }
}
