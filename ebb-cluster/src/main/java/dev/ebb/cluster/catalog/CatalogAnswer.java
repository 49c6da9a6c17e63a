package dev.ebb.cluster.catalog;

import java.util.List;

/** The answer to a {@link CatalogQuery}. */
public sealed interface CatalogAnswer {
  /** Has {@code renumbering} too, so that a loaded group can validate commits without delay. */
  record Group(GroupRecord group, Renumbering renumbering) implements CatalogAnswer {}

  record Groups(List<GroupSummary> groups) implements CatalogAnswer {}

  /** The settings of the topics that were ever configured. */
  record Settings(List<TopicSettings> topics) implements CatalogAnswer {}

  /** For each partition, the lowest offset of any active group, or else {@link Long#MAX_VALUE}. */
  record UnreadOffsets(List<Long> offsets) implements CatalogAnswer {}

  record Content(Catalog.Snapshot snapshot) implements CatalogAnswer {}

  record GroupSummary(String id, String protocolType, int memberCount) {}
}
