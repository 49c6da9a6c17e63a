package dev.ebb.backup;

import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterDescription;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * What an object store is used for. Its first writer claims it by one conditional write, so no two
 * of a cluster, a backup and a restore can share it, however they overlap.
 */
public record StoreOwner(String description) {
  public static final StoreOwner CLUSTER = new StoreOwner("a cluster");

  private static final String OBJECT_NAME = "owner";
  private static final String BACKUP_PREFIX = "a backup of cluster ";
  private static final String RESTORE_PREFIX = "a restore of cluster ";

  static StoreOwner ofBackup(String clusterId) {
    return new StoreOwner(BACKUP_PREFIX + clusterId);
  }

  static StoreOwner ofRestore(ClusterDescription source) {
    return new StoreOwner(
        RESTORE_PREFIX + source.clusterId() + " as of " + Instant.ofEpochMilli(source.timeMs()));
  }

  static Optional<StoreOwner> findOwner(ObjectStore store) throws IOException {
    return store
        .findTagged(OBJECT_NAME)
        .map(object -> new StoreOwner(object.content().decodeUtf8()));
  }

  boolean isBackup() {
    return description.startsWith(BACKUP_PREFIX);
  }

  boolean isRestore() {
    return description.startsWith(RESTORE_PREFIX);
  }

  /** Succeeds also if an equal owner has claimed {@code store}, whose work is then resumed. */
  public void claimStore(ObjectStore store) throws IOException {
    store.initialize();
    byte[] stored = store.putIfAbsent(OBJECT_NAME, description.getBytes(StandardCharsets.UTF_8));
    String owner = new String(stored, StandardCharsets.UTF_8);
    if (!owner.equals(description)) {
      throw createOccupiedError(owner);
    }
  }

  /** Like {@link #claimStore}, but refuses a store with objects and no owner. */
  void claimEmptyStore(ObjectStore store) throws IOException {
    store.initialize();
    List<String> names = store.listObjects("");
    if (!names.isEmpty() && !names.contains(OBJECT_NAME)) {
      throw createOccupiedError(names.getFirst());
    }
    claimStore(store);
  }

  static IOException createOccupiedError(String content) {
    return new IOException("the destination must be empty, but holds " + content);
  }
}
