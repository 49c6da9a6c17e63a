package dev.ebb.worker.deploy;

import dev.ebb.api.codec.Schema;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Layout.StageDescriptor;
import dev.ebb.cluster.metadata.Layout.StateDescriptor;
import dev.ebb.cluster.metadata.SchemaHistory;
import java.util.List;
import java.util.OptionalInt;

/**
 * What a layout records about a stage's stored data, beyond its states. Each entry has the form of
 * a removed state, which keeps the layout's format.
 */
public final class StageHistories {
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

  static StateDescriptor describeNewCopy(int chain, int version) {
    return createEntry(
        formatCopyName(chain), SchemaHistory.EMPTY.addSchema(version, new Schema.Opaque()));
  }

  /** Returns the earlier schemas of the keys of {@code state} that had variants which it lacks. */
  static List<Schema> listEarlierKeys(StageDescriptor stage, StateDescriptor state) {
    return findHistory(stage.states(), formatKeysName(state)).revisions().stream()
        .map(SchemaHistory.Revision::schema)
        .toList();
  }

  /** Returns the entry of {@link #listEarlierKeys} among {@code states}, with {@code key} added. */
  static StateDescriptor addEarlierKey(
      List<StateDescriptor> states, StateDescriptor state, Schema key, int version) {
    String name = formatKeysName(state);
    return createEntry(name, findHistory(states, name).addSchema(version, key));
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
