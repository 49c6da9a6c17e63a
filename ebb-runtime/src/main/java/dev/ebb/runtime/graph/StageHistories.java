package dev.ebb.runtime.graph;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Schema;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Layout.StageDescriptor;
import dev.ebb.cluster.metadata.Layout.StateDescriptor;
import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.runtime.schema.KeySchemas;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * What a layout records about a stage's stored data, beyond its states. Each entry has the form of
 * a removed state, which keeps the layout's format.
 */
public final class StageHistories {
  private static final String STAGE_KEYS_NAME = "earlier keys of the stage";
  private static final String UNATTRIBUTED_PREFIX = "unattributed ";

  /** It has no version of its own, so that equal code gives an equal layout. */
  private static final SchemaHistory UNATTRIBUTED_MARK =
      SchemaHistory.EMPTY.addSchema(1, new Schema.Opaque());

  private StageHistories() {}

  /**
   * Returns the version in which {@code chain} began a new copy of the table {@code tableName}, or
   * nothing if it has had the same copy since the table was added.
   */
  public static OptionalInt findCopyVersion(Layout layout, String tableName, int chain) {
    return layout.stages().stream()
        .filter(stage -> stage.kind() == Layout.Kind.KEYED && stage.name().equals(tableName))
        .flatMap(stage -> findHistory(stage.states(), formatCopyName(chain)).revisions().stream())
        .mapToInt(SchemaHistory.Revision::firstVersion)
        .max();
  }

  public static StateDescriptor describeNewCopy(int chain, int version) {
    return createEntry(
        formatCopyName(chain), SchemaHistory.EMPTY.addSchema(version, new Schema.Opaque()));
  }

  /** Returns the earlier schemas of the keys of {@code state} that had variants which it lacks. */
  public static List<Schema> listEarlierKeys(StageDescriptor stage, StateDescriptor state) {
    return listSchemas(stage, formatKeysName(state));
  }

  /** Returns the same for the keys of {@code stage} itself. */
  public static List<Schema> listEarlierKeys(StageDescriptor stage) {
    return listSchemas(stage, STAGE_KEYS_NAME);
  }

  private static List<Schema> listSchemas(StageDescriptor stage, String entryName) {
    return findHistory(stage.states(), entryName).revisions().stream()
        .map(SchemaHistory.Revision::schema)
        .toList();
  }

  /** Returns {@code next}, the layout of {@code graph}, with its entries since {@code previous}. */
  static Layout addEntries(StageGraph graph, Layout previous, Layout next) {
    var stages = new ArrayList<>(next.stages());
    for (int index = 0; index < previous.stages().size(); index++) {
      StageDescriptor stage = stages.get(index);
      var states = new LinkedHashMap<String, StateDescriptor>();
      Stream.of(
              stage.states(),
              listKeyEntries(previous.stages().get(index), stage, next.version()),
              listCopyEntries(graph, previous, index, next.version()))
          .flatMap(List::stream)
          .forEach(state -> states.put(state.name(), state));
      stages.set(index, stage.withStates(List.copyOf(states.values())));
    }
    return new Layout(next.version(), next.chains(), List.copyOf(stages), next.links());
  }

  /**
   * Returns whether {@code stage} has {@code state} without a visible use: see {@link StageStates}.
   */
  public static boolean isUnattributed(StageDescriptor stage, StateDescriptor state) {
    return findHistory(stage.states(), UNATTRIBUTED_PREFIX + state.name())
        .equals(UNATTRIBUTED_MARK);
  }

  /**
   * Returns {@code layout}, which describes {@code graph}, with the entries for {@link
   * #isUnattributed}.
   */
  static Layout markUnattributedStates(StageGraph graph, StageStates stageStates, Layout layout) {
    var stages = new ArrayList<>(layout.stages());
    for (Stage stage : graph.getStages()) {
      int index = StageGraph.findStage(stage, layout).orElseThrow();
      var states = new LinkedHashMap<String, StateDescriptor>();
      for (StateDescriptor state : stages.get(index).states()) {
        // An entry keeps its index in all later layouts.
        boolean isMark = state.name().startsWith(UNATTRIBUTED_PREFIX);
        states.put(state.name(), isMark ? createEntry(state.name(), SchemaHistory.EMPTY) : state);
      }
      stageStates.listUnattributedNames(stage).stream()
          .map(name -> createEntry(UNATTRIBUTED_PREFIX + name, UNATTRIBUTED_MARK))
          .forEach(entry -> states.put(entry.name(), entry));
      stages.set(index, stages.get(index).withStates(List.copyOf(states.values())));
    }
    return new Layout(layout.version(), layout.chains(), List.copyOf(stages), layout.links());
  }

  private static List<StateDescriptor> listKeyEntries(
      StageDescriptor before, StageDescriptor after, int version) {
    var entries = new ArrayList<StateDescriptor>();
    for (int index = 0; index < before.states().size(); index++) {
      StateDescriptor state = before.states().get(index);
      Schema nextKey = after.states().get(index).key();
      if (state.key() != null
          && nextKey != null
          && !KeySchemas.listLosses(state.key(), nextKey).isEmpty()) {
        String name = formatKeysName(state);
        entries.add(
            createEntry(name, findHistory(before.states(), name).addSchema(version, state.key())));
      }
    }
    if (before.kind() == Layout.Kind.KEYED
        && before.key() != null
        && after.key() != null
        && !KeySchemas.listLosses(before.key(), after.key()).isEmpty()) {
      entries.add(
          createEntry(
              STAGE_KEYS_NAME,
              findHistory(before.states(), STAGE_KEYS_NAME).addSchema(version, before.key())));
    }
    return entries;
  }

  /** A chain begins a new copy of a table unless {@code previous} sent it the table's updates. */
  private static List<StateDescriptor> listCopyEntries(
      StageGraph graph, Layout previous, int stageIndex, int version) {
    return graph.getEdges().stream()
        .filter(Edge::isBroadcast)
        .filter(edge -> StageGraph.findStage(edge.upstream(), previous).orElse(-1) == stageIndex)
        .filter(
            edge ->
                graph.findLink(edge, previous).stream()
                    .allMatch(link -> previous.links().get(link).isRemoved()))
        .map(edge -> describeNewCopy(graph.getChainIndex(edge.target()), version))
        .toList();
  }

  private static String formatCopyName(int chain) {
    return "copy in chain " + chain;
  }

  private static String formatKeysName(StateDescriptor state) {
    return "earlier keys of " + state.name();
  }

  private static StateDescriptor createEntry(String name, SchemaHistory history) {
    return new StateDescriptor(name, null, history, /* hasTtl= */ false, /* isRemoved= */ true);
  }

  private static SchemaHistory findHistory(List<StateDescriptor> states, String name) {
    return states.stream()
        .filter(state -> state.name().equals(name))
        .map(StateDescriptor::values)
        .findAny()
        .orElse(SchemaHistory.EMPTY);
  }
}
