package dev.ebb.cluster.catalog;

/** The offset of the next record that a group will read from a partition. */
public record CommittedOffset(String topic, int partition, long offset, String metadata) {
  /** Returns an upper bound on the encoded size. */
  public int estimateBytes() {
    return 24 + topic.length() + 3 * metadata.length();
  }
}
