package dev.ebb.api.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Finds out whether a codec accepts a value, and about how large that is, without writing its
 * numbers, strings and bytes. One thread may use an instance. Pipelines have no use for this class.
 */
public final class DryRun {
  private record SkippingCodec<T>(Codec<T> codec, ToIntFunction<T> length)
      implements ForwardingCodec<T> {
    @Override
    public Codec<T> getTarget() {
      return codec;
    }

    @Override
    public void encode(T value, Encoder encoder) {
      encoder.skippedByteCount += length.applyAsInt(value);
    }
  }

  private final Codec<Object> codec;
  private final Encoder scratch;

  /** Creates it for the form in which {@code codec} is called now. */
  public DryRun(Codec<Object> codec) {
    this(codec, new Encoder());
  }

  /** Like {@link #DryRun(Codec)}, with the buffer for the parts that it must write. */
  public DryRun(Codec<Object> codec, Encoder scratch) {
    this.scratch = scratch;
    // An opaque codec's bytes may depend on the codecs around it.
    this.codec =
        codec.getSchema().streamParts().anyMatch(Schema.Opaque.class::isInstance)
            ? codec
            : deriveCodec(codec);
  }

  /** Throws what encoding {@code value} would. */
  public void checkValue(Object value) {
    scratch.clear();
    if (codec instanceof VirtualCodec compiled) {
      compiled.encode(value, scratch);
    } else {
      codec.encode(value, scratch);
    }
  }

  /** Like {@link #checkValue}, and returns about the size of the encoding. */
  public long measureValue(Object value) {
    scratch.skippedByteCount = 0;
    checkValue(value);
    return scratch.getSize() + scratch.skippedByteCount;
  }

  /** Returns a codec that only encodes, and skips the parts that cannot be refused. */
  static Codec<Object> deriveCodec(Codec<?> codec) {
    return FunctionCodec.eraseType(
        switch (codec) {
          case ForwardingCodec<?> forwarding -> deriveCodec(forwarding.getTarget());
          case CodecHandles.Compiled compiled -> compiled.getDryCodec();
          case SealedCodec sealed -> sealed.getDryCodec();
          case ObjectTable.Scope scope when !scope.isNeeded() -> deriveCodec(scope.codec());
          case ContainerCodecs.NonNullCodec<?> nonNull ->
              new ContainerCodecs.NonNullCodec<>(deriveCodec(nonNull.codec()), nonNull.location());
          case ContainerCodecs.NullableCodec<?> nullable ->
              new ContainerCodecs.NullableCodec<>(deriveCodec(nullable.codec()));
          case StringCodec strings -> new SkippingCodec<>(strings, String::length);
          case ArrayCodecs.BytesCodec bytes -> new SkippingCodec<>(bytes, Bytes::length);
          default -> codec;
        });
  }

  /** Selects the subtype within one compiled method, which can then inline the subtype's checks. */
  static Codec<?> compileUnion(Codec<?> union, List<SealedCodec.Subtype> subtypes) {
    MethodHandle isInstance =
        CodecHandles.findVirtual(Class.class, "isInstance", boolean.class, Object.class);
    MethodHandle writer = createWriter(subtypes.getLast());
    for (SealedCodec.Subtype subtype : subtypes.subList(0, subtypes.size() - 1).reversed()) {
      writer =
          MethodHandles.guardWithTest(
              isInstance.bindTo(subtype.type()), createWriter(subtype), writer);
    }
    return CodecHandles.ofCodec(union, Object.class).withWriter(writer).compile(Object.class);
  }

  private static MethodHandle createWriter(SealedCodec.Subtype subtype) {
    return CodecHandles.ofCodec(deriveCodec(subtype.codec().get()), Object.class).writer();
  }

  static void skipBytes(int byteCount, Encoder encoder) {
    encoder.skippedByteCount += byteCount;
  }
}
