package dev.ebb.runtime.operator;

import java.util.Arrays;
import java.util.List;

/** The combining stages of a chain, and the snapshot that they have yet to restore. */
final class CombineStages {
  private final ChainContext chain;
  private final List<CombineOperator> combiners;
  private List<CombineBuffer> unrestoredBuffers;

  CombineStages(ChainContext chain, Operator[] operators, List<CombineBuffer> buffers) {
    this.chain = chain;
    combiners =
        Arrays.stream(operators)
            .filter(CombineOperator.class::isInstance)
            .map(CombineOperator.class::cast)
            .toList();
    unrestoredBuffers = buffers;
  }

  boolean hasUnrestoredBuffers() {
    return !unrestoredBuffers.isEmpty();
  }

  /** Runs within a block, since it can cause dead letters. */
  void restoreBuffers() {
    unrestoredBuffers.forEach(this::restoreBuffer);
    unrestoredBuffers = List.of();
  }

  void finishBlock() {
    combiners.forEach(CombineOperator::finishBlock);
  }

  List<CombineBuffer> takeSnapshot() {
    return hasUnrestoredBuffers()
        ? unrestoredBuffers
        : combiners.stream().flatMap(combiner -> combiner.takeSnapshot().stream()).toList();
  }

  private void restoreBuffer(CombineBuffer buffer) {
    for (CombineOperator combiner : combiners) {
      if (combiner.tryRestore(buffer)) {
        return;
      }
    }
    if (!buffer.stageName().endsWith(CombineOperator.ORIGINS_SUFFIX)) {
      chain.orphans.addCombinedRecords(buffer);
    }
  }
}
