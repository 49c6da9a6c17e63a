package dev.ebb.deploy;

import dev.ebb.api.codec.Schema;
import dev.ebb.runtime.graph.StoredCodecs;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.schema.Change;
import dev.ebb.runtime.schema.SchemaConversion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Compares the declared types of two versions' untyped values, which no layout stores. */
final class DeclarationComparison {
  private final Map<String, Schema> schemasBySubject;

  DeclarationComparison(Topology previous) {
    schemasBySubject = listUntypedSchemas(previous);
  }

  List<Change> listChanges(Topology next) {
    if (schemasBySubject.isEmpty()) {
      return List.of();
    }
    var changes = new ArrayList<Change>();
    listUntypedSchemas(next)
        .forEach(
            (subject, schema) ->
                new SchemaConversion(schemasBySubject.getOrDefault(subject, schema), schema)
                    .getValueChanges()
                    .forEach(change -> changes.add(change.withSubject(subject))));
    return changes;
  }

  private static Map<String, Schema> listUntypedSchemas(Topology topology) {
    var codecs = new StoredCodecs(topology.graph());
    var schemas = new TreeMap<String, Schema>();
    codecs.getValueCodecs().forEach((subject, codec) -> schemas.put(subject, codec.getSchema()));
    codecs.getKeyCodecs().forEach((subject, codec) -> schemas.put(subject, codec.getSchema()));
    schemas
        .values()
        .removeIf(schema -> schema.streamParts().noneMatch(Schema.Dynamic.class::isInstance));
    return schemas;
  }
}
