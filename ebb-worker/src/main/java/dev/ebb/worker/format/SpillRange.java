package dev.ebb.worker.format;

/** The consecutive unprocessed blocks that are in a task's store, and their totals. */
public record SpillRange(long firstNumber, long blockCount, long sizeBytes, long recordCount) {
  public static final SpillRange EMPTY = new SpillRange(0, 0, 0, 0);

  public boolean isEmpty() {
    return blockCount == 0;
  }

  public SpillRange addLast(Block block) {
    return new SpillRange(
        isEmpty() ? block.number() : firstNumber,
        blockCount + 1,
        sizeBytes + block.getSizeBytes(),
        recordCount + block.countRecords());
  }

  public SpillRange removeFirst(Block block) {
    return new SpillRange(
        firstNumber + 1,
        blockCount - 1,
        sizeBytes - block.getSizeBytes(),
        recordCount - block.countRecords());
  }
}
