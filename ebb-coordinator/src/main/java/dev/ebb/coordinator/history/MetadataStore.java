package dev.ebb.coordinator.history;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.HistoryPosition;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.state.ClusterState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The latest snapshot of the metadata, in one object that leaders overwrite. Calls block. */
public record MetadataStore(ObjectStore objectStore) {
  public static final String NAME = "metadata";

  /**
   * Earlier releases stored only positions, as empty objects named {@code <version>.<term
   * id>.<cluster id>}.
   */
  private static final String PREFIX = "metadata-positions/";

  private static final ObjectFormat<Content> FORMAT =
      new ObjectFormat<>("the metadata snapshot", 1, Content.class);

  /** The format version of migrated metadata, whose content has the format of level 5. */
  private static final int MIGRATED_VERSION = 0;

  private static final int LAST_UNMIGRATED_VERSION = 2;

  /**
   * The object's content.
   *
   * @param lostPosition one that a node has seen, and a leader has lacked
   * @param snapshot the state at {@code position}, or empty if only an earlier release has stored
   *     that
   */
  record Content(
      HistoryPosition position,
      @Nullable HistoryPosition lostPosition,
      long timeMs,
      byte[] snapshot) {}

  /** {@code etag} is null if the content is that of an earlier release. */
  record Stored(Content content, @Nullable String etag) {}

  /** Returns the state in the content of the object {@link #NAME}. */
  public static ClusterState decodeState(byte[] object) throws IOException {
    return ClusterState.fromSnapshot(FORMAT.decode(object).snapshot());
  }

  public boolean belongsTo(String clusterId) throws IOException {
    // The first upload after an upgrade can fall between a read's two requests.
    Optional<Stored> stored = readLatest();
    return (stored.isPresent() ? stored : readLatest())
        .filter(latest -> latest.content().position().clusterId().equals(clusterId))
        .isPresent();
  }

  /** Returns nothing if the store has no metadata, as while its file system is not mounted. */
  public Optional<String> findClusterId() throws IOException {
    return objectStore.isInitialized()
        ? readLatest().map(latest -> latest.content().position().clusterId())
        : Optional.empty();
  }

  /** Returns whether a migration has finished, so that only a later release can read the store. */
  public boolean isMigrated() throws IOException {
    var header = ByteBuffer.allocate(Integer.BYTES);
    try {
      objectStore.read(NAME, header, 0);
    } catch (NoSuchFileException _) {
      return false;
    }
    int version = new Decoder(Bytes.wrap(header.array())).readInt();
    return version == MIGRATED_VERSION || version > LAST_UNMIGRATED_VERSION;
  }

  /**
   * Finishes a migration, by one conditional write. The running cluster deletes only what an
   * uploaded snapshot omits, and can upload none afterwards, so {@code checkpoints} stay.
   *
   * @return false if the stored snapshot has other checkpoints, or was replaced meanwhile
   */
  public boolean tryCommitMigration(SortedMap<TaskId, String> checkpoints) throws IOException {
    Stored stored = readLatest().orElse(null);
    if (stored == null || stored.etag() == null || stored.content().lostPosition() != null) {
      return false;
    }
    ClusterState state = ClusterState.fromSnapshot(stored.content().snapshot());
    if (state.getFeatureLevel() != Revision.LATEST.getNumber()
        || state.getDeploymentState().getCandidate() != null
        || state.getDeploymentState().getOutdatedTaskCount() > 0
        || state.getOwnerships().getRecords().size() != checkpoints.size()) {
      return false;
    }
    for (Ownership record : state.getOwnerships().getRecords()) {
      if (!Objects.equals(record.checkpoint(), checkpoints.get(record.task()))) {
        return false;
      }
    }
    ClusterState migrated = state.withoutLogs(ThreadLocalRandom.current().nextLong());
    var content =
        new Content(
            migrated.getPosition(),
            null,
            stored.content().timeMs(),
            migrated.createSnapshotWithoutCredentials());
    byte[] object = FORMAT.encodeAs(MIGRATED_VERSION, content);
    return objectStore.putIfMatch(NAME, object, stored.etag()).isPresent();
  }

  public boolean hasCluster() throws IOException {
    return findClusterId().isPresent();
  }

  Optional<Stored> readLatest() throws IOException {
    Optional<ObjectStore.TaggedContent> object = objectStore.findTagged(NAME);
    if (object.isPresent()) {
      return Optional.of(
          new Stored(FORMAT.decode(object.get().content().toByteArray()), object.get().etag()));
    }
    var positions = new ArrayList<HistoryPosition>();
    for (String name : objectStore.listObjects(PREFIX)) {
      positions.add(parseName(name));
    }
    return positions.stream()
        .max(Comparator.comparingLong(HistoryPosition::version))
        .map(position -> new Stored(new Content(position, null, 0, new byte[0]), null));
  }

  /**
   * Stores {@code content} unless another leader has replaced {@code expected}, and returns what is
   * stored then.
   */
  Optional<Stored> replaceLatest(@Nullable Stored expected, Content content) throws IOException {
    Optional<String> etag =
        objectStore.putIfMatch(
            NAME, FORMAT.encode(content), expected == null ? null : expected.etag());
    if (etag.isEmpty()) {
      return readLatest();
    }
    if (expected != null && expected.etag() == null) {
      for (String name : objectStore.listObjects(PREFIX)) {
        objectStore.delete(name);
      }
    }
    return Optional.of(new Stored(content, etag.get()));
  }

  private static HistoryPosition parseName(String name) throws IOException {
    String[] fields = name.substring(PREFIX.length()).split("\\.", 3);
    try {
      return new HistoryPosition(
          fields[2], HexFormat.fromHexDigitsToLong(fields[1]), Long.parseLong(fields[0]));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IOException("object " + name + " does not name a position", e);
    }
  }
}
