package dev.ebb.backup;

import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterSeed;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The objects by which a restore tells a new cluster what to start from. */
public record RestoredStore(ObjectStore store) {
  static final String PREFIX = "restore/";

  static final String SEED = PREFIX + "seed";
  static final ObjectFormat<ClusterSeed> FORMAT = new ObjectFormat<>(SEED, 2, ClusterSeed.class);

  /** Returns whether the frozen engine or an earlier release has restored a backup here. */
  public boolean needsMigration() throws IOException {
    return ObjectFormat.readVersion(store, SEED).stream().anyMatch(FORMAT::isBelowMinLevel);
  }

  /**
   * Returns the metadata that a restore has left, or nothing if none has written to the store.
   *
   * @throws IOException also if a restore has started and not finished, or the store is a backup
   */
  public Optional<ClusterSeed> findSeed() throws IOException {
    List<String> names = store.listObjects(PREFIX);
    if (names.contains(SEED)) {
      return Optional.of(FORMAT.decode(store.get(SEED)));
    }
    Optional<StoreOwner> owner = StoreOwner.findOwner(store);
    if (!names.isEmpty() || owner.filter(StoreOwner::isRestore).isPresent()) {
      throw new IOException(
          "the object store holds an unfinished restore: wait for it, or run 'ebb restore' again");
    }
    if (owner.filter(StoreOwner::isBackup).isPresent()
        || store.findTagged(BackupIndex.NAME).isPresent()) {
      throw new IOException(
          "the object store is a backup, whose runs a cluster would delete: run 'ebb restore' with"
              + " an empty --store");
    }
    return Optional.empty();
  }
}
