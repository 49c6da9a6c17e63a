package dev.ebb.avro;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.Scalar;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Describes what {@link ValueWriter} writes for an Avro schema. */
final class SchemaTranslator {
  private static final Schema NO_FIELDS = new Schema.RecordOf("", List.of());

  private final Set<String> enclosingNames = new HashSet<>();

  /** A logical type becomes a field's name, so that a deploy notices a change of unit or scale. */
  Schema translateSchema(org.apache.avro.Schema avro) {
    Schema stored = translateEncoding(avro);
    String name = avro.getLogicalType() == null ? null : TypeMatcher.findLogicalName(avro);
    return name == null ? stored : new Schema.RecordOf(name, List.of(new Member(name, stored)));
  }

  private Schema translateEncoding(org.apache.avro.Schema avro) {
    return switch (avro.getType()) {
      case NULL -> NO_FIELDS;
      case BOOLEAN -> Scalar.BOOLEAN;
      case INT -> Scalar.INT;
      case LONG -> Scalar.LONG;
      case FLOAT -> Scalar.FLOAT;
      case DOUBLE -> Scalar.DOUBLE;
      case STRING -> Scalar.STRING;
      case BYTES -> Scalar.BYTES;
      case FIXED ->
          new Schema.RecordOf(
              avro.getFullName(),
              List.of(new Member("fixed-" + avro.getFixedSize(), Scalar.BYTES)));
      case ARRAY -> new Schema.ListOf(translateSchema(avro.getElementType()));
      case MAP -> new Schema.MapOf(Scalar.STRING, translateSchema(avro.getValueType()));
      case ENUM ->
          new Schema.UnionOf(
              avro.getFullName(),
              avro.getEnumSymbols().stream().map(symbol -> new Member(symbol, NO_FIELDS)).toList());
      case UNION -> translateUnion(avro.getTypes());
      case RECORD -> translateRecord(avro);
    };
  }

  private Schema translateUnion(List<org.apache.avro.Schema> types) {
    return types.size() == 2 && types.getFirst().isNullable()
        ? new Schema.NullableOf(translateSchema(types.getLast()))
        : new Schema.UnionOf(
            "",
            types.stream().map(type -> new Member(type.getName(), translateSchema(type))).toList());
  }

  private Schema translateRecord(org.apache.avro.Schema avro) {
    String name = avro.getFullName();
    if (!enclosingNames.add(name)) {
      return new Schema.Reference(name);
    }
    List<Member> fields = avro.getFields().stream().map(this::translateField).toList();
    enclosingNames.remove(name);
    return new Schema.ObjectOf("", new Schema.RecordOf(name, fields));
  }

  private Member translateField(org.apache.avro.Schema.Field field) {
    Schema value = translateSchema(field.schema());
    return new Member(
        field.name(),
        field.aliases().isEmpty()
            ? value
            : new Schema.Aliased(value, List.copyOf(field.aliases())));
  }
}
