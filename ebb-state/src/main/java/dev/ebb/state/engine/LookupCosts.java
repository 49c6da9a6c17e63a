package dev.ebb.state.engine;

import java.util.List;

/** Compares the CPU time that lookups spend on further runs with that of a merge of those. */
final class LookupCosts {
  /** A cache miss in a filter, which overlaps with those in the other filters. */
  private static final long PROBE_NANOS = 60;

  /** A read of a block from the page cache, and a search of it. */
  private static final long READ_NANOS = 3000;

  private static final long REWRITE_NANOS_PER_ENTRY = 60;

  private LookupCosts() {}

  /** Returns what lookups have spent on {@code run} without finding their keys. */
  static long getLookupNanos(Run run) {
    return getLookupNanos(run.resident);
  }

  static long getLookupNanos(ResidentIndex index) {
    return index.probeCount * PROBE_NANOS + index.wastedReadCount * READ_NANOS;
  }

  static long sumLookupNanos(List<Run> runs) {
    return runs.stream().mapToLong(LookupCosts::getLookupNanos).sum();
  }

  static long estimateRewriteNanos(Run run) {
    return run.index.getDataBytes() * RunBuilder.NANOS_PER_BYTE
        + run.index.getEntryCount() * REWRITE_NANOS_PER_ENTRY;
  }
}
