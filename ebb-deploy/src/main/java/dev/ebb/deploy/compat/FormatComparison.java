package dev.ebb.deploy.compat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Schema;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.graph.StateParts;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.Change.Severity;
import dev.ebb.runtime.schema.ClassCatalog.Succession;
import dev.ebb.runtime.schema.Schemas;
import dev.ebb.runtime.schema.compat.OutlineComparison;
import dev.ebb.runtime.schema.compat.OutlineComparison.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Compares what the formats of two versions know about their keys and values beyond the {@link
 * dev.ebb.cluster.metadata.Layout}, such as the names and the order of nested JSON fields.
 */
public final class FormatComparison {
  /**
   * What differs between two versions.
   *
   * @param successions the classes that replace others in a state
   */
  public record Result(List<Change> changes, List<Succession> successions) {
    public static final Result EMPTY = new Result(List.of(), List.of());

    public Result addChanges(List<Change> added) {
      return new Result(Stream.concat(changes.stream(), added.stream()).toList(), successions);
    }
  }

  /**
   * A key, state or handoff whose data outlasts a deploy.
   *
   * @param id equal in both versions
   */
  private record Use(String id, Role role, boolean isStateValue) {
    boolean isKey() {
      return role == Role.KEY;
    }
  }

  /** A stage may reach the descriptors of other stages too, so a use can have several schemas. */
  private record Candidates(String subject, List<Schema> schemas) {
    /** Returns the schemas with an outline, or all if none has one. */
    List<Schema> selectSchemas() {
      List<Schema> outlined = schemas.stream().filter(OutlineComparison::hasOutline).toList();
      return outlined.isEmpty() ? schemas : outlined;
    }
  }

  public static final FormatComparison EMPTY = new FormatComparison();

  private final Map<Use, Candidates> candidatesByUse = new LinkedHashMap<>();

  private FormatComparison() {}

  public FormatComparison(Topology topology) {
    StageGraph graph = topology.graph();
    for (Stage stage : graph.getStages()) {
      addStage(stage, graph.getChainIndex(stage));
    }
    for (Edge edge : graph.listHandoffEdges()) {
      addSchema(
          new Use("link " + topology.getLinkIndex(edge), Role.RECORD, /* isStateValue= */ false),
          "the handoff from " + edge.getOutputName(),
          edge.input().codec());
    }
  }

  /** Returns whether no key, state or handoff has an outline. */
  public boolean isEmpty() {
    return candidatesByUse.values().stream()
        .flatMap(candidates -> candidates.schemas.stream())
        .noneMatch(OutlineComparison::hasOutline);
  }

  public Result compareWith(FormatComparison previous) {
    var changes = new LinkedHashSet<Change>();
    var successions = new ArrayList<Succession>();
    candidatesByUse.forEach(
        (use, after) -> {
          Candidates before = previous.candidatesByUse.get(use);
          if (before == null) {
            return;
          }
          String subject = after.subject + (use.isKey() ? " cannot change" : "");
          List<Schema> earlier = before.selectSchemas();
          List<Schema> later = after.selectSchemas();
          // The changed schema may be another stage's, so an operator must be able to accept it.
          boolean isAmbiguous = !use.isKey() && before.schemas.stream().distinct().count() > 1;
          for (Schema schema : earlier) {
            OutlineComparison comparison = findClosestMatch(schema, later, use.role);
            for (Change change : comparison.getChanges()) {
              Severity severity = isAmbiguous ? Severity.LOSSY : change.severity();
              changes.add(new Change(severity, change.description()).withSubject(subject));
            }
            if (use.isStateValue && earlier.size() == 1 && later.size() == 1) {
              successions.addAll(comparison.getSuccessions());
            }
          }
        });
    return new Result(List.copyOf(changes), successions);
  }

  private static OutlineComparison findClosestMatch(Schema before, List<Schema> after, Role role) {
    return after.stream()
        .map(schema -> OutlineComparison.compare(before, schema, role))
        .min(
            Comparator.comparing(FormatComparison::isIncompatible)
                .thenComparingInt(comparison -> comparison.getChanges().size()))
        .orElseThrow();
  }

  private static boolean isIncompatible(OutlineComparison comparison) {
    return comparison.getChanges().stream()
        .anyMatch(change -> change.severity() == Severity.INCOMPATIBLE);
  }

  private void addStage(Stage stage, int chain) {
    String subject = "stage '" + stage.name() + "'";
    KeyType<Object> keyType = stage.keyType();
    if (keyType != null && !stage.isTopic()) {
      // The stages of a chain share their rows.
      addSchema(
          new Use("chain " + chain, Role.KEY, /* isStateValue= */ false),
          "the key of " + subject,
          keyType.codec());
    }
    if (!(stage.operation() instanceof Stage.AsyncMap)) {
      Role role = stage.operation() instanceof Stage.Combine ? Role.RECORD : Role.STATE;
      StateParts.listAll(stage).forEach(state -> addState(state, role, subject));
    }
  }

  private void addState(StateParts state, Role role, String stage) {
    String subject = state.formatName() + " of " + stage;
    Codec<?> keyCodec = state.findStoredKeyCodec();
    if (keyCodec != null) {
      String keySubject = "the key of " + subject;
      addSchema(new Use(keySubject, Role.KEY, /* isStateValue= */ false), keySubject, keyCodec);
    }
    addSchema(new Use(subject, role, /* isStateValue= */ true), subject, state.valueCodec());
  }

  private void addSchema(Use use, String subject, Codec<?> codec) {
    Schema schema = codec.getSchema();
    if (Schemas.listParts(schema).anyMatch(Schema.Document.class::isInstance)) {
      candidatesByUse
          .computeIfAbsent(use, _ -> new Candidates(subject, new ArrayList<>()))
          .schemas
          .add(schema);
    }
  }
}
