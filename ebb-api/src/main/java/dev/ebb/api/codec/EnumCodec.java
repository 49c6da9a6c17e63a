package dev.ebb.api.codec;

/** Encodes an enum constant as its ordinal. */
record EnumCodec(Object[] constants, String tagDescription) implements Codec<Enum<?>> {
  EnumCodec(Class<?> type) {
    this(type.getEnumConstants(), "ordinal of " + type.getName());
  }

  @Override
  @SuppressWarnings("EnumOrdinal") // The ordinal is the documented format.
  public void encode(Enum<?> value, Encoder encoder) {
    Primitives.writeTag(value.ordinal(), encoder);
  }

  @Override
  public Enum<?> decode(Decoder decoder) {
    return (Enum<?>) constants[Primitives.readTag(constants.length, tagDescription, decoder)];
  }
}
