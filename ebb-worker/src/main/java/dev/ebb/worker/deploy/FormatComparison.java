package dev.ebb.worker.deploy;

import dev.ebb.api.KeyType;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.metadata.Layout.StateDescriptor;
import dev.ebb.worker.schema.Change;
import dev.ebb.worker.schema.ClassCatalog.Succession;
import dev.ebb.worker.schema.OutlineComparison;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * Compares what the formats of two versions know about their keys and values beyond the {@link
 * dev.ebb.cluster.metadata.Layout}, such as the names and the order of nested JSON fields.
 */
final class FormatComparison {
  /**
   * What differs between two versions.
   *
   * @param successions the classes that replace others in a state
   */
  record Result(List<Change> changes, List<Succession> successions) {
    static final Result EMPTY = new Result(List.of(), List.of());
  }

  private enum Role {
    KEY,
    STATE,
    HANDOFF
  }

  /**
   * A key, state or handoff whose data outlasts a deploy.
   *
   * @param id equal in both versions
   */
  private record Use(String id, Role role) {
    boolean isKey() {
      return role == Role.KEY;
    }
  }

  /** A stage may reach the descriptors of other stages too, so a use can have several schemas. */
  private record Candidates(String subject, List<Schema> schemas) {}

  private final Map<Use, Candidates> candidatesByUse = new LinkedHashMap<>();

  FormatComparison(Topology topology) {
    StageGraph graph = topology.graph();
    var stageStates = new StageStates(graph);
    for (Stage stage : graph.getStages()) {
      addStage(stage, graph.getChainIndex(stage), stageStates);
    }
    for (Edge edge : graph.listHandoffEdges()) {
      addSchema(
          new Use("link " + topology.getLinkIndex(edge), Role.HANDOFF),
          "the handoff from " + edge.getOutputName(),
          edge.input().codec());
    }
  }

  boolean isEmpty() {
    return candidatesByUse.isEmpty();
  }

  Result compareWith(FormatComparison previous) {
    var changes = new LinkedHashSet<Change>();
    var successions = new ArrayList<Succession>();
    candidatesByUse.forEach(
        (use, after) -> {
          Candidates before = previous.candidatesByUse.get(use);
          if (before == null) {
            return;
          }
          String subject = after.subject + (use.isKey() ? " cannot change" : "");
          for (Schema schema : before.schemas) {
            OutlineComparison comparison = findClosestMatch(schema, after.schemas, use.isKey());
            comparison.getChanges().forEach(change -> changes.add(change.withSubject(subject)));
            if (use.role == Role.STATE && before.schemas.size() == 1 && after.schemas.size() == 1) {
              successions.addAll(comparison.getSuccessions());
            }
          }
        });
    return new Result(List.copyOf(changes), successions);
  }

  private static OutlineComparison findClosestMatch(
      Schema before, List<Schema> after, boolean isKey) {
    return after.stream()
        .map(schema -> OutlineComparison.compare(before, schema, isKey))
        .min(Comparator.comparingInt(comparison -> comparison.getChanges().size()))
        .orElseThrow();
  }

  private void addStage(Stage stage, int chain, StageStates stageStates) {
    String subject = "stage '" + stage.name() + "'";
    KeyType<Object> keyType = stage.keyType();
    if (keyType != null && !stage.isTopic()) {
      // The stages of a chain share their rows.
      addSchema(new Use("chain " + chain, Role.KEY), "the key of " + subject, keyType.codec());
    }
    switch (stage.operation()) {
      case Stage.KeyedProcess _ ->
          stageStates.listDescriptors(stage).forEach(state -> addState(state, subject));
      case Stage.Combine _ ->
          addValue("buffer", "groups", subject, stage.inputs().getFirst().codec());
      default -> {}
    }
  }

  private void addState(Object descriptor, String stage) {
    switch (descriptor) {
      case ValueState.Descriptor<?> value -> addValue("value", value.name(), stage, value.codec());
      case ListState.Descriptor<?> list -> addValue("list", list.name(), stage, list.codec());
      case MapState.Descriptor<?, ?> map -> {
        addKey("map", map.name(), stage, map.keyCodec());
        addValue("map", map.name(), stage, map.valueCodec());
      }
      case BlobState.Descriptor<?> blobs -> addKey("blob", blobs.name(), stage, blobs.nameCodec());
      default -> throw new IllegalArgumentException(descriptor + " is not a state descriptor");
    }
  }

  private void addKey(String kind, String stateName, String stage, Codec<?> codec) {
    String subject = "the key of " + StateDescriptor.formatName(kind, stateName) + " of " + stage;
    addSchema(new Use(subject, Role.KEY), subject, codec);
  }

  private void addValue(String kind, String stateName, String stage, Codec<?> codec) {
    String subject = StateDescriptor.formatName(kind, stateName) + " of " + stage;
    addSchema(new Use(subject, Role.STATE), subject, codec);
  }

  private void addSchema(Use use, String subject, Codec<?> codec) {
    Schema schema = codec.getSchema();
    if (OutlineComparison.hasOutline(schema)) {
      candidatesByUse
          .computeIfAbsent(use, _ -> new Candidates(subject, new ArrayList<>()))
          .schemas
          .add(schema);
    }
  }
}
