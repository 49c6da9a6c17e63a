package dev.ebb.cluster.catalog;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A change to the {@link Catalog}. */
public sealed interface CatalogChange {
  /**
   * The most that a generation, or the offsets of one update, may take. A Raft entry holds both.
   */
  int MAX_PART_BYTES = 512 << 10;

  /**
   * Adds offsets to a group, and replaces its generation unless that is null. Rejected unless the
   * group has {@code expectedRevision}, so a worker that has lost the group cannot change it.
   */
  record UpdateGroup(
      String groupId,
      long expectedRevision,
      long revision,
      long timeMs,
      @Nullable Generation generation,
      List<CommittedOffset> offsets,
      @Nullable String owner)
      implements CatalogChange {}

  /** Deletes a group. Rejected unless it has {@code expectedRevision}, or is absent. */
  record DeleteGroup(String groupId, long expectedRevision) implements CatalogChange {}

  /** Changes those {@link TopicSettings} of a topic that are not null. */
  record ConfigureTopic(
      String topic,
      @Nullable Boolean allowsDuplicates,
      @Nullable Long retentionMs,
      @Nullable Long retentionBytes,
      @Nullable Boolean deletesUnread)
      implements CatalogChange {
    TopicSettings applyTo(TopicSettings previous) {
      return new TopicSettings(
          topic,
          Objects.requireNonNullElse(allowsDuplicates, previous.allowsDuplicates()),
          Objects.requireNonNullElse(retentionMs, previous.retentionMs()),
          Objects.requireNonNullElse(retentionBytes, previous.retentionBytes()),
          Objects.requireNonNullElse(deletesUnread, previous.deletesUnread()));
    }
  }

  /** Stores which offsets the groups of a restored cluster must not commit. */
  record SetRenumbering(Renumbering renumbering) implements CatalogChange {}

  record ChangeConnector(String name, ConnectorChange change) implements CatalogChange {}
}
