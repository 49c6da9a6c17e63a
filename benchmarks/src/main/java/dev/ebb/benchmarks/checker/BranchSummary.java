package dev.ebb.benchmarks.checker;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Collection;
import java.util.TreeSet;

/** What one branch of a synthetic pipeline wrote, in a size that does not grow with the run. */
final class BranchSummary {
  /** For each truck and copy, a digest of its samples in their order. */
  private final Long2LongOpenHashMap digestByFlow = new Long2LongOpenHashMap();

  private long sampleCount;
  private long itemCount;
  private long checksum;

  void addSample(int truck, int copy, long timestamp, long digest) {
    long flow = (long) copy << Integer.SIZE | truck;
    long folded = DigestBranch.foldDigest(digestByFlow.get(flow), timestamp);
    digestByFlow.put(flow, DigestBranch.foldDigest(folded, digest));
    sampleCount++;
  }

  void addTotal(long count, long digestSum) {
    itemCount += count;
    checksum += digestSum;
  }

  /** Adds a summary of other trucks. */
  void addAll(BranchSummary other) {
    digestByFlow.putAll(other.digestByFlow);
    sampleCount += other.sampleCount;
    addTotal(other.itemCount, other.checksum);
  }

  static Totals sumTotals(Collection<BranchSummary> summaries) {
    return new Totals(
        summaries.stream().mapToLong(summary -> summary.sampleCount).sum(),
        0,
        summaries.stream().mapToLong(summary -> summary.itemCount).sum(),
        0);
  }

  void compareWith(BranchSummary expected, String branchName, Violations violations) {
    if (itemCount != expected.itemCount || checksum != expected.checksum) {
      violations.add(
          "wrong total",
          "%s: expected %d items with checksum %x, but got %d with %x"
              .formatted(branchName, expected.itemCount, expected.checksum, itemCount, checksum));
    }
    var flows = new TreeSet<>(digestByFlow.keySet());
    flows.addAll(expected.digestByFlow.keySet());
    for (long flow : flows) {
      if (digestByFlow.get(flow) != expected.digestByFlow.get(flow)) {
        violations.add(
            "wrong samples",
            "%s: truck %d, copy %d".formatted(branchName, (int) flow, flow >>> Integer.SIZE));
      }
    }
  }
}
