package dev.ebb.cluster.metadata;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The schemas in which the versions of a pipeline have written one kind of value, oldest first.
 *
 * <p>A revision that is followed by another of the same version is a <em>projection</em>: a value
 * of an earlier version keeps only the fields that the projection has. So a field that was removed
 * and added again does not get its old values back.
 */
public record SchemaHistory(List<Revision> revisions) {
  public static final SchemaHistory EMPTY = new SchemaHistory(List.of());

  /** A schema that applies from {@code firstVersion} until the next revision. */
  public record Revision(int firstVersion, Schema schema) {}

  /** Adds a revision, unless {@code schema} is the latest or {@code version} has one already. */
  public SchemaHistory addSchema(int version, Schema schema) {
    if (!revisions.isEmpty()
        && (revisions.getLast().firstVersion >= version || getLatest().equals(schema))) {
      return this;
    }
    return addRevision(version, schema);
  }

  public SchemaHistory addRevision(int version, Schema schema) {
    var extended = new ArrayList<>(revisions);
    extended.add(new Revision(version, schema));
    return new SchemaHistory(List.copyOf(extended));
  }

  /** Adds {@code projection} to the version of the latest revision. */
  public SchemaHistory addProjection(Schema projection) {
    var extended = new ArrayList<>(revisions);
    extended.add(revisions.size() - 1, new Revision(revisions.getLast().firstVersion, projection));
    return new SchemaHistory(List.copyOf(extended));
  }

  /** Returns the projections that apply to a value that {@code version} wrote. */
  public List<Schema> listProjections(int version) {
    return IntStream.range(1, revisions.size())
        .filter(index -> revisions.get(index - 1).firstVersion == revisions.get(index).firstVersion)
        .mapToObj(index -> revisions.get(index - 1))
        .filter(projection -> projection.firstVersion > version)
        .map(Revision::schema)
        .toList();
  }

  /** Returns the schemas and projections of the versions after {@code version}, oldest first. */
  public List<Schema> listSchemasAfter(int version) {
    return revisions.stream()
        .filter(revision -> revision.firstVersion > version)
        .map(Revision::schema)
        .toList();
  }

  /** Returns the revisions of both histories, which come from tasks of one cluster. */
  public SchemaHistory mergeWith(SchemaHistory other) {
    var revisionsByVersion = new TreeMap<>(groupByVersion());
    other
        .groupByVersion()
        .forEach(
            (version, theirs) ->
                revisionsByVersion.merge(
                    version, theirs, BinaryOperator.maxBy(Comparator.comparingInt(List::size))));
    return new SchemaHistory(revisionsByVersion.values().stream().flatMap(List::stream).toList());
  }

  public Schema getLatest() {
    return revisions.getLast().schema;
  }

  /** Returns the schema in which {@code version} wrote. */
  public Schema getSchema(int version) {
    return revisions.reversed().stream()
        .filter(revision -> revision.firstVersion <= version)
        .findFirst()
        .orElseThrow(() -> new DecodingException("no schema is known for version " + version))
        .schema;
  }

  private Map<Integer, List<Revision>> groupByVersion() {
    return revisions.stream().collect(Collectors.groupingBy(Revision::firstVersion));
  }
}
