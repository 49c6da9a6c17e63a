package dev.ebb.connectors.source;

/**
 * Divides a source's memory among a worker's partitions, so that a slow one holds only its share.
 */
final class SourceBudget {
  private static final int WINDOW_BYTES = 48 << 20;
  private static final int MAX_PARTITION_WINDOW_BYTES = 8 << 20;
  private static final int FETCH_BYTES = 16 << 20;
  private static final int MIN_PARTITION_FETCH_BYTES = 16 << 10;
  private static final int MAX_PARTITION_FETCH_BYTES = 1 << 20;

  /** Each partition may exceed its share by one record, and this limits how many do. */
  private static final int MAX_TOTAL_BYTES = 128 << 20;

  static final int MAX_RESPONSE_BYTES = 4 << 20;

  private int partitionCount = 1;
  private long totalBytes;

  void setPartitionCount(int count) {
    partitionCount = Math.max(1, count);
  }

  /** Returns the heap that a partition's unacknowledged records may take. */
  int getWindowBytes() {
    return Math.clamp(
        WINDOW_BYTES / partitionCount, ChunkBuilder.TARGET_HEAP_BYTES, MAX_PARTITION_WINDOW_BYTES);
  }

  int getFetchBytes() {
    return Math.clamp(
        FETCH_BYTES / partitionCount, MIN_PARTITION_FETCH_BYTES, MAX_PARTITION_FETCH_BYTES);
  }

  boolean hasRoom(long unacknowledgedBytes) {
    return unacknowledgedBytes < getWindowBytes() && totalBytes < MAX_TOTAL_BYTES;
  }

  void addBytes(long heapBytes) {
    totalBytes += heapBytes;
  }
}
