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
      findStatic(
          InlinedCodecs.class, "encode", void.class, Codec.class, Object.class, Encoder.class);
  private static final MethodHandle DECODE =
      findStatic(InlinedCodecs.class, "decode", Object.class, Codec.class, Decoder.class);
  private static final MethodHandle REQUIRE_VALUE =
      findStatic(ContainerCodecs.class, "requireValue", void.class, String.class, Object.class);
  private static final MethodHandle WRITE_PRESENCE =
      findStatic(
          ContainerCodecs.class, "writePresence", boolean.class, Object.class, Encoder.class);
  private static final MethodHandle READ_PRESENCE =
      findStatic(Primitives.class, "readBoolean", boolean.class, Decoder.class);

  private static final MethodHandle WRITE_PADDING =
      findStatic(
          RowLayout.class, "writePadding", void.class, int.class, Object.class, Encoder.class);
  private static final MethodHandle SKIP_PADDING =
      findStatic(RowLayout.class, "skipPadding", Object.class, int.class, Decoder.class);

  private InlinedCodecs() {}

  /** Returns a handle of the type {@code (Object, Encoder)void}. */
  static MethodHandle createWriter(Codec<?> codec) {
    return switch (codec) {
      case ContainerCodecs.NonNullCodec<?> nonNull ->
          MethodHandles.foldArguments(
              createWriter(nonNull.codec()), REQUIRE_VALUE.bindTo(nonNull.location()));
      case ContainerCodecs.NullableCodec<?> nullable ->
          callIfPresent(WRITE_PRESENCE, createWriter(nullable.codec()));
      case RowLayout.PaddedCodec(Codec<Object> value, int width) ->
          MethodHandles.guardWithTest(
              WRITE_PRESENCE,
              createWriter(value),
              MethodHandles.insertArguments(WRITE_PADDING, 0, width));
      default -> ENCODE.bindTo(codec);
    };
  }

  /** Returns a handle of the type {@code (Decoder)Object}. */
  static MethodHandle createReader(Codec<?> codec) {
    return switch (codec) {
      case ContainerCodecs.NonNullCodec<?> nonNull -> createReader(nonNull.codec());
      case ContainerCodecs.NullableCodec<?> nullable ->
          callIfPresent(READ_PRESENCE, createReader(nullable.codec()));
      case RowLayout.PaddedCodec(Codec<Object> value, int width) ->
          MethodHandles.guardWithTest(
              READ_PRESENCE,
              createReader(value),
              MethodHandles.insertArguments(SKIP_PADDING, 0, width));
      default -> DECODE.bindTo(codec);
    };
  }

  /** A handle of the interface's own method would check its receiver's type in each call. */
  static void encode(Codec<Object> codec, Object value, Encoder encoder) {
    codec.encode(value, encoder);
  }

  static Object decode(Codec<Object> codec, Decoder decoder) {
    return codec.decode(decoder);
  }

  private static MethodHandle callIfPresent(MethodHandle presence, MethodHandle target) {
    return MethodHandles.guardWithTest(presence, target, MethodHandles.empty(target.type()));
  }
}
