package dev.ebb.coordinator.history;

import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.HistoryPosition;
import dev.ebb.coordinator.state.ClusterState;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The latest snapshot of the metadata, in one object that leaders overwrite. Calls block. */
public record MetadataStore(ObjectStore objectStore) {
  public static final String NAME = "metadata";

  /** Releases before 0.4.0 have objects with this prefix instead. */
  private static final String POSITIONS_PREFIX = "metadata-positions/";

  /** The format version with which the frozen engine commits a migration. No release writes it. */
  private static final int MIGRATED_VERSION = 0;

  private static final ObjectFormat<Content> FORMAT =
      new ObjectFormat<>(
          "the metadata snapshot",
          1,
          Content.class,
          Map.of(MIGRATED_VERSION, new RevisionCodec<>(Content.class, Revision.V5)::decode));

  /**
   * The object's content.
   *
   * @param lostPosition one that a node has seen, and a leader has lacked
   * @param snapshot the state at {@code position}
   */
  record Content(
      HistoryPosition position,
      @Nullable HistoryPosition lostPosition,
      long timeMs,
      byte[] snapshot) {}

  /** {@code isMigrated} is true until a leader has imported the frozen engine's result. */
  record Stored(Content content, String etag, boolean isMigrated) {}

  /** Returns the state in the content of the object {@link #NAME}. */
  public static ClusterState decodeState(byte[] object) throws IOException {
    return ClusterState.fromSnapshot(FORMAT.decode(object).snapshot());
  }

  public boolean belongsTo(String clusterId) throws IOException {
    return findClusterId().filter(clusterId::equals).isPresent();
  }

  /** Returns nothing if the store has no metadata, as while its file system is not mounted. */
  public Optional<String> findClusterId() throws IOException {
    return objectStore.isInitialized()
        ? readLatest().map(latest -> latest.content().position().clusterId())
        : Optional.empty();
  }

  public boolean hasCluster() throws IOException {
    return objectStore.isInitialized() && ObjectFormat.readVersion(objectStore, NAME).isPresent();
  }

  /** Returns whether the store has a cluster that only the frozen engine can open. */
  public boolean needsMigration() throws IOException {
    OptionalInt version = ObjectFormat.readVersion(objectStore, NAME);
    return version.isPresent() ? needsMigration(version.getAsInt()) : hasEarlierPositions();
  }

  Optional<Stored> readLatest() throws IOException {
    ObjectStore.TaggedContent object = objectStore.findTagged(NAME).orElse(null);
    if (object == null) {
      checkMigrated(!hasEarlierPositions());
      return Optional.empty();
    }
    byte[] encoded = object.content().toByteArray();
    int version = ObjectFormat.getVersion(encoded);
    checkMigrated(!needsMigration(version));
    return Optional.of(
        new Stored(FORMAT.decode(encoded), object.etag(), version == MIGRATED_VERSION));
  }

  /**
   * Stores {@code content} unless another leader has replaced {@code expected}, and returns what is
   * stored then.
   */
  Optional<Stored> replaceLatest(@Nullable Stored expected, Content content) throws IOException {
    Optional<String> etag =
        objectStore.putIfMatch(
            NAME, FORMAT.encode(content), expected == null ? null : expected.etag());
    return etag.isEmpty()
        ? readLatest()
        : Optional.of(new Stored(content, etag.get(), /* isMigrated= */ false));
  }

  private boolean hasEarlierPositions() throws IOException {
    return !objectStore.listObjects(POSITIONS_PREFIX).isEmpty();
  }

  private static boolean needsMigration(int version) {
    return version != MIGRATED_VERSION && FORMAT.isBelowMinLevel(version);
  }

  private static void checkMigrated(boolean isMigrated) throws IOException {
    if (!isMigrated) {
      throw new IOException("the object store has an earlier release's cluster: run 'ebb migrate'");
    }
  }
}
