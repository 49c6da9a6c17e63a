package dev.ebb.worker.task;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Detects nondeterministic user code. The checksums of a block's outputs are logged with a later
 * block, and a replay compares its own with them before it releases the outputs. Outputs do not
 * wait for their checksums, so those of the last moments before a crash cannot be verified.
 */
final class ReplayVerifier {
  private final NavigableMap<Long, int[]> expectedByBlock = new TreeMap<>();
  private List<Block.Checksums> unlogged = new ArrayList<>();

  /** Takes note of the checksums that a replayed block carries. */
  void expect(Block replayed) {
    replayed
        .checksums()
        .forEach(checksums -> expectedByBlock.put(checksums.blockNumber(), checksums.values()));
  }

  /** Returns whether the log has been read far enough to hold the block's checksums, if any. */
  boolean hasReadPast(long blockNumber) {
    return expectedByBlock.ceilingKey(blockNumber) != null;
  }

  /** Returns the index in the chain of the first stage whose outputs differ, or -1. */
  int findDivergentStage(long blockNumber, int[] actual) {
    int[] expected = expectedByBlock.get(blockNumber);
    if (!expectedByBlock.isEmpty()) {
      expectedByBlock.headMap(blockNumber, true).clear();
    }
    if (expected != null) {
      return Arrays.mismatch(expected, actual);
    }
    unlogged.add(new Block.Checksums(blockNumber, actual));
    return -1;
  }

  /** Returns whether a block had outputs whose checksums no sealed block carries yet. */
  boolean hasUnloggedOutputs() {
    return !unlogged.isEmpty()
        && unlogged.stream()
            .anyMatch(checksums -> Arrays.stream(checksums.values()).anyMatch(value -> value != 0));
  }

  List<Block.Checksums> takeUnlogged() {
    List<Block.Checksums> taken = unlogged;
    unlogged = new ArrayList<>();
    return taken;
  }
}
