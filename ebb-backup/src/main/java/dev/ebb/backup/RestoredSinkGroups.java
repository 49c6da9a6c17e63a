package dev.ebb.backup;

import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.GroupRecord;
import dev.ebb.cluster.catalog.SinkCursor;
import dev.ebb.cluster.catalog.SinkGroups;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Turns a sink's group into those by which its successor resumes. See {@link SinkGroups}. */
final class RestoredSinkGroups {
  private RestoredSinkGroups() {}

  /**
   * Returns a group for each position that the sink may have, whose metadata identifies it. The
   * earlier position comes last, since only a sink's last group holds back retention.
   */
  static Stream<GroupRecord> expandGroup(GroupRecord group, String clusterId) {
    if (!SinkGroups.isSinkGroup(group.id())
        || SinkGroups.belongsToOtherCluster(group.id(), clusterId)) {
      return Stream.of(group);
    }
    if (SinkCursor.getOffsets(SinkCursor.decodeAll(group)).isEmpty()) {
      return Stream.empty(); // The sink was removed.
    }
    var committed = new HashMap<Integer, Long>();
    var pending = new HashMap<Integer, Long>();
    for (CommittedOffset offset : group.offsets()) {
      committed.put(offset.partition(), offset.offset());
      pending.put(offset.partition(), SinkGroups.findPendingOffset(offset).orElse(offset.offset()));
    }

    GroupRecord start =
        copyGroup(group, group.id(), committed, SinkGroups.identifyCommittedOffsets(committed));
    GroupRecord end =
        copyGroup(
            group,
            SinkGroups.getPendingGroupId(group.id()),
            pending,
            SinkGroups.identifyPendingOffsets(pending));
    return pending.equals(committed) ? Stream.of(start) : Stream.of(end, start);
  }

  private static GroupRecord copyGroup(
      GroupRecord group, String id, Map<Integer, Long> offsetsByPartition, String metadata) {
    List<CommittedOffset> offsets =
        group.offsets().stream()
            .map(
                each ->
                    new CommittedOffset(
                        each.topic(),
                        each.partition(),
                        offsetsByPartition.getOrDefault(each.partition(), each.offset()),
                        metadata))
            .toList();
    return new GroupRecord(
        id, group.revision(), group.updateTimeMs(), group.generation(), offsets, group.owner());
  }
}
