package dev.ebb.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.Generation;
import dev.ebb.cluster.catalog.GroupRecord;
import dev.ebb.cluster.catalog.SinkCursor;
import dev.ebb.cluster.catalog.SinkGroups;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoredSinkGroupsTest {
  private static final String SINK_ID = "ebb-sink:a:out:b";

  @Test
  void keepsBothEndsOfTheLastTransaction() {
    assertThat(RestoredSinkGroups.expandGroup(createGroup(SINK_ID, 10, "pending=15"), "a"))
        .containsExactly(
            createGroup(
                "ebb-sink:pending-a:out:b", 15, SinkGroups.identifyPendingOffsets(Map.of(0, 15L))),
            createGroup(SINK_ID, 10, "10"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"pending=10", "rejected", "", "@writer", "10"})
  void keepsOneGroupOfASinkWithoutATransaction(String metadata) {
    assertThat(RestoredSinkGroups.expandGroup(createGroup(SINK_ID, 10, metadata), "a"))
        .containsExactly(createGroup(SINK_ID, 10, "10"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"other", "ebb-sink:predecessor:out:b"})
  void changesNoOtherGroup(String groupId) {
    GroupRecord group = createGroup(groupId, 10, "pending=15");
    assertThat(RestoredSinkGroups.expandGroup(group, "a")).containsExactly(group);
  }

  @Test
  void dropsTheWritersOfARemovedSink() {
    GroupRecord group = createGroup(SINK_ID, SinkCursor.NO_OFFSET, "@writer");
    assertThat(RestoredSinkGroups.expandGroup(group, "a")).isEmpty();
  }

  private static GroupRecord createGroup(String id, long offset, String metadata) {
    return new GroupRecord(
        id,
        1,
        0,
        new Generation(0, "", "", List.of()),
        List.of(new CommittedOffset("out", 0, offset, metadata)),
        "");
  }
}
