package dev.ebb.api.codec;

import java.util.List;

/** Like {@link SealedCodec}, for variants that may extend each other, or not cover all values. */
record SubclassCodec(String path, List<SealedCodec.Subtype> variants) implements Codec<Object> {
  int selectTag(Object value) {
    int tag = -1;
    for (int index = 0; index < variants.size(); index++) {
      Class<?> candidate = variants.get(index).type();
      if (candidate.isInstance(value)
          && (tag < 0 || variants.get(tag).type().isAssignableFrom(candidate))) {
        tag = index;
      }
    }
    if (tag < 0) {
      throw new UnsupportedTypeException(
          path, value.getClass().getName() + " is not among the declared subtypes");
    }
    return tag;
  }

  @Override
  public void encode(Object value, Encoder encoder) {
    int tag = selectTag(value);
    Primitives.writeTag(tag, encoder);
    variants.get(tag).codec().get().encode(value, encoder);
  }

  @Override
  public Object decode(Decoder decoder) {
    return variants
        .get(Primitives.readTag(variants.size(), "tag of a subclass", decoder))
        .codec()
        .get()
        .decode(decoder);
  }
}
