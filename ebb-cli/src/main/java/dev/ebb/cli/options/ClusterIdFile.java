package dev.ebb.cli.options;

import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.cluster.system.FileOperations;
import dev.ebb.coordinator.consensus.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Ties a data directory to the first cluster that its node joins. */
public final class ClusterIdFile implements ClusterIdentity {
  public static final String NAME = "cluster-id";

  /** Follows the id from release 0.6.0 on. Earlier releases take it for another cluster's id. */
  private static final String FORMAT_SUFFIX = " (format 2)";

  private final Path file;
  private volatile @Nullable String clusterId;
  private volatile boolean isCurrent;

  public ClusterIdFile(Path dataDirectory) throws IOException {
    file = dataDirectory.resolve(NAME);
    if (Files.exists(file)) {
      String content = Files.readString(file).strip();
      isCurrent = content.endsWith(FORMAT_SUFFIX);
      clusterId = content.replace(FORMAT_SUFFIX, "");
    }
  }

  /** Returns whether the directory belongs to a cluster, and has the present formats. */
  public boolean isCurrent() {
    return isCurrent;
  }

  public boolean isOfEarlierRelease() {
    return clusterId != null && !isCurrent;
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
  public void adoptClusterId(String joinedClusterId) {
    checkClusterId(joinedClusterId);
    clusterId = joinedClusterId;
  }

  /** Stores {@code joinedClusterId}, or throws if the directory belongs to another cluster. */
  public void storeClusterId(String joinedClusterId) throws IOException {
    checkClusterId(joinedClusterId);
    if (!isCurrent) {
      FileOperations.writeAtomically(file, joinedClusterId + FORMAT_SUFFIX + "\n");
      isCurrent = true;
      clusterId = joinedClusterId;
    }
  }
}
