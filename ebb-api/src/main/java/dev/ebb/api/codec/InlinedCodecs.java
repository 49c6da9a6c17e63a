package dev.ebb.api.codec;

import static dev.ebb.api.codec.CodecHandles.findStatic;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * Gives a field's codec as handles that include its handling of null. All fields share the classes
 * that wrap a codec for that, so a call from one of those to the wrapped codec is megamorphic.
 */
final class InlinedCodecs {
  private static final MethodHandle ENCODE =
      CodecHandles.findVirtual(Codec.class, "encode", void.class, Object.class, Encoder.class);
  private static final MethodHandle DECODE =
      CodecHandles.findVirtual(Codec.class, "decode", Object.class, Decoder.class);
  private static final MethodHandle REQUIRE_VALUE =
      findStatic(ContainerCodecs.class, "requireValue", void.class, String.class, Object.class);
  private static final MethodHandle WRITE_PRESENCE =
      findStatic(
          ContainerCodecs.class, "writePresence", boolean.class, Object.class, Encoder.class);
  private static final MethodHandle READ_PRESENCE =
      findStatic(Primitives.class, "readBoolean", boolean.class, Decoder.class);

  private InlinedCodecs() {}

  /** Returns a handle of the type {@code (Object, Encoder)void}. */
  static MethodHandle createWriter(Codec<?> codec) {
    return switch (codec) {
      case ContainerCodecs.NonNullCodec<?> nonNull ->
          MethodHandles.foldArguments(
              createWriter(nonNull.codec()), REQUIRE_VALUE.bindTo(nonNull.location()));
      case ContainerCodecs.NullableCodec<?> nullable ->
          callIfPresent(WRITE_PRESENCE, createWriter(nullable.codec()));
      default -> ENCODE.bindTo(codec);
    };
  }

  /** Returns a handle of the type {@code (Decoder)Object}. */
  static MethodHandle createReader(Codec<?> codec) {
    return switch (codec) {
      case ContainerCodecs.NonNullCodec<?> nonNull -> createReader(nonNull.codec());
      case ContainerCodecs.NullableCodec<?> nullable ->
          callIfPresent(READ_PRESENCE, createReader(nullable.codec()));
      default -> DECODE.bindTo(codec);
    };
  }

  private static MethodHandle callIfPresent(MethodHandle presence, MethodHandle target) {
    return MethodHandles.guardWithTest(presence, target, MethodHandles.empty(target.type()));
  }
}
