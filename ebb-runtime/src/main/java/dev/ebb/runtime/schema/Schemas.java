package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Annotated;
import dev.ebb.api.codec.Schema.BuiltIn;
import dev.ebb.api.codec.Schema.Document;
import dev.ebb.api.codec.Schema.Dynamic;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.ObjectOf;
import dev.ebb.api.codec.Schema.Opaque;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.Reference;
import dev.ebb.api.codec.Schema.Scalar;
import dev.ebb.api.codec.Schema.UnionOf;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What follows from one schema alone. */
public final class Schemas {
  private Schemas() {}

  /** Returns whether {@code schema} contains a format, or a custom codec that could call one. */
  public static boolean mayUseFormat(Schema schema) {
    return listParts(schema)
        .anyMatch(part -> part instanceof Schema.Document || part instanceof Schema.Opaque);
  }

  /** Returns whether two values of {@code schema} could share an object that can be modified. */
  public static boolean hasMutableParts(Schema schema) {
    return listParts(schema)
        .anyMatch(
            part ->
                switch (part) {
                  case Scalar scalar -> scalar == Scalar.BYTES;
                  case ListOf _, MapOf _, ObjectOf _, Dynamic _, Document _, Opaque _ -> true;
                  case RecordOf _, UnionOf _, NullableOf _, Reference _, BuiltIn _, Annotated _ ->
                      false;
                });
  }

  /** Returns {@code schema} and all schemas within it. */
  public static Stream<Schema> listParts(Schema schema) {
    return schema.streamParts();
  }

  static Schema removeAnnotations(Schema schema) {
    return schema instanceof Annotated annotated ? removeAnnotations(annotated.value()) : schema;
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

  public static Optional<Schema> findField(RecordOf record, String name) {
    return record.fields().stream()
        .filter(field -> field.name().equals(name))
        .map(Member::schema)
        .findFirst();
  }

  /** Returns zero, empty, null or the first variant, or nothing if none applies. */
  static Optional<Datum> findDefault(Schema schema) {
    return switch (schema) {
      case Scalar scalar -> Optional.of(new Datum.Leaf(getZero(scalar)));
      case NullableOf(NullableOf _) -> Optional.of(Datum.Sequence.of(Datum.Sequence.EMPTY));
      case NullableOf _, ListOf _, MapOf _ -> Optional.of(Datum.Sequence.EMPTY);
      case RecordOf(_, List<Member> fields) -> {
        List<Datum> defaults =
            fields.stream().flatMap(field -> findDefault(field.schema()).stream()).toList();
        yield defaults.size() == fields.size()
            ? Optional.of(new Datum.Sequence(defaults))
            : Optional.empty();
      }
      case UnionOf(_, List<Member> variants) ->
          variants.stream()
              .findFirst()
              .flatMap(first -> findDefault(first.schema()))
              .map(value -> new Datum.Variant(0, value));
      case ObjectOf(_, Schema content) ->
          findDefault(content).map(value -> new Datum.Instance(ObjectOf.DECLARED_KIND, value));
      case Annotated annotated -> findDefault(annotated.value());
      case Reference _, Document _, Opaque _, BuiltIn _, Dynamic _ -> Optional.empty();
    };
  }

  /** Returns the name that a pipeline's author knows the type by. */
  static String describeType(Schema schema) {
    return switch (schema) {
      case Scalar scalar -> scalar.name().toLowerCase(Locale.ROOT);
      case UnionOf union when Branches.isAnonymousUnion(union) ->
          union.listChildren().stream().map(Schemas::describeBranch).toList().toString();
      case RecordOf record -> removeQualifier(record.typeName());
      case UnionOf union -> removeQualifier(union.typeName());
      case Reference reference -> removeQualifier(reference.typeName());
      case NullableOf(Schema value) -> "@Nullable " + describeType(value);
      case ListOf(Schema element) -> "List<" + describeType(element) + ">";
      case MapOf(Schema key, Schema value) ->
          "Map<" + describeType(key) + ", " + describeType(value) + ">";
      case ObjectOf object ->
          object.containerName().isEmpty()
              ? describeType(object.content())
              : describeContainer(object);
      case BuiltIn(String typeName) -> removeQualifier(typeName);
      case Dynamic _ -> "Object";
      case Annotated annotated -> describeType(annotated.value());
      case Document _ -> "a Format";
      case Opaque _ -> "a custom codec";
    };
  }

  static String describeBranch(Schema type) {
    return type.equals(Branches.NULL) ? "null" : describeType(type);
  }

  public static String removeQualifier(String typeName) {
    String name = removeTypeArguments(typeName);
    return name.substring(Math.max(name.lastIndexOf('.'), name.lastIndexOf('$')) + 1);
  }

  static String removeTypeArguments(String typeName) {
    return typeName.split("<", 2)[0];
  }

  /** Omits the nullability, which all elements of such a container have. */
  private static String describeContainer(ObjectOf container) {
    return container.content().listChildren().stream()
        .map(part -> describeType(part instanceof NullableOf(Schema value) ? value : part))
        .collect(Collectors.joining(", ", container.containerName() + "<", ">"));
  }

  private static Object getZero(Scalar scalar) {
    return switch (scalar) {
      case BOOLEAN -> false;
      case BYTE, CHAR, SHORT, INT, LONG, FIXED_LONG -> 0L;
      case FLOAT -> 0f;
      case DOUBLE -> 0d;
      case STRING, BYTES -> Bytes.EMPTY;
    };
  }
}
