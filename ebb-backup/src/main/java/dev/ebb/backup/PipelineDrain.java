package dev.ebb.backup;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.objects.DirectoryObjectStore;
import dev.ebb.state.offline.OfflineTaskStore;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.ownership.Manifest;
import dev.ebb.worker.topic.BatchDecoder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Processes the records that were in flight at a cut, on the tasks of that cut. Their order rests
 * on the old channels, so they cannot be carried over to other shards.
 */
final class PipelineDrain {
  private static final long MAX_RUNNING_HEAP_BYTES = 128 << 20;
  private static final long MAX_IDLE_HEAP_BYTES = 256 << 10;

  private final OfflineVersions versions;
  private final BatchDecoder batchDecoder;
  private final Checkpoints checkpoints;
  private final RecordTimeout recordTimeout;
  private final long timeMs;
  private final SliceQueues slices;

  /** Creates a drain that keeps the records between tasks in {@code sliceDirectory}. */
  PipelineDrain(
      OfflineVersions versions,
      BatchDecoder batchDecoder,
      Checkpoints checkpoints,
      Restore.Timing timing,
      Path sliceDirectory)
      throws IOException {
    this.versions = versions;
    this.batchDecoder = batchDecoder;
    this.checkpoints = checkpoints;
    recordTimeout = new RecordTimeout(timing.recordTimeout());
    // This machine's clock may be behind the cluster's.
    timeMs =
        checkpoints.manifests().values().stream()
            .mapToLong(manifest -> manifest.snapshot().blockTimeMs())
            .reduce(timing.nowMs(), Math::max);
    slices = new SliceQueues(sliceDirectory);
    for (Input.Slice slice : checkpoints.listSlicesInFlight()) {
      slices.addSlice(slice);
    }
  }

  /**
   * Returns the chain's tasks by shard, over the runs in {@code runStore} and new ones in {@code
   * spillDirectory}. Drain chains in order.
   */
  List<DrainedTask> drainChain(int chainIndex, ObjectStore runStore, Path spillDirectory)
      throws IOException {
    var tasks = new ArrayList<DrainedTask>();
    for (int shard = 0; shard < versions.getCurrent().getShardCount(chainIndex); shard++) {
      var id = new TaskId(chainIndex, shard);
      Manifest manifest = checkpoints.getManifest(id);
      var store = new OfflineTaskStore(runStore, manifest.runs());
      var task =
          new OfflineTask(
              id,
              versions,
              batchDecoder,
              store,
              manifest.snapshot(),
              timeMs,
              blockSlices -> {
                for (Input.Slice slice : blockSlices) {
                  slices.addSlice(slice);
                }
                spillChanges(id, store, spillDirectory, MAX_RUNNING_HEAP_BYTES);
              });
      tasks.add(new DrainedTask(id, manifest.snapshot(), store, task));
    }
    // The tasks of a source chain also send to each other.
    while (tasks.stream().anyMatch(this::hasPendingRecords)) {
      for (DrainedTask drained : tasks.stream().filter(this::hasPendingRecords).toList()) {
        recordTimeout.runTask(drained.task(), task -> task.processPendingRecords(slices));
        spillChanges(drained.id(), drained.store(), spillDirectory, MAX_IDLE_HEAP_BYTES);
        drained.store().releaseIndexes();
      }
    }
    return tasks;
  }

  private boolean hasPendingRecords(DrainedTask drained) {
    return slices.hasSlices(drained.id()) || drained.task().hasPendingRecords();
  }

  private static void spillChanges(
      TaskId task, OfflineTaskStore store, Path directory, long maxBytes) throws IOException {
    if (store.getCachedBytes() > maxBytes) {
      String name = "tasks/" + task + "/spilled-" + store.getRuns().size() + ".run";
      try (DiskFile file = Transfers.openFile(directory.resolve(name))) {
        store.spillChanges(new DirectoryObjectStore(directory), name, file);
      }
    }
  }
}
