package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.UnionOf;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * The types that a value of {@code schema} may have. Avro's unions have no name, and identify their
 * variants by type, so they match a nullable or a plain type that has the same ones.
 */
record Branches(Schema schema, ResolvedSchema root) {
  static final Schema NULL = new RecordOf("", List.of());

  static boolean isAnonymousUnion(Schema schema) {
    return schema instanceof UnionOf union && union.typeName().isEmpty();
  }

  List<Schema> listTypes() {
    return schema instanceof NullableOf(Schema value)
        ? List.of(NULL, value)
        : isAnonymousUnion(schema) ? schema.listChildren() : List.of(schema);
  }

  /** Returns the index in {@code expected} of each type, or -1. */
  int[] matchTypes(Branches expected) {
    List<Schema> from = listContents();
    List<Schema> to = expected.listContents();
    int[] tags = new int[from.size()];
    Arrays.fill(tags, -1);
    boolean hasOneType = countNonNull(from) == 1 && countNonNull(to) == 1;
    List<BiPredicate<Schema, Schema>> conditions =
        List.of(
            (first, second) -> getTypeName(first).equals(getTypeName(second)),
            (first, second) ->
                first.getClass() == second.getClass()
                    && (first instanceof ListOf
                        || first instanceof MapOf
                        || Schemas.describeType(first).equals(Schemas.describeType(second))),
            Branches::isWidened,
            (first, second) -> hasOneType && !first.equals(NULL) && !second.equals(NULL));
    for (BiPredicate<Schema, Schema> condition : conditions) {
      for (int index = 0; index < tags.length; index++) {
        Schema type = from.get(index);
        if (tags[index] < 0) {
          tags[index] =
              IntStream.range(0, to.size())
                  .filter(tag -> condition.test(type, to.get(tag)))
                  // Two records must not become one.
                  .filter(
                      tag ->
                          isWidened(type, to.get(tag))
                              || Arrays.stream(tags).noneMatch(taken -> taken == tag))
                  .findFirst()
                  .orElse(-1);
        }
      }
    }
    return tags;
  }

  /** Passes a value to the converter at the index of its type. */
  Converter selectConverter(List<Converter> converters) {
    return schema instanceof NullableOf
        ? Converter.fromNullable(converters.getLast(), converters.getFirst())
        : isAnonymousUnion(schema) ? Converter.fromVariant(converters) : converters.getFirst();
  }

  /** Makes the result of {@code value}, which has the type at {@code tag}, one of the schema. */
  Converter wrapConverter(int tag, Converter value) {
    return schema instanceof NullableOf
        ? Converter.ofRecord(tag == 0 ? List.of() : List.of(value))
        : isAnonymousUnion(schema) ? Converter.toVariant(tag, value) : value;
  }

  private List<Schema> listContents() {
    return listTypes().stream().map(root::resolveContent).toList();
  }

  private static long countNonNull(List<Schema> types) {
    return types.stream().filter(type -> !type.equals(NULL)).count();
  }

  private static String getTypeName(Schema type) {
    return switch (type) {
      case RecordOf record -> "record " + record.typeName();
      case UnionOf union -> "enum " + union.typeName();
      default -> Schemas.describeType(type);
    };
  }

  private static boolean isWidened(Schema written, Schema expected) {
    NumberType from = NumberType.findType(written);
    NumberType to = NumberType.findType(expected);
    return from != null && to != null && to.includesType(from);
  }
}
