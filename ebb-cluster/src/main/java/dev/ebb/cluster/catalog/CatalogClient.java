package dev.ebb.cluster.catalog;

import dev.ebb.cluster.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and changes the {@link Catalog}. The futures complete on the caller's loop. They never
 * fail, but wait for as long as the coordinators have no leader.
 */
public interface CatalogClient {
  /** Returns whether a leader has been heard from within the last few heartbeat intervals. */
  boolean isLeaderResponsive();

  CompletableFuture<CatalogAnswer> queryCatalog(CatalogQuery query);

  CompletableFuture<Outcome> changeCatalog(CatalogChange change);

  default CompletableFuture<GroupRecord> describeGroup(String groupId) {
    return loadGroup(groupId).thenApply(CatalogAnswer.Group::group);
  }

  default CompletableFuture<CatalogAnswer.Group> loadGroup(String groupId) {
    return queryCatalog(new CatalogQuery.DescribeGroup(groupId))
        .thenApply(CatalogAnswer.Group.class::cast);
  }

  default CompletableFuture<List<CatalogAnswer.GroupSummary>> listGroups() {
    return queryCatalog(new CatalogQuery.ListGroups())
        .thenApply(answer -> ((CatalogAnswer.Groups) answer).groups());
  }

  default CompletableFuture<List<TopicSettings>> listTopicSettings() {
    return queryCatalog(new CatalogQuery.ListSettings())
        .thenApply(answer -> ((CatalogAnswer.Settings) answer).topics());
  }

  default CompletableFuture<List<Long>> findUnreadOffsets(
      String topic, List<Integer> partitions, long nowMs) {
    return queryCatalog(new CatalogQuery.FindUnreadOffsets(topic, partitions, nowMs))
        .thenApply(answer -> ((CatalogAnswer.UnreadOffsets) answer).offsets());
  }
}
