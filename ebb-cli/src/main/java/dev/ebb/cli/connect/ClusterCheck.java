package dev.ebb.cli.connect;

import java.io.IOException;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Notices that another cluster has taken the address of a consumer's. The consumer passes each
 * metadata response to its deserializers. It cannot fetch from the other cluster without one, since
 * topic ids differ between clusters.
 */
final class ClusterCheck extends ByteArrayDeserializer implements ClusterResourceListener {
  private final String expectedId;
  private volatile @Nullable String otherId;

  ClusterCheck(String expectedId) {
    this.expectedId = expectedId;
  }

  @Override
  public void onUpdate(ClusterResource cluster) {
    if (cluster.clusterId() != null && !cluster.clusterId().equals(expectedId)) {
      otherId = cluster.clusterId();
    }
  }

  /** Call it after each poll, before its records are used. */
  void requireSameCluster() throws IOException {
    if (otherId != null) {
      throw new IOException(
          "cluster %s has replaced cluster %s, as after a restore; start the sink again"
              .formatted(otherId, expectedId));
    }
  }
}
