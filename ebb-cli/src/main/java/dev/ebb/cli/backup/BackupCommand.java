package dev.ebb.cli.backup;

import dev.ebb.backup.Backup;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cli.migration.FrozenEngine;
import dev.ebb.cli.options.StoreOptions;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.coordinator.history.MetadataStore;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ebb backup}. */
@Command(name = "backup", description = "Take a consistent copy of a running cluster.")
public final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "BACKUP", description = "An empty directory or s3://bucket/prefix.")
  private String location = "";

  @Mixin private UrlOption urlOption = new UrlOption();
  @Mixin private StoreOptions storeOptions = new StoreOptions();
  @Mixin private TransferOptions transferOptions = new TransferOptions();

  @Spec
  @SuppressWarnings("NullAway.Init") // picocli sets it.
  private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ObjectStore store = storeOptions.openWithRetries(storeOptions.getLocation());
    if (store.isInitialized() && new MetadataStore(store).needsMigration()) {
      return FrozenEngine.runCommand(spec); // The cluster still runs an earlier release.
    }
    try (AdminClient client = urlOption.createClient()) {
      var cluster = new HttpSourceCluster(client);
      String clusterId = cluster.describeCluster().clusterId();
      if (!new MetadataStore(store).belongsTo(clusterId)) {
        throw new ConfigurationException(
            "--store is not the object store of cluster "
                + clusterId
                + "; that of 'ebb local' is DATA/store");
      }
      ObjectStore destination = storeOptions.openWithRetries(location);
      long sizeBytes =
          transferOptions.runJob(
              transfers -> new Backup(cluster, store, destination, transfers).writeBackup());
      System.out.printf(
          Locale.ROOT, "backed up %,.1f MB of state to %s%n", sizeBytes / 1e6, location);
    }
    return 0;
  }
}
