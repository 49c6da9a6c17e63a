package dev.ebb.api.codec;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The values of a codec that are instances of {@code type}, and have a {@link RowLayout}. Pipelines
 * have no use for this class.
 */
public record RowVariant(Class<?> type, Schema schema, Codec<Object> rowCodec) {
  /** Returns the subtypes of a union, or else the whole type. No two have a value in common. */
  public static List<RowVariant> listVariants(Codec<?> codec) {
    Schema schema = codec.getSchema();
    List<SealedCodec.Subtype> subtypes = listSubtypes(codec);
    Schema content = schema instanceof Schema.NullableOf(Schema value) ? value : schema;
    if (subtypes.isEmpty()
        || !(content instanceof Schema.UnionOf)
        || content.streamParts().anyMatch(RowVariant::needsEnclosingCodec)) {
      return create(Object.class, codec, schema).stream().toList();
    }
    return IntStream.range(0, subtypes.size())
        .filter(index -> subtypes.get(index).type().isRecord())
        .mapToObj(
            index ->
                create(
                    subtypes.get(index).type(),
                    subtypes.get(index).codec().get(),
                    content.listChildren().get(index)))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<RowVariant> create(Class<?> type, Codec<?> codec, Schema schema) {
    return Optional.ofNullable(RowLayout.deriveCodec(codec, schema))
        .map(rowCodec -> new RowVariant(type, schema, rowCodec));
  }

  private static boolean needsEnclosingCodec(Schema part) {
    return part instanceof Schema.Reference
        || part instanceof Schema.ObjectOf
        || part instanceof Schema.Dynamic;
  }

  private static List<SealedCodec.Subtype> listSubtypes(Codec<?> codec) {
    return switch (codec) {
      case ForwardingCodec<?> forwarding -> listSubtypes(forwarding.getTarget());
      case ObjectTable.Scope scope -> listSubtypes(scope.codec());
      case ContainerCodecs.NullableCodec<?> nullable -> listSubtypes(nullable.codec());
      case SealedCodec sealed -> sealed.listSubtypes();
      case SubclassCodec subclasses -> subclasses.variants();
      default -> List.of();
    };
  }
}
