package dev.ebb.cli.migration;

import dev.ebb.cli.options.ClusterIdFile;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.system.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** What the frozen engine leaves in a node's data directory, which the caller has locked. */
public record MigratedDirectory(Path directory) {
  private static final String CONNECTORS_FILE = "migrated-connectors";
  private static final ObjectFormat<StoredConnectors> CONNECTORS_FORMAT =
      new ObjectFormat<>(CONNECTORS_FILE, 1, StoredConnectors.class);

  private record StoredConnectors(List<Connector> connectors) {}

  /**
   * Deletes an earlier release's log replicas and Raft log, and then marks the directory as
   * current. Call it only after {@link DataMigration#migrateIfNeeded}.
   */
  public void deleteEarlierLogs(ClusterIdFile clusterIdFile) throws IOException {
    if (clusterIdFile.isOfEarlierRelease()) {
      try (var logs = Files.newDirectoryStream(directory, "{log,raft,raft.*}")) {
        for (Path log : logs) {
          FileOperations.deleteRecursively(log);
        }
      }
      FileOperations.syncFile(directory);
      clusterIdFile.storeClusterId(Objects.requireNonNull(clusterIdFile.getClusterId()));
    }
  }

  /** Returns the connectors with their settings, or none if this was no migration's coordinator. */
  public List<Connector> readConnectors() throws IOException {
    Path file = directory.resolve(CONNECTORS_FILE);
    return Files.exists(file)
        ? CONNECTORS_FORMAT.decode(Files.readAllBytes(file)).connectors()
        : List.of();
  }

  /** Call it once Raft has the cluster, since the file may hold credentials. */
  public void deleteConnectors() throws IOException {
    Files.deleteIfExists(directory.resolve(CONNECTORS_FILE));
  }
}
