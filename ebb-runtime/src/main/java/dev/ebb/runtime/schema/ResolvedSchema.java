package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.ObjectOf;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.Reference;
import dev.ebb.api.codec.Schema.UnionOf;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A whole schema, with the definition of each type that it refers to. */
public final class ResolvedSchema {
  private final Schema schema;
  private final Map<String, Schema> definitionsByName = new HashMap<>();

  public ResolvedSchema(Schema schema) {
    this.schema = schema;
    for (Schema part : schema.streamParts().toList()) {
      switch (part) {
        case RecordOf record -> definitionsByName.putIfAbsent(record.typeName(), part);
        case ObjectOf(_, RecordOf record) -> definitionsByName.putIfAbsent(record.typeName(), part);
        case UnionOf union -> definitionsByName.putIfAbsent(union.typeName(), part);
        default -> {}
      }
    }
  }

  public Schema getSchema() {
    return schema;
  }

  /** Returns {@code part} without annotations, or the definition that it refers to. */
  public Schema resolvePart(Schema part) {
    Schema bare = Schemas.removeAnnotations(part);
    return bare instanceof Reference(String typeName)
        ? Objects.requireNonNull(definitionsByName.get(typeName), typeName)
        : bare;
  }

  /** Like {@link #resolvePart}, but returns the content of an object. */
  Schema resolveContent(Schema part) {
    return resolvePart(part) instanceof ObjectOf(_, Schema content) ? content : resolvePart(part);
  }
}
