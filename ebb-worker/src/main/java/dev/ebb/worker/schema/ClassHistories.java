package dev.ebb.worker.schema;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.StaleFields;
import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.cluster.metadata.SchemaHistory.Revision;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The field names that each data class of a pipeline has had in each version. They cover what the
 * schemas of its declared states do not: the classes within a JSON value, and the states whose
 * descriptors a call creates.
 */
public record ClassHistories(Map<String, SchemaHistory> historiesByClass) {
  /** The schema of a class in a version that does not have it. */
  private static final Schema ABSENT = new Schema.Opaque();

  /** Returns these histories with the classes of {@code version}. */
  public ClassHistories addVersion(int version, Map<String, Set<String>> fieldNamesByClass) {
    var extended = new HashMap<>(historiesByClass);
    extended.replaceAll((_, history) -> history.addSchema(version, ABSENT));
    fieldNamesByClass.forEach(
        (className, fieldNames) ->
            extended.put(
                className,
                historiesByClass
                    .getOrDefault(className, SchemaHistory.EMPTY)
                    .addSchema(version, createSchema(fieldNames))));
    return new ClassHistories(extended);
  }

  /** Returns the current fields that a version after {@code writtenVersion} had removed. */
  StaleFields findStaleFields(int writtenVersion) {
    var namesByClass = new HashMap<String, Set<String>>();
    historiesByClass.forEach(
        (className, history) -> {
          Set<String> names = listRemovedFields(history, writtenVersion);
          names.retainAll(getFieldNames(history.getLatest()));
          if (!names.isEmpty()) {
            namesByClass.put(className, names);
          }
        });
    return new StaleFields(namesByClass);
  }

  private Set<String> listRemovedFields(SchemaHistory history, int writtenVersion) {
    List<Revision> revisions =
        history.revisions().stream().filter(revision -> !revision.schema().equals(ABSENT)).toList();
    var names = new HashSet<String>();
    for (int index = 1; index < revisions.size(); index++) {
      Schema before = revisions.get(index - 1).schema();
      Revision after = revisions.get(index);
      if (after.firstVersion() > writtenVersion && !isRenamed(before, after.firstVersion())) {
        getFieldNames(before).stream()
            .filter(name -> !getFieldNames(after.schema()).contains(name))
            .forEach(names::add);
      }
    }
    return names;
  }

  /** A version may rename a class, which keeps its values, and reuse the name for another. */
  private boolean isRenamed(Schema schema, int version) {
    var successor = new Revision(version, schema);
    return historiesByClass.values().stream()
        .anyMatch(history -> history.revisions().contains(successor));
  }

  private static Schema createSchema(Set<String> fieldNames) {
    return new Schema.Document(
        fieldNames.stream().collect(Collectors.toMap(name -> name, _ -> "")));
  }

  private static Set<String> getFieldNames(Schema schema) {
    return schema instanceof Schema.Document document ? document.fieldTypes().keySet() : Set.of();
  }
}
