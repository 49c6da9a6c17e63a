package dev.ebb.api.codec;

import dev.ebb.api.compat.DocumentOutline;

/**
 * Writes the names of classes and fields when a custom codec calls it. No schema then describes the
 * value, so a later version of the pipeline could not otherwise read it. Pipelines have no use for
 * this class.
 */
public final class SelfDescribingCodec implements ForwardingCodec<Object> {
  /** Replaces the presence flag of the target's {@link Schema.NullableOf}. */
  private static final byte MARKER = 2;

  private static final ScopedValue<Boolean> HAS_OPAQUE_CALLER = ScopedValue.newInstance();

  private record OpaqueCaller<T>(Codec<T> codec) implements ForwardingCodec<T> {
    @Override
    public Codec<T> getTarget() {
      return codec;
    }

    @Override
    public void encode(T value, Encoder encoder) {
      ScopedValue.where(HAS_OPAQUE_CALLER, true).run(() -> codec.encode(value, encoder));
    }
  }

  private final Codec<Object> target;
  private final Codec<Object> dynamicCodec;

  SelfDescribingCodec(Codec<Object> target, Codec<Object> dynamicCodec) {
    this.target = target;
    this.dynamicCodec = dynamicCodec;
  }

  /** Returns the codec with which to write the values of {@code codec} that outlast a deploy. */
  public static <T> Codec<T> enableWithin(Codec<T> codec) {
    return codec
            .getSchema()
            .streamParts()
            .anyMatch(
                part ->
                    part instanceof Schema.Opaque
                        || part instanceof Schema.Document(DocumentOutline _))
        ? new OpaqueCaller<>(codec)
        : codec;
  }

  /** Returns whether this thread is writing such a value, and no schema describes its fields. */
  public static boolean isEnabled() {
    return HAS_OPAQUE_CALLER.isBound();
  }

  @Override
  public Codec<Object> getTarget() {
    return target;
  }

  @Override
  public void encode(Object value, Encoder encoder) {
    if (isEnabled()) {
      encoder.writeByte(MARKER);
      dynamicCodec.encode(value, encoder);
    } else {
      target.encode(value, encoder);
    }
  }

  @Override
  public Object decode(Decoder decoder) {
    return (decoder.trySkipByte(MARKER) ? dynamicCodec : target).decode(decoder);
  }
}
