package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Document;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.Opaque;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.Reference;
import dev.ebb.api.codec.Schema.Scalar;
import dev.ebb.api.codec.Schema.UnionOf;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** What follows from one schema alone. */
public final class Schemas {
  private Schemas() {}

  /** Returns whether {@code schema} contains a format, or a custom codec that could call one. */
  public static boolean mayUseFormat(Schema schema) {
    return listParts(schema)
        .anyMatch(part -> part instanceof Schema.Document || part instanceof Schema.Opaque);
  }

  /** Returns {@code schema} and all schemas within it. */
  public static Stream<Schema> listParts(Schema schema) {
    Stream<Schema> children =
        switch (schema) {
          case RecordOf(_, List<Member> fields) -> fields.stream().map(Member::schema);
          case UnionOf(_, List<Member> variants) -> variants.stream().map(Member::schema);
          case NullableOf(Schema value) -> Stream.of(value);
          case ListOf(Schema element) -> Stream.of(element);
          case MapOf(Schema key, Schema value) -> Stream.of(key, value);
          case Scalar _, Reference _, Document _, Opaque _ -> Stream.empty();
        };
    return Stream.concat(Stream.of(schema), children.flatMap(Schemas::listParts));
  }

  /** Returns what {@code schema} refers to within {@code root}, or itself if it is no reference. */
  public static Schema resolveReference(Schema schema, Schema root) {
    return schema instanceof Reference(String typeName)
        ? listParts(root)
            .filter(
                part ->
                    (part instanceof RecordOf record && record.typeName().equals(typeName))
                        || (part instanceof UnionOf union && union.typeName().equals(typeName)))
            .findFirst()
            .orElseThrow()
        : schema;
  }

  /** Returns the record in {@code root} that is another version of the two given ones. */
  static Optional<RecordOf> findRecord(Schema root, RecordOf later, RecordOf earlier) {
    List<RecordOf> records =
        listParts(root).filter(RecordOf.class::isInstance).map(RecordOf.class::cast).toList();
    return Stream.<Function<RecordOf, Object>>of(
            RecordOf::typeName,
            Schemas::describeType,
            record -> record.fields().stream().map(Member::name).toList())
        .flatMap(
            identity ->
                Stream.of(later, earlier)
                    .map(identity)
                    .flatMap(
                        id -> records.stream().filter(each -> identity.apply(each).equals(id))))
        .findFirst();
  }

  static Optional<Schema> findField(RecordOf record, String name) {
    return record.fields().stream()
        .filter(field -> field.name().equals(name))
        .map(Member::schema)
        .findFirst();
  }

  /** Returns the encoding of zero, empty, null or the first variant, or nothing if none applies. */
  static Optional<Bytes> encodeDefault(Schema schema) {
    var encoder = new Encoder();
    return tryWriteDefault(schema, encoder) ? Optional.of(encoder.asBytes()) : Optional.empty();
  }

  /** Returns the name that a pipeline's author knows the type by. */
  static String describeType(Schema schema) {
    return switch (schema) {
      case Scalar scalar -> scalar.name().toLowerCase(Locale.ROOT);
      case RecordOf record -> removeQualifier(record.typeName());
      case UnionOf union -> removeQualifier(union.typeName());
      case Reference reference -> removeQualifier(reference.typeName());
      case NullableOf(Schema value) -> "@Nullable " + describeType(value);
      case ListOf(Schema element) -> "List<" + describeType(element) + ">";
      case MapOf(Schema key, Schema value) ->
          "Map<" + describeType(key) + ", " + describeType(value) + ">";
      case Document _ -> "a Format";
      case Opaque _ -> "a custom codec";
    };
  }

  static String removeQualifier(String typeName) {
    return typeName.substring(Math.max(typeName.lastIndexOf('.'), typeName.lastIndexOf('$')) + 1);
  }

  private static boolean tryWriteDefault(Schema schema, Encoder encoder) {
    switch (schema) {
      case Scalar.FLOAT -> encoder.writeInt(0);
      case Scalar.DOUBLE, Scalar.FIXED_LONG -> encoder.writeLong(0);
      case Scalar _, NullableOf _, ListOf _, MapOf _ -> encoder.writeByte(0);
      case RecordOf(_, List<Member> fields) -> {
        return fields.stream().allMatch(field -> tryWriteDefault(field.schema(), encoder));
      }
      case UnionOf(_, List<Member> variants) -> {
        encoder.writeByte(0);
        return !variants.isEmpty() && tryWriteDefault(variants.getFirst().schema(), encoder);
      }
      case Reference _, Document _, Opaque _ -> {
        return false;
      }
    }
    return true;
  }
}
