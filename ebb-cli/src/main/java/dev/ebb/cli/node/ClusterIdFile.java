package dev.ebb.cli.node;

import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.cluster.system.FileOperations;
import dev.ebb.coordinator.consensus.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Ties a data directory to the first cluster that its node joins. */
final class ClusterIdFile implements ClusterIdentity {
  private final Path file;
  private volatile @Nullable String clusterId;

  ClusterIdFile(Path dataDirectory) throws IOException {
    file = dataDirectory.resolve("cluster-id");
    clusterId = Files.exists(file) ? Files.readString(file).strip() : null;
  }

  @Override
  public @Nullable String getClusterId() {
    return clusterId;
  }

  @Override
  public void checkClusterId(String expectedClusterId) {
    if (clusterId != null && !clusterId.equals(expectedClusterId)) {
      throw new ConfigurationException(
          "--data %s belongs to cluster %s, but --coordinators names cluster %s"
              .formatted(file.getParent(), clusterId, expectedClusterId));
    }
  }

  /** Like {@link #storeClusterId}, in a process whose parent writes the file. */
  void adoptClusterId(String joinedClusterId) {
    checkClusterId(joinedClusterId);
    clusterId = joinedClusterId;
  }

  /** Stores {@code joinedClusterId}, or throws if the directory belongs to another cluster. */
  void storeClusterId(String joinedClusterId) throws IOException {
    checkClusterId(joinedClusterId);
    if (clusterId == null) {
      FileOperations.writeAtomically(file, joinedClusterId + "\n");
      clusterId = joinedClusterId;
    }
  }
}
