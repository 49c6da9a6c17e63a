package dev.ebb.backup;

import dev.ebb.api.Pipeline;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.Renumbering;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.deploy.ContentStore;
import dev.ebb.deploy.LoadedPipeline;
import dev.ebb.deploy.VersionLoader;
import dev.ebb.runtime.graph.Chain;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.state.RunFile;
import dev.ebb.state.engine.StoredRun;
import dev.ebb.state.objects.DirectoryObjectStore;
import dev.ebb.state.offline.OfflineTaskStore;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.output.OutputPartition;
import dev.ebb.worker.ownership.Manifest;
import dev.ebb.worker.topic.BatchDecoder;
import java.io.IOError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;

/** Turns a backup into the object store of a new cluster. It verifies all that it reads. */
public final class Restore {
  /**
   * How the records that were in flight are processed.
   *
   * @param nowMs the time that they get
   * @param recordTimeout the longest call of user code
   */
  public record Timing(long nowMs, Duration recordTimeout) {}

  private final ObjectStore backup;
  private final ObjectStore destination;
  private final Transfers transfers;
  private final BackupIndex index;
  private final Checkpoints checkpoints;
  private final RestoredCatalog catalog;
  private boolean isLossAllowed;

  /** Reads the index and the manifests of {@code backup}, and writes nothing yet. */
  public Restore(ObjectStore backup, ObjectStore destination, Transfers transfers)
      throws IOException {
    this.backup = backup;
    this.destination = destination;
    this.transfers = transfers;
    index = BackupIndex.readIndex(backup);
    var manifests = new ConcurrentSkipListMap<TaskId, Manifest>();
    transfers.runAll(
        index.manifestHashes().entrySet(),
        hash ->
            manifests.put(
                hash.getKey(),
                Manifest.decode(new ContentStore(backup).getContent(hash.getValue()))));
    checkpoints = new Checkpoints(manifests);
    catalog = new RestoredCatalog(index.cluster(), checkpoints);
  }

  public ClusterDescription getSource() {
    return index.cluster();
  }

  /** Lets {@link #reshardTasks} drop the entries whose keys it cannot assign to a shard. */
  public void allowLoss() {
    isLossAllowed = true;
  }

  /** Restores every task as it was. {@code nowMs} selects the offsets of new records. */
  public void copyTasks(long nowMs) throws IOException {
    RestoreAttempt attempt = beginRestore();
    Set<String> copiedRuns = Set.copyOf(destination.listObjects("tasks/"));
    Deployment deployment = getSource().deployment();
    var renumbering = new RenumberingBuilder(deployment.layout().listShardCounts());
    transfers.runAll(
        checkpoints.manifests().keySet(),
        task -> copyTask(task, copyRuns(task, copiedRuns), attempt, nowMs, renumbering));
    finishRestore(attempt, deployment, catalog.getOffsetsByGroup(), renumbering.buildRenumbering());
  }

