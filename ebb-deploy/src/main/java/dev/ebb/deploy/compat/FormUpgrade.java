package dev.ebb.deploy.compat;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Layout.StageDescriptor;
import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.SchemaConversion;
import dev.ebb.runtime.schema.Schemas;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * The comparison of two versions after one with the {@link LegacyForm}. Only the schemas of one
 * form can be compared. So a deploy compares the binary schemas, and checks that the legacy values
 * stay readable.
 *
 * @param stored the next version's layout
 * @param changes what the comparison of the other two layouts does not show
 */
public record FormUpgrade(
    Layout stored, Layout comparedPrevious, Layout comparedNext, List<Change> changes) {

  /** {@code next} must be described in the form of {@code previous}. */
  public static FormUpgrade describe(Layout previous, Topology next) {
    Layout layout = next.layout();
    if (!previous.hasLegacyHistory()) {
      return new FormUpgrade(layout, previous, layout, List.of());
    }
    if (previous.hasLegacyForm(previous.version())) {
      // In a cluster, the frozen engine takes this step. Tests create their versions with it.
      Layout binary = next.describeAgain(previous).layout();
      return new FormUpgrade(startBinaryForm(binary), previous, layout, List.of());
    }
    Layout legacy = LegacyForm.call(() -> next.describeAgain(previous).layout());
    return new FormUpgrade(
        layout,
        removeLegacySchemas(previous),
        removeLegacySchemas(layout),
        listUnreadableValues(previous, legacy));
  }

  /** Leaves no legacy schema as the latest one of a key or a value that is in use. */
  private static Layout startBinaryForm(Layout layout) {
    return mapHistories(
        layout.withStages(
            layout.stages().stream().map(stage -> replaceKeys(layout, stage)).toList()),
        (history, isRemoved) ->
            !isRemoved && isLegacyDocument(layout, history.revisions().getLast())
                ? history.addRevision(layout.version(), history.getLatest())
                : history);
  }

  /** The keys of a removed stage are rewritten with the others of its chain. */
  private static StageDescriptor replaceKeys(Layout layout, StageDescriptor stage) {
    Schema key = stage.key();
    if (stage.isRemoved() && key != null && hasDocument(key)) {
      key =
          layout.stages().stream()
              .filter(other -> other.chain() == stage.chain() && !other.isRemoved())
              .flatMap(other -> Stream.ofNullable(other.key()))
              .findFirst()
              .orElse(key);
    }
    return stage
        .withKey(key)
        .withHistory(removeDocuments(stage.earlierKeys()), stage.copyVersions())
        .withStates(
            stage.states().stream()
                .map(
                    state ->
                        state.withHistory(state.values(), removeDocuments(state.earlierKeys())))
                .toList());
  }

  private static Layout removeLegacySchemas(Layout layout) {
    return mapHistories(
        layout,
        (history, _) ->
            new SchemaHistory(
                history.revisions().stream()
                    .filter(revision -> !isLegacyDocument(layout, revision))
                    .toList()));
  }

  /** The latest schemas of {@code next} have the legacy form. */
  private static List<Change> listUnreadableValues(Layout previous, Layout next) {
    var historiesBySubject = new LinkedHashMap<String, SchemaHistory>();
    for (StageDescriptor stage : next.stages()) {
      stage.states().stream()
          .filter(state -> !stage.isRemoved() && !state.isRemoved())
          .forEach(
              state ->
                  historiesBySubject.put(
                      state.name() + " of stage '" + stage.name() + "'", state.values()));
    }
    next.links().stream()
        .filter(link -> !link.isRemoved())
        .forEach(link -> historiesBySubject.put("the handoff from " + link.name(), link.records()));
    var changes = new ArrayList<Change>();
    historiesBySubject.forEach(
        (subject, history) -> {
          for (SchemaHistory.Revision revision : history.revisions()) {
            if (isLegacyDocument(previous, revision)) {
              new SchemaConversion(revision.schema(), history.getLatest())
                  .findIncompatibility()
                  .map(
                      change ->
                          change.withSubject(
                              subject + ", since version " + revision.firstVersion()))
                  .ifPresent(changes::add);
            }
          }
        });
    return changes;
  }

  /** {@code mapper} also gets whether the history's state or link is removed. */
  private static Layout mapHistories(
      Layout layout, BiFunction<SchemaHistory, Boolean, SchemaHistory> mapper) {
    var stages = new ArrayList<StageDescriptor>();
    for (StageDescriptor stage : layout.stages()) {
      var states = new ArrayList<>(stage.states());
      states.replaceAll(
          state ->
              state.withHistory(
                  mapper.apply(state.values(), stage.isRemoved() || state.isRemoved()),
                  state.earlierKeys()));
      stages.add(stage.withStates(List.copyOf(states)));
    }
    return layout
        .withStages(stages)
        .withLinks(
            layout.links().stream()
                .map(link -> link.withRecords(mapper.apply(link.records(), link.isRemoved())))
                .toList());
  }

  private static boolean isLegacyDocument(Layout layout, SchemaHistory.Revision revision) {
    return layout.hasLegacyForm(revision.firstVersion()) && hasDocument(revision.schema());
  }

  private static List<Schema> removeDocuments(List<Schema> schemas) {
    return schemas.stream().filter(schema -> !hasDocument(schema)).toList();
  }

  private static boolean hasDocument(Schema schema) {
    return Schemas.listParts(schema).anyMatch(Schema.Document.class::isInstance);
  }
}
