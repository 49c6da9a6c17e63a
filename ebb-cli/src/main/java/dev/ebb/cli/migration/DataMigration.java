package dev.ebb.cli.migration;

import dev.ebb.backup.RestoredStore;
import dev.ebb.cli.options.ClusterIdFile;
import dev.ebb.cli.options.DataDirectoryLock;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.coordinator.history.MetadataStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The step of {@code ebb local} and {@code ebb node} that precedes any use of their data. */
public final class DataMigration {
  /** {@code ebb migrate} is one of those commands with this option. */
  public static final String ONLY_OPTION = "--migrate-only";

  @Option(names = ONLY_OPTION, hidden = true)
  private boolean isOnlyStep;

  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init") // picocli sets it.
  private CommandSpec command;

  /**
   * Has the frozen engine migrate the cluster, if {@code store} is that of an earlier release. The
   * caller must not have locked {@code dataDirectory}.
   *
   * @param nodes the files of the nodes in {@code dataDirectory}
   * @return false if the command must end here
   */
  public boolean migrateIfNeeded(Path dataDirectory, List<ClusterIdFile> nodes, ObjectStore store)
      throws InterruptedException {
    try {
      // A coordinator that has joined its cluster must start without the store.
      if (nodes.stream().noneMatch(ClusterIdFile::isCurrent) && needsMigration(store)) {
        runFrozenEngine(dataDirectory, store);
      }
      for (ClusterIdFile node : nodes) {
        if (node.isOfEarlierRelease()) {
          checkStore(node, store);
        }
      }
    } catch (IOException | UncheckedIOException failure) {
      throw new ConfigurationException(String.valueOf(failure.getMessage()), failure);
    }
    if (isOnlyStep) {
      System.out.println("this release can open " + dataDirectory);
    }
    return !isOnlyStep;
  }

  private static boolean needsMigration(ObjectStore store) throws IOException {
    if (!store.isInitialized()) {
      return false;
    }
    var metadata = new MetadataStore(store);
    return metadata.needsMigration()
        || (!metadata.hasCluster() && new RestoredStore(store).needsMigration());
  }

  private void runFrozenEngine(Path dataDirectory, ObjectStore store)
      throws IOException, InterruptedException {
    DataDirectoryLock.acquire(dataDirectory).close();
    System.err.println("migrating the data of an earlier release; clients must wait until then");
    int exitCode = FrozenEngine.runMigration(command, dataDirectory);
    if (needsMigration(store)) {
      throw new ConfigurationException(
          ("the frozen engine has ended with code %d, and the data is not migrated. Remove the"
               + " cause and repeat the command. Until then, 'ebb frozen-engine %s ...' runs the"
               + " cluster as release 0.5.0, and 'ebb frozen-engine' has the commands for it: see"
               + " docs/guide/upgrades.md")
              .formatted(exitCode, command.name()));
    }
  }

  /** The node is about to delete its logs, which only its own cluster's migration has replaced. */
  private static void checkStore(ClusterIdFile node, ObjectStore store) throws IOException {
    String storeOwner = new MetadataStore(store).findClusterId().orElse(null);
    if (storeOwner == null || !storeOwner.equals(node.getClusterId())) {
      throw new ConfigurationException(
          "--data belongs to cluster %s of an earlier release, but --store has %s"
              .formatted(
                  node.getClusterId(),
                  storeOwner == null ? "no cluster" : "cluster " + storeOwner));
    }
  }
}
