package dev.ebb.api.codec;

import java.util.Arrays;
import java.util.List;

/**
 * Writes the index of the value's subtype, then the value. A subtype's codec is compiled at its
 * first use, since a node starts with few of its protocols' messages.
 */
final class SealedCodec implements Codec<Object> {
  record Subtype(Class<?> type, Lazy<Codec<Object>> codec) {
    Schema.Member toSchemaMember() {
      return new Schema.Member(type.getSimpleName(), codec.get().getSchema());
    }
  }

  private final Class<?> type;
  private final Subtype[] subtypes;
  private final String tagDescription;
  private final Lazy<Codec<?>> dryCodec;

  SealedCodec(Class<?> type, List<Subtype> subtypes) {
    this.type = type;
    this.subtypes = subtypes.toArray(Subtype[]::new);
    tagDescription = "tag of " + type.getName();
    dryCodec = new Lazy<>(() -> DryRun.compileUnion(this, subtypes));
  }

  /** See {@link DryRun#deriveCodec}. */
  Codec<?> getDryCodec() {
    return dryCodec.get();
  }

  int selectTag(Object value) {
    int tag = 0;
    // The last subtype's codec rejects a value of no subtype.
    while (tag < subtypes.length - 1 && !subtypes[tag].type.isInstance(value)) {
      tag++;
    }
    return tag;
  }

  @Override
  public void encode(Object value, Encoder encoder) {
    int tag = selectTag(value);
    Primitives.writeTag(tag, encoder);
    subtypes[tag].codec.get().encode(value, encoder);
  }

  @Override
  public Object decode(Decoder decoder) {
    int tag = Primitives.readTag(subtypes.length, tagDescription, decoder);
    return subtypes[tag].codec.get().decode(decoder);
  }

  List<Subtype> listSubtypes() {
    return List.of(subtypes);
  }

  @Override
  public Schema getSchema() {
    return new Schema.UnionOf(
        type.getName(), Arrays.stream(subtypes).map(Subtype::toSchemaMember).toList());
  }
}
