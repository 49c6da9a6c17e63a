package dev.ebb.worker.ownership;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.storage.Bundle;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * One checkpoint in the index of a bundle.
 *
 * @param round counts the bundles of one worker, and so orders the checkpoints of one epoch
 * @param bytesByBundle how much the checkpoint refers to in each bundle, its own included
 */
record BundleEntry(TaskId task, int epoch, long round, Map<String, Long> bytesByBundle) {
  private record Index(List<BundleEntry> entries) {}

  private static final ObjectFormat<Index> FORMAT =
      new ObjectFormat<>("the index of a bundle", 1, Index.class);

  static byte[] encodeIndex(List<BundleEntry> entries) {
    return FORMAT.encode(new Index(entries));
  }

  /** Reads the entries of {@code bundleName}. It blocks. */
  static List<BundleEntry> readIndex(ObjectStore store, String bundleName) throws IOException {
    return FORMAT.decode(Bundle.readIndex(store, bundleName)).entries;
  }

  boolean isLaterThan(BundleEntry other) {
    return epoch != other.epoch ? epoch > other.epoch : round > other.round;
  }

  long getReferencedBytes(String bundleName) {
    return bytesByBundle.getOrDefault(bundleName, 0L);
  }
}
