package dev.ebb.worker.task;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Detects nondeterministic user code. A block's outputs leave only once their checksums are in the
 * log, so a replay can compare its own with every output that anyone may have seen.
 */
final class ReplayVerifier {
  private final NavigableMap<Long, int[]> expectedByBlock = new TreeMap<>();
  private List<LogRecord.Checksums> unlogged = new ArrayList<>();

  /** Takes note of checksums from an earlier owner's log. */
  void expect(LogRecord.Checksums checksums) {
    expectedByBlock.put(checksums.blockNumber(), checksums.values());
  }

  /** Returns whether the log has been read far enough to hold the block's checksums, if any. */
  boolean hasReadPast(long blockNumber) {
    return expectedByBlock.ceilingKey(blockNumber) != null;
  }

  /** Returns the block's checksums from an earlier owner's log, or null if it has none. */
  int @Nullable [] takeExpected(long blockNumber) {
    if (expectedByBlock.isEmpty()) {
      return null;
    }
    int[] expected = expectedByBlock.get(blockNumber);
    expectedByBlock.headMap(blockNumber, true).clear();
    return expected;
  }

  /** Queues the checksums of a block that no earlier owner has finished, for the next entry. */
  void addUnlogged(long blockNumber, int[] checksums) {
    unlogged.add(new LogRecord.Checksums(blockNumber, checksums));
  }

  List<LogRecord.Checksums> takeUnlogged() {
    List<LogRecord.Checksums> taken = unlogged;
    unlogged = new ArrayList<>();
    return taken;
  }
}
