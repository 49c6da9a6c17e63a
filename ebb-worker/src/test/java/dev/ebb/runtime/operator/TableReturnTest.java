package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stage;
import dev.ebb.api.Stream;
import dev.ebb.api.Table;
import dev.ebb.api.TableUpdate;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.deploy.LayoutComparison;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.TaskStates;
import dev.ebb.runtime.schema.Change;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A chain's copy of a table lasts as long as the chain gets all of the table's updates. */
class TableReturnTest {
  private final TaskState state = TaskStates.openEmptyState();
  private Layout layout = Layout.EMPTY;
  private List<Change> changes = List.of();

  @Test
  void abandonsItsOldCopyWhenALookUpReturns() {
    addRow(deployVersion("table", true), "stale");
    deployVersion("table", false);

    Topology restored = deployVersion("table", true);

    assertThat(readRows(restored)).isEmpty();
    assertThat(changes).map(Change::severity).containsOnly(Change.Severity.COMPATIBLE);
    addRow(restored, "fresh");
    assertThat(readRows(deployVersion("table", true))).containsExactly("fresh");
    assertThat(changes).isEmpty();
  }

  @Test
  void startsEmptyWhenATableGetsItsEarlierName() {
    addRow(deployVersion("table", true), "stale");
    deployVersion("renamed", true);
    assertThat(changes)
        .map(Change::description)
        .anyMatch(text -> text.contains("does not get back"));

    assertThat(readRows(deployVersion("table", true))).isEmpty();
    assertThat(changes)
        .filteredOn(change -> change.severity() == Change.Severity.LOSSY)
        .map(Change::description)
        .anyMatch(text -> text.startsWith("table 'table' is added again, and starts empty"));
  }

  @Test
  void keepsItsRowsInAVersionThatStillReadsIt() {
    addRow(deployVersion("table", true), "kept");
    assertThat(readRows(deployVersion("table", true))).containsExactly("kept");
  }

  @Test
  void addedLookUpOfAnEarlierReleasesTableIsLossy() {
    deployVersion("table", false);
    layout =
        layout.withStages(
            layout.stages().stream().map(stage -> stage.withHistory(List.of(), Map.of())).toList());
    deployVersion("table", false);
    assertThat(changes).isEmpty();

    deployVersion("table", true);

    assertThat(changes)
        .filteredOn(change -> change.severity() == Change.Severity.LOSSY)
        .map(Change::description)
        .singleElement()
        .asString()
        .contains("table 'table' is from a release that kept its rows only in its readers");
  }

  private void addRow(Topology topology, String row) {
    openReplica(topology).applyUpdate(new TableUpdate(row, row));
  }

  private List<Object> readRows(Topology topology) {
    return List.copyOf(openReplica(topology).keySet());
  }

  private TableReplica openReplica(Topology topology) {
    var chain =
        new ChainContext(
            new TaskId(0, 0),
            topology,
            state,
            new SingleTask(topology, 0, List.of()),
            /* isSpeculative= */ false);
    return new TableReplica(
        chain,
        topology.graph().getStages().stream()
            .filter(stage -> stage.operation() instanceof Stage.KeyedProcess)
            .findAny()
            .orElseThrow());
  }

  private Topology deployVersion(String tableName, boolean hasLookUp) {
    var pipeline = new Pipeline();
    Stream<String> words = SingleTask.readWords(pipeline);
    Table<Map<String, String>> table =
        pipeline
            .readFrom("rows")
            .map("parse", Format.TEXT::readValue, Codecs.STRING)
            .keyBy(row -> row, KeyType.STRING)
            .toTable(tableName, row -> row, Codecs.STRING);
    if (hasLookUp) {
      words.lookUp("look-up", table, (_, _, _) -> {}, Codecs.STRING);
    }
    Layout previous = layout;
    Topology topology =
        Topology.createSuccessor(pipeline.getStages(), true, previous, ShardCounts.of(1));
    layout = topology.layout();
    changes = LayoutComparison.listChanges(previous, layout);
    return topology;
  }
}
