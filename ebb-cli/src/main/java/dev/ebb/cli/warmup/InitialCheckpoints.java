package dev.ebb.cli.warmup;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.worker.ownership.Manifest;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state that a {@link PrivateCluster} starts with. */
final class InitialCheckpoints {
  private InitialCheckpoints() {}

  /**
   * Gives {@code sampledTask} the store of the real {@code checkpoint}, so that the stages take
   * their usual branches. The other tasks start empty.
   */
  static void writeManifests(
      ObjectStore store, List<TaskId> tasks, TaskId sampledTask, @Nullable String checkpoint)
      throws IOException {
    Manifest real =
        checkpoint == null
            ? Manifest.EMPTY
            : Manifest.decode(Manifest.readContent(store, checkpoint));
    var sampled = new Manifest(real.snapshot().retainOnlyTables(), real.runs());
    for (TaskId task : tasks) {
      store.put(
          ClusterSeed.getCheckpointName(task),
          (task.equals(sampledTask) ? sampled : Manifest.EMPTY).encode());
    }
  }
}
