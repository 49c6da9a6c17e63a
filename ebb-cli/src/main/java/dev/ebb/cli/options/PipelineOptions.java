package dev.ebb.cli.options;

import dev.ebb.backup.RestoredStore;
import dev.ebb.backup.StoreOwner;
import dev.ebb.cli.sql.SqlDeployments;
import dev.ebb.cli.sql.SqlScript;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.coordinator.history.MetadataStore;
import dev.ebb.deploy.PipelineSource;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The pipeline that a new cluster starts with. */
public final class PipelineOptions {
  private static final Logger LOG = LoggerFactory.getLogger(PipelineOptions.class);

  @Mixin private CodeOptions code = new CodeOptions();

  /**
   * Lets each stage run on another worker, but every record then crosses the network and the log at
   * each stage. It suits a stage that needs a core of its own, and measurements of handoffs: see
   * journal/decisions/offline-search.md.
   */
  @Option(names = "--no-chaining", description = "Run every stage as its own chain.")
  private boolean isChainingDisabled;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Shards of the first keyed chain, fixed at the first start. Default: from --max-workers.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Partitions per input topic, fixed at the first start. Default: from --shards.")
  private @Nullable Integer partitionCount;

  /** Returns what a new cluster starts with: a restore in {@code store}, or else this pipeline. */
  public Supplier<ClusterSeed> prepareSeed(ObjectStore store, int maxWorkers) throws IOException {
    // The seed of a migrated cluster has an earlier release's format.
    boolean hasCluster = new MetadataStore(store).hasCluster();
    Optional<ClusterSeed> restored =
        store.isInitialized() && !hasCluster
            ? new RestoredStore(store).findSeed()
            : Optional.empty();
    if (restored.isPresent()) {
      return restored::get;
    }
    // A coordinator that joins an existing cluster needs no pipeline.
    PipelineSource.Draft draft =
        hasCluster ? null : draftFirstVersion(maxWorkers, /* isNew= */ true);
    // A coordinator with an empty disk may yet join a cluster whose store is not mounted.
    return () -> {
      try {
        StoreOwner.CLUSTER.claimStore(store);
        return new ClusterSeed(
            (draft != null ? draft : draftFirstVersion(maxWorkers, /* isNew= */ true))
                .storeContents(store));
      } catch (IOException failure) {
        throw new ConfigurationException("cannot write to --store: " + failure, failure);
      }
    };
  }

  /**
   * Compares the options with the cluster's pipeline. They describe its first version, so they
   * count only until a deploy replaces that.
   */
  public void checkResumable(ControlMessage.View cluster, int maxWorkers) throws IOException {
    if (cluster.deployment().getVersion() > 1) {
      LOG.info("{}", describeResumedVersion(cluster.deployment().getVersion()));
    } else if (cluster.candidate() == null && !code.isEmpty()) {
      Deployment stored = cluster.deployment();
      Optional<SqlScript> script = readScript();
      if (script.isEmpty()) {
        Deployment given = draftFirstVersion(maxWorkers, /* isNew= */ false).deployment();
        checkResumable(stored, given, /* isExample= */ !code.hasJar());
      } else if (!SqlDeployments.runsScript(stored, script.get())) {
        throw createMismatch("other code than that of --sql");
      }
    }
  }

  /** Returns the script of {@code --sql}. */
  public Optional<SqlScript> readScript() throws IOException {
    return code.readScript();
  }

  /**
   * Throws unless the two deployments differ in their shard counts at most. An example's jar may
   * differ too, since each release has another one, and must start with the same options.
   */
  static void checkResumable(Deployment stored, Deployment given, boolean isExample) {
    checkEqual("--pipeline", stored.pipelineName(), given.pipelineName());
    if (!isExample) {
      checkEqual("the jar's hash", stored.jarHash(), given.jarHash());
    } else if (!stored.jarHash().equals(given.jarHash())) {
      LOG.warn("The example's jar has changed; the cluster runs its own until 'ebb deploy'");
    }
    checkParameters("values of --param", stored.parameters(), given.parameters());
    checkParameters("files of --param", stored.fileHashes(), given.fileHashes());
    checkEqual("--no-chaining", !stored.isChainingEnabled(), !given.isChainingEnabled());
  }

  public static String describeResumedVersion(int version) {
    return "the cluster runs version "
        + version
        + " from 'ebb deploy', and ignores --sql, --pipeline, --jar and --param";
  }

  private PipelineSource.Draft draftFirstVersion(int maxWorkers, boolean isNew) throws IOException {
    int count = shardCount != null ? shardCount : ShardCounts.chooseShardCount(maxWorkers);
    if (isNew || count < 1) {
      ShardLimits.checkShardCount(count);
    }
    if (partitionCount != null && (partitionCount < 1 || partitionCount > count)) {
      throw new ConfigurationException(
          "--partitions must be from 1 to --shards, " + count + ", but is " + partitionCount);
    }
    ShardCounts counts =
        partitionCount != null ? new ShardCounts(count, partitionCount) : ShardCounts.of(count);
    PipelineSource.Draft draft =
        code.createDraft(
            !isChainingDisabled,
            source ->
                source.draftFirstVersion(
                    isNew ? counts.withCountsByStage(code.getShardCountsByStage()) : counts,
                    isNew));
    if (isNew) {
      ShardLimits.checkTaskCount(draft.deployment().listTasks().size(), maxWorkers);
    }
    return draft;
  }

  private static void checkEqual(String subject, Object stored, Object given) {
    if (!stored.equals(given)) {
      throw createMismatch("%s = %s, not %s".formatted(subject, stored, given));
    }
  }

  /** Omits the values, which may be secrets. */
  private static void checkParameters(
      String subject, Map<String, String> stored, Map<String, String> given) {
    var names = new TreeSet<>(stored.keySet());
    names.addAll(given.keySet());
    names.removeIf(name -> Objects.equals(stored.get(name), given.get(name)));
    if (!names.isEmpty()) {
      throw createMismatch("other " + subject + " " + names);
    }
  }

  private static ConfigurationException createMismatch(String difference) {
    return new ConfigurationException(
        "the cluster was created with "
            + difference
            + ". Start it without --sql, --pipeline, --jar and --param, and then change them with"
            + " 'ebb deploy'");
  }
}
