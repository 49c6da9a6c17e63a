package dev.ebb.backup;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.worker.ownership.Manifest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The writes of one run of a restore. An earlier run may have failed, or may still be running, and
 * its results differ since they depend on the time. So each writes under names of its own, and a
 * conditional write chooses the one whose manifests are published.
 */
final class RestoreAttempt {
  private static final String WINNER = RestoredStore.PREFIX + "attempt";
  private static final String STAGING_PREFIX = RestoredStore.PREFIX + "staged/";
  private static final String SEED_SUFFIX = "seed";

  private final ObjectStore store;

  private final String id = Long.toString(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE));

  /** Claims {@code store}, which must be empty or hold an unfinished restore of {@code source}. */
  RestoreAttempt(ObjectStore store, ClusterDescription source) throws IOException {
    this.store = store;
    StoreOwner.ofRestore(source).claimEmptyStore(store);
    if (store.findTagged(RestoredStore.SEED).isPresent()) {
      throw StoreOwner.createOccupiedError("a complete restore");
    }
  }

  ObjectStore getStore() {
    return store;
  }

  /** Returns the name for an unchanged run of the backup, which all attempts share. */
  static String getCopyName(TaskId task, int runIndex) {
    return "tasks/" + task + "/0-" + runIndex + ".run";
  }

  /** Returns the name for a run that this attempt builds. */
  String getRunName(TaskId task, int runIndex) {
    return "tasks/" + task + "/0-" + id + "-" + runIndex + ".run";
  }

  void stageManifest(TaskId task, Manifest manifest) throws IOException {
    store.put(getStagedName(id, task.toString()), manifest.encode());
  }

  /** Publishes the first attempt that has staged all its manifests, and returns its seed. */
  ClusterSeed commitRestore(ClusterSeed seed, Transfers transfers) throws IOException {
    store.put(getStagedName(id, SEED_SUFFIX), RestoredStore.FORMAT.encode(seed));
    String winnerId =
        new String(
            store.putIfAbsent(WINNER, id.getBytes(StandardCharsets.UTF_8)), StandardCharsets.UTF_8);
    try {
      publishAttempt(winnerId, transfers);
    } catch (IOException failure) {
      // Another run may have published it, and deleted the staged objects.
      if (store.findTagged(RestoredStore.SEED).isEmpty()) {
        throw failure;
      }
    }
    transfers.runAll(store.listObjects(STAGING_PREFIX), store::delete);
    return new RestoredStore(store).findSeed().orElseThrow();
  }

  private void publishAttempt(String attemptId, Transfers transfers) throws IOException {
    byte[] seed = store.get(getStagedName(attemptId, SEED_SUFFIX));
    transfers.runAll(
        RestoredStore.FORMAT.decode(seed).deployment().listTasks(),
        task ->
            store.put(
                ClusterSeed.getCheckpointName(task),
                store.get(getStagedName(attemptId, task.toString()))));
    store.put(RestoredStore.SEED, seed);
  }

  private static String getStagedName(String attemptId, String suffix) {
    return STAGING_PREFIX + attemptId + "." + suffix;
  }
}
