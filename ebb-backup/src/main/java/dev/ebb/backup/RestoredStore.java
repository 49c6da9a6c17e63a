package dev.ebb.backup;

import dev.ebb.api.codec.Codecs;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.cluster.metadata.compat.MetadataDecoders;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The objects by which a restore tells a new cluster what to start from. */
public record RestoredStore(ObjectStore store) {
  private static final String PREFIX = "restore/";
  private static final String START_MARKER = PREFIX + "started";
  private static final String SEED = PREFIX + "seed";
  private static final ObjectFormat<ClusterSeed> FORMAT =
      new ObjectFormat<>(
          SEED,
          2,
          Codecs.ofRecord(ClusterSeed.class),
          Map.of(1, MetadataDecoders.createCodec(ClusterSeed.class, Revision.V3)::decode));

  /**
   * Returns the metadata that a restore has left, or nothing if none has written to the store.
   *
   * @throws IOException also if a restore has started and not finished, or the store is a backup
   */
  public Optional<ClusterSeed> findSeed() throws IOException {
    List<String> names = store.listObjects(PREFIX);
    if (names.isEmpty()) {
      requireNoBackup();
      return Optional.empty();
    }
    if (!names.contains(SEED)) {
      throw new IOException(
          "the object store holds an unfinished restore: wait for it, or empty the store and run"
              + " 'ebb restore' again");
    }
    return Optional.of(FORMAT.decode(store.get(SEED)));
  }

  static void initializeEmpty(ObjectStore destination) throws IOException {
    destination.initialize();
    List<String> names = destination.listObjects("");
    if (!names.isEmpty()) {
      throw new IOException("the destination must be empty, but has " + names.getFirst());
    }
  }

  private void requireNoBackup() throws IOException {
    try {
      store.get(BackupIndex.NAME);
    } catch (NoSuchFileException _) {
      return;
    }
    throw new IOException(
        "the object store is a backup, whose runs a cluster would delete: run 'ebb restore' with"
            + " an empty --store");
  }

  void beginRestore() throws IOException {
    initializeEmpty(store);
    store.put(START_MARKER, new byte[0]);
  }

  void finishRestore(ClusterSeed seed) throws IOException {
    store.put(SEED, FORMAT.encode(seed));
  }
}