  /**
   * Restores the state into {@code shardCount} shards.
   *
   * @param loader loads the backup's pipeline, which processes the records that were in flight
   * @return by consumer group, the number of records that it had read and will get again
   */
  public Map<String, Long> reshardTasks(
      LoadedPipeline.Loader loader, BatchDecoder batchDecoder, int shardCount, Timing timing)
      throws IOException {
    Deployment old = getSource().deployment();
    Topology topology = loader.loadPipeline(old).topologies().getFirst();
    Topology newTopology = reshardTopology(topology, shardCount);
    var offsets =
        new OffsetTranslator(
            catalog.getOffsetsByGroup(),
            topology,
            newTopology,
            Discontinuity.skipToTime(
                checkpoints.findMaxEndOffset() + OutputPartition.BASE_OFFSET_MARGIN,
                timing.nowMs()));
    RestoreAttempt attempt = beginRestore();
    try (var sliceDirectory = TemporaryDirectory.createIn(transfers.temporaryDirectory())) {
      var versionLoader = new VersionLoader(new ContentStore(backup), loader);
      var versions =
          new OfflineVersions(
              topology,
              version -> versionLoader.loadVersion(old, version, () -> {}).topologies().getFirst());
      var drain =
          new PipelineDrain(versions, batchDecoder, checkpoints, timing, sliceDirectory.path());
      for (int chainIndex : topology.layout().sortChainsTopologically()) {
        Chain chain = topology.graph().getChains().get(chainIndex);
        try (var directory = TemporaryDirectory.createIn(transfers.temporaryDirectory())) {
          List<DrainedTask> tasks =
              drain.drainChain(
                  chain.index(),
                  fetchRuns(chain, directory.path().resolve("old")),
                  directory.path());
          try (var _ = topology.enterClassLoader()) {
            new ChainResharder(
                    chain,
                    new ChainKeys(versions, chainIndex, isLossAllowed),
                    tasks,
                    newTopology.getShardCount(chain.index()),
                    directory.path())
                .writeShards(listOutputTopics(topology.layout(), chain.index()), offsets, attempt);
          }
        }
      }
    } catch (IOError | UncheckedIOException e) {
      throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
    Deployment deployment = old.withLayout(newTopology.layout());
    var renumbering = new RenumberingBuilder(deployment.layout().listShardCounts());
    for (TaskId task : deployment.listTasks()) {
      for (String topic : listOutputTopics(deployment.layout(), task.chain())) {
        renumbering.addPartition(topic, task, offsets.getBaseOffset());
      }
    }
    finishRestore(attempt, deployment, offsets.getOffsetsByGroup(), renumbering.buildRenumbering());
    return offsets.getRepeatedRecordCounts();
  }

  private static Topology reshardTopology(Topology topology, int shardCount) {
    try {
      return new Topology(topology.graph(), topology.layout().withShardCount(shardCount));
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException("cannot restore this backup: " + e.getMessage(), e);
    }
  }

  /** Includes the topics that a deploy has removed, which stay readable. */
  private static List<String> listOutputTopics(Layout layout, int chain) {
    var topics = new ArrayList<>(List.of(Pipeline.DEAD_LETTER_TOPIC));
    for (Layout.StageDescriptor stage : layout.stages()) {
      if (stage.chain() == chain && stage.kind() == Layout.Kind.OUTPUT_TOPIC) {
        topics.add(stage.name());
      }
    }
    return topics;
  }

  private RestoreAttempt beginRestore() throws IOException {
    var names = new HashSet<>(backup.listObjects("tasks/"));
    for (RunFile run : checkpoints.listRuns()) {
      if (!names.contains(run.name())) {
        throw new IOException("the backup lacks " + run.name());
      }
    }
    var attempt = new RestoreAttempt(destination, getSource());
    Transfers.awaitAll(transfers.startContentCopy(backup, index.contentHashes(), destination));
    return attempt;
  }

  /** Skips {@code copiedRuns}, which an earlier attempt has verified and stored. */
  private List<RunFile> copyRuns(TaskId task, Set<String> copiedRuns) throws IOException {
    var copies = new ArrayList<RunFile>();
    for (RunFile run : checkpoints.getManifest(task).runs()) {
      String name = RestoreAttempt.getCopyName(task, copies.size());
      if (!copiedRuns.contains(name)) {
        transfers.copyRun(backup, run, destination, name);
      }
      copies.add(new RunFile(name, run.sizeBytes(), run.indexBytes(), run.indexChecksum()));
    }
    return copies;
  }

  private void copyTask(
      TaskId task,
      List<RunFile> copies,
      RestoreAttempt attempt,
      long nowMs,
      RenumberingBuilder renumbering)
      throws IOException {
    Manifest manifest = checkpoints.getManifest(task);
    var store = new OfflineTaskStore(backup, manifest.runs());
    var state = new TaskState(store, manifest.snapshot().tableNames(), Map.of());
    for (TaskSnapshot.OutputPosition output : manifest.snapshot().outputs()) {
      renumbering.addPartition(
          output.topic(), task, new OutputPartition(state, output).readBaseOffset());
    }
    TaskSnapshot snapshot =
        new OffsetJump(listOutputTopics(getSource().deployment().layout(), task.chain()), nowMs)
            .applyTo(manifest.snapshot(), state);
    String name = attempt.getRunName(task, copies.size());
    try (var directory = TemporaryDirectory.createIn(transfers.temporaryDirectory());
        DiskFile file = Transfers.openFile(directory.path().resolve(name))) {
      store.flushChanges(name, file);
      destination.upload(name, file);
    }
    var runs = new ArrayList<>(copies);
    runs.add(store.getRuns().getLast());
    attempt.stageManifest(task, new Manifest(snapshot, runs));
  }

  /** Returns a local store with the chain's runs, which are about to get many small reads. */
  private ObjectStore fetchRuns(Chain chain, Path directory) throws IOException {
    if (backup instanceof DirectoryObjectStore) {
      return backup;
    }
    var manifests =
        checkpoints
            .manifests()
            .subMap(new TaskId(chain.index(), 0), new TaskId(chain.index() + 1, 0));
    transfers.runAll(
        new Checkpoints(manifests).listRuns(),
        run -> {
          try (DiskFile file = Transfers.openFile(directory.resolve(run.name()))) {
            new StoredRun(backup, run).copyTo(file);
          }
        });
    return new DirectoryObjectStore(directory);
  }

  private void finishRestore(
      RestoreAttempt attempt,
      Deployment deployment,
      Map<String, List<CommittedOffset>> offsetsByGroup,
      Renumbering renumbering)
      throws IOException {
    var changes = new ArrayList<>(catalog.createChanges(offsetsByGroup));
    if (!renumbering.equals(Renumbering.NONE)) {
      changes.add(new CatalogChange.SetRenumbering(renumbering));
    }
    Layout restored =
        attempt
            .commitRestore(new ClusterSeed(deployment, true, changes), transfers)
            .deployment()
            .layout();
    if (!restored.listShardCounts().equals(deployment.layout().listShardCounts())) {
      throw new IOException(
          "another restore of this backup has finished first, with %d shards"
              .formatted(restored.getShardCounts().shardCount()));
    }
  }
}
