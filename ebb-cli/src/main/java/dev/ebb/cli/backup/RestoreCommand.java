package dev.ebb.cli.backup;

import dev.ebb.backup.BackupIndex;
import dev.ebb.backup.Restore;
import dev.ebb.backup.Transfers;
import dev.ebb.cli.migration.FrozenEngine;
import dev.ebb.cli.options.ShardLimits;
import dev.ebb.cli.options.StoreOptions;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.deploy.JarLoader;
import dev.ebb.gateway.batch.KafkaBatchDecoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ebb restore}. */
@Command(
    name = "restore",
    description = "Fill the empty object store of a new cluster from a backup.")
public final class RestoreCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "BACKUP",
      description = "The directory or s3://bucket/prefix of a backup.")
  private String location = "";

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shards per chain. Default: as in the backup.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--record-timeout",
      paramLabel = "DURATION",
      description = "With --shards, the longest time of a record in one stage. Default: 30s.")
  private Duration recordTimeout = Duration.ofSeconds(30);

  @Option(
      names = "--allow-loss",
      description = "With --shards, drop the state of keys that no version can decode.")
  private boolean isLossAllowed;

  @Mixin private StoreOptions storeOptions = new StoreOptions();
  @Mixin private TransferOptions transferOptions = new TransferOptions();

  @Spec
  @SuppressWarnings("NullAway.Init") // picocli sets it.
  private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (shardCount != null) {
      ShardLimits.checkShardCount(shardCount);
    }
    if (BackupIndex.needsMigration(storeOptions.openWithRetries(location))) {
      // The first start of the cluster migrates the result.
      return FrozenEngine.runCommand(spec);
    }
    ClusterDescription source = transferOptions.runJob(this::restoreBackup);
    System.out.printf(
        "restored pipeline '%s' as of %s; start a new cluster on this store%n",
        source.deployment().pipelineName(), Instant.ofEpochMilli(source.timeMs()));
    return 0;
  }

  private ClusterDescription restoreBackup(Transfers transfers) throws IOException {
    ObjectStore backup = storeOptions.openWithRetries(location);
    var restore =
        new Restore(backup, storeOptions.openWithRetries(storeOptions.getLocation()), transfers);
    if (isLossAllowed) {
      restore.allowLoss();
    }
    Deployment deployment = restore.getSource().deployment();
    if (shardCount == null || shardCount == deployment.layout().getShardCounts().shardCount()) {
      restore.copyTasks(System.currentTimeMillis());
    } else {
      Path jarDirectory = Files.createTempDirectory(transfers.temporaryDirectory(), "jar");
      restore
          .reshardTasks(
              new JarLoader(backup, jarDirectory, 1),
              new KafkaBatchDecoder(),
              shardCount,
              new Restore.Timing(System.currentTimeMillis(), recordTimeout))
          .forEach(
              (group, count) ->
                  System.out.printf("group '%s' will read %d records again%n", group, count));
    }
    return restore.getSource();
  }
}
