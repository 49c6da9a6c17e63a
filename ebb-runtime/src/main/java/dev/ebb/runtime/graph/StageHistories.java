package dev.ebb.runtime.graph;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Schema;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Layout.StageDescriptor;
import dev.ebb.cluster.metadata.Layout.StateDescriptor;
import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.runtime.schema.KeySchemas;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records in a layout the earlier keys of each stage and state, and the new copies of tables. */
public final class StageHistories {
  static final String ROWS_KIND = "table";
  static final String ROWS_NAME = "rows";

  private StageHistories() {}

  /**
   * Returns the version in which {@code chain} began a new copy of the table {@code tableName}, or
   * nothing if it has had the same copy since the table was added.
   */
  public static OptionalInt findCopyVersion(Layout layout, String tableName, int chain) {
    return streamStages(layout, tableName)
        .flatMap(stage -> Stream.ofNullable(stage.copyVersions().get(chain)))
        .mapToInt(Integer::intValue)
        .max();
  }

  /** Returns whether {@code chain} began its copy of {@code table} after that had kept rows. */
  static boolean hasLoadedCopy(Layout layout, StageGraph graph, Stage table, int chain) {
    return findCopyVersion(layout, table.name(), chain).orElse(0)
        > findCopyVersion(layout, table.name(), graph.getChainIndex(table))
            .orElse(Integer.MAX_VALUE);
  }

  public static boolean isTable(StageDescriptor stage) {
    return stage.states().stream()
        .anyMatch(
            state ->
                !state.isRemoved()
                    && state.name().equals(StateDescriptor.formatName(ROWS_KIND, ROWS_NAME)));
  }

  /** Returns the schemas of the rows of {@code tableName}, whose own chain must have a copy. */
  public static SchemaHistory getRowHistory(Layout layout, String tableName) {
    return streamStages(layout, tableName)
        .flatMap(stage -> stage.states().stream())
        .filter(state -> state.name().equals(StateDescriptor.formatName(ROWS_KIND, ROWS_NAME)))
        .findAny()
        .orElseThrow()
        .values();
  }

  /** Returns {@code next}, the layout of {@code graph}, with its changes since {@code previous}. */
  static Layout extendHistories(StageGraph graph, Layout previous, Layout next) {
    var stages = new ArrayList<>(next.stages());
    for (int index = 0; index < previous.stages().size(); index++) {
      StageDescriptor before = previous.stages().get(index);
      StageDescriptor after = stages.get(index);
      var copyVersions = new TreeMap<>(before.copyVersions());
      listChainsWithNewCopy(graph, previous, index)
          .forEach(chain -> copyVersions.put(chain, next.version()));
      List<Schema> earlierKeys =
          before.kind() == Layout.Kind.KEYED
              ? extendKeys(before.earlierKeys(), before.key(), after.key())
              : List.of();
      stages.set(
          index,
          after.withStates(extendStates(before, after)).withHistory(earlierKeys, copyVersions));
    }
    for (Stage stage : graph.getStages()) {
      if (stage.findTable() != null) {
        int index = StageGraph.findStage(stage, next).orElseThrow();
        stages.set(index, addOwnCopy(stages.get(index), previous));
      }
    }
    return next.withStages(stages);
  }

  /**
   * A table keeps its rows from the version that adds it. One of an earlier release kept none, and
   * begins to when it gets another reader.
   */
  private static StageDescriptor addOwnCopy(StageDescriptor table, Layout previous) {
    int version = previous.version() + 1;
    var copyVersions = new TreeMap<>(table.copyVersions());
    if (streamStages(previous, table.name()).allMatch(StageDescriptor::isRemoved)) {
      copyVersions.put(table.chain(), version);
    } else if (copyVersions.containsValue(version)) {
      copyVersions.putIfAbsent(table.chain(), version);
    }
    return table.withHistory(table.earlierKeys(), copyVersions);
  }

  private static Stream<StageDescriptor> streamStages(Layout layout, String tableName) {
    return layout.stages().stream()
        .filter(stage -> stage.kind() == Layout.Kind.KEYED && stage.name().equals(tableName));
  }

  private static List<StateDescriptor> extendStates(StageDescriptor before, StageDescriptor after) {
    var states = new ArrayList<>(after.states());
    for (int index = 0; index < before.states().size(); index++) {
      StateDescriptor earlier = before.states().get(index);
      StateDescriptor state = states.get(index);
      List<Schema> earlierKeys = extendKeys(earlier.earlierKeys(), earlier.key(), state.key());
      states.set(index, state.withHistory(state.values(), earlierKeys));
    }
    return List.copyOf(states);
  }

  /** Appends {@code key} to {@code earlierKeys} if it has a variant that {@code nextKey} lacks. */
  private static List<Schema> extendKeys(
      List<Schema> earlierKeys, @Nullable Schema key, @Nullable Schema nextKey) {
    return key == null || nextKey == null || KeySchemas.listLosses(key, nextKey).isEmpty()
        ? earlierKeys
        : Stream.concat(earlierKeys.stream(), Stream.of(key)).distinct().toList();
  }

  /** A chain begins a new copy of a table unless {@code previous} sent it the table's updates. */
  private static List<Integer> listChainsWithNewCopy(
      StageGraph graph, Layout previous, int stageIndex) {
    return graph.getEdges().stream()
        .filter(Edge::isBroadcast)
        .filter(edge -> StageGraph.findStage(edge.upstream(), previous).orElse(-1) == stageIndex)
        .filter(
            edge ->
                graph.findLink(edge, previous).stream()
                    .allMatch(link -> previous.links().get(link).isRemoved()))
        .map(edge -> graph.getChainIndex(edge.target()))
        .toList();
  }
}
