package dev.ebb.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Outcome;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogTest {
  private static final long WEEK_MS = Duration.ofDays(7).toMillis();

  private final Catalog catalog = new Catalog(Catalog.Snapshot.EMPTY);

  @Test
  void keepsTheLastOffsetOfEachPartition() {
    update("group", 0, 1, 0, createOffset(0, 5), createOffset(1, 6));
    update("group", 1, 2, 0, createOffset(0, 9), createOffset(0, 3));

    assertThat(getOffsets(new Catalog(catalog.createSnapshot()), "group"))
        .containsExactly(createOffset(0, 3), createOffset(1, 6));
  }

  @Test
  void acceptsARetryButNoDelayedUpdate() {
    update("group", 0, 1, 0, createOffset(0, 5));
    assertThat(update("group", 0, 1, 0, createOffset(0, 5)).isAccepted()).isTrue();
    update("group", 1, 2, 0, createOffset(0, 6));

    assertThat(update("group", 0, 1, 0, createOffset(0, 5)).isAccepted()).isFalse();
    assertThat(catalog.apply("cluster", new CatalogChange.DeleteGroup("group", 1)).isAccepted())
        .isFalse();
    assertThat(getOffsets(catalog, "group")).containsExactly(createOffset(0, 6));
  }

  @Test
  void findsTheLowestOffsetOfActiveGroups() {
    update("inactive", 0, 1, 0, createOffset(0, 1));
    update("slow", 0, 1, 1, createOffset(0, 2));
    update("fast", 0, 1, 1, createOffset(0, 3));

    assertThat(catalog.answer(new CatalogQuery.FindUnreadOffsets("topic", List.of(0, 1), WEEK_MS)))
        .isEqualTo(new CatalogAnswer.UnreadOffsets(List.of(2L, Long.MAX_VALUE)));
  }

  @Test
  void deletesOnlyInactiveGroupsWhenFull() {
    var large = new CommittedOffset("topic", 0, 0, "x".repeat((int) Catalog.MAX_GROUP_BYTES / 5));
    update("first", 0, 1, 0, large);

    assertThat(update("second", 0, 1, WEEK_MS - 1, large)).isEqualTo(Catalog.FULL);
    assertThat(update("second", 0, 1, WEEK_MS, large).isAccepted()).isTrue();
    assertThat(getOffsets(catalog, "first")).isEmpty();
  }

  @Test
  void keepsAllOfAPartitionInWhichASubscribedGroupHasNoOffset() {
    var generation = new Generation(1, "consumer", "", List.of());
    catalog.apply(
        "cluster",
        new CatalogChange.UpdateGroup(
            "group", 0, 1, 0, generation, List.of(createOffset(1, 5)), /* owner= */ null));
    assertThat(catalog.answer(new CatalogQuery.FindUnreadOffsets("topic", List.of(0, 1, 2), 0)))
        .isEqualTo(new CatalogAnswer.UnreadOffsets(List.of(0L, 5L, 0L)));
    assertThat(catalog.answer(new CatalogQuery.FindUnreadOffsets("other", List.of(0), 0)))
        .isEqualTo(new CatalogAnswer.UnreadOffsets(List.of(Long.MAX_VALUE)));
  }

  @Test
  void groupOfASinkHoldsBackRetentionUntilItsSuccessorCommits() {
    var query = new CatalogQuery.FindUnreadOffsets("topic", List.of(0), 0);
    update("ebb-sink:old:topic:copies", 0, 1, 0, createOffset(0, 5));
    update("ebb-sink:new:topic:others", 0, 1, 0, createOffset(0, 8));
    assertThat(catalog.answer(query)).isEqualTo(new CatalogAnswer.UnreadOffsets(List.of(5L)));

    update("ebb-sink:new:topic:copies", 0, 1, 0, createOffset(0, 9));

    assertThat(catalog.answer(query)).isEqualTo(new CatalogAnswer.UnreadOffsets(List.of(8L)));
  }

  private Outcome update(
      String groupId,
      long expectedRevision,
      long revision,
      long timeMs,
      CommittedOffset... offsets) {
    return catalog.apply(
        "cluster",
        new CatalogChange.UpdateGroup(
            groupId,
            expectedRevision,
            revision,
            timeMs,
            null,
            List.of(offsets),
            /* owner= */ null));
  }

  private static List<CommittedOffset> getOffsets(Catalog catalog, String groupId) {
    return ((CatalogAnswer.Group) catalog.answer(new CatalogQuery.DescribeGroup(groupId)))
        .group()
        .offsets();
  }

  private static CommittedOffset createOffset(int partition, long offset) {
    return new CommittedOffset("topic", partition, offset, "");
  }
}
