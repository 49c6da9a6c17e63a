package dev.ebb.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.Catalog;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.Generation;
import dev.ebb.cluster.catalog.GroupRecord;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.ownership.Manifest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoredCatalogTest {
  private static final long START_OFFSET = 20;

  @ParameterizedTest
  @CsvSource({
    "ebb-sink:a:out:b, 10, 10, 10 0=10 lost",
    "ebb-sink:a:out:b, 20, 20, 20",
    "ebb-sink:predecessor:out:b, 20, 10 lost, 10 lost",
    "ebb-sink:predecessor:out:b, 20, 10 0=4 1=6, 10 0=4 1=6",
    "other, 10, text, text"
  })
  void marksOnlyASinkThatSkipsDeletedRecords(
      String groupId, long offset, String metadata, String expectedMetadata) {
    var group =
        new GroupRecord(
            groupId,
            1,
            0,
            new Generation(0, "", "", List.of()),
            List.of(new CommittedOffset("out", 0, offset, metadata)),
            "billing");
    var chain = new Deployment.ChainDescriptor(List.of("stage"), 1, true, List.of());
    var description =
        new ClusterDescription(
            "a",
            0,
            Deployment.ofChains("test", List.of(chain)),
            new Catalog.Snapshot(List.of(group), List.of(), List.of()));
    var output = new TaskSnapshot.OutputPosition("out", START_OFFSET, 0, 30, 0, 0, 0);
    var snapshot =
        new TaskSnapshot(
            0,
            0,
            List.of(),
            0,
            TaskSnapshot.ProducerSnapshot.EMPTY,
            List.of(),
            List.of(),
            List.of(output),
            List.of(),
            Map.of(),
            List.of());
    var checkpoints =
        new Checkpoints(new TreeMap<>(Map.of(new TaskId(0, 0), new Manifest(snapshot, List.of()))));
    var catalog = new RestoredCatalog(description, checkpoints);

    var update =
        (CatalogChange.UpdateGroup) catalog.createChanges(catalog.getOffsetsByGroup()).getFirst();

    assertThat(update.owner()).isEqualTo("billing");
    assertThat(update.offsets())
        .containsExactly(new CommittedOffset("out", 0, START_OFFSET, expectedMetadata));
  }
}
