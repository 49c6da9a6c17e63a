package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageHistories;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.TaskValue;

/**
 * The age of a chain's copy of a table.
 *
 * @param version the version of the pipeline in which the copy began, or 0
 * @param rowsVersion the version since which the table's own tasks keep its rows
 */
record TableCopy(Stage table, int chainIndex, int version, int rowsVersion) {
  static TableCopy of(Topology topology, Stage table, int chainIndex) {
    Layout layout = topology.layout();
    return new TableCopy(
        table,
        chainIndex,
        StageHistories.findCopyVersion(layout, table.name(), chainIndex).orElse(0),
        StageHistories.findCopyVersion(layout, table.name(), topology.graph().getChainIndex(table))
            .orElse(Integer.MAX_VALUE));
  }

  /** Returns whether {@code link} comes from a table that still has all rows that it has sent. */
  static boolean carriesKeptRows(Layout layout, Layout.Link link) {
    return layout.stages().stream()
        .anyMatch(
            stage ->
                !stage.isRemoved()
                    && stage.copyVersions().containsKey(link.sourceChain())
                    && link.name().equals(Edge.formatOutputName(stage.name())));
  }

  /**
   * Returns whether the table's tasks must send the copy the rows that they had before it began.
   */
  boolean needsLoad() {
    return version > rowsVersion;
  }

  /** Returns whether an update from {@code senderVersion} was meant for an abandoned copy. */
  boolean isObsolete(int senderVersion) {
    return version >= rowsVersion && senderVersion < version;
  }

  /** Opens the number by which a task at either end tracks the load. */
  TaskValue<Integer> openLoadProgress(TaskState state, int initialValue) {
    return openLoadValue(state, "load", Codecs.INT, initialValue);
  }

  /** Opens a value that a task at either end keeps about this copy. */
  <V> TaskValue<V> openLoadValue(TaskState state, String name, Codec<V> codec, V initialValue) {
    return new TaskValue<>(
        state,
        TableReplica.TABLE_PREFIX + table.name() + "/" + name + "-" + chainIndex + "-" + version,
        codec,
        initialValue);
  }
}
