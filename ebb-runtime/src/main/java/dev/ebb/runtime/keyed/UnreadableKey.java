package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.compat.DocumentOutline;
import dev.ebb.runtime.schema.SchemaConversion;
import dev.ebb.runtime.schema.Schemas;
import dev.ebb.runtime.schema.StateSchemas;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The stored form of a key that its codec rejects, as when a deploy has removed its constant. Its
 * wakeups still delete its expired entries, and turn its timers into dead letters.
 */
public record UnreadableKey(Bytes encoding, RuntimeException failure) {
  private record TolerantCodec(
      StateSchemas schemas, Codec<Object> codec, Function<Bytes, OptionalInt> lengthProbe)
      implements Codec<Object> {
    @Override
    public void encode(Object key, Encoder encoder) {
      if (key instanceof UnreadableKey(Bytes encoding, _)) {
        StateExpiry.REMAINING_BYTES.encode(encoding, encoder);
      } else {
        codec.encode(key, encoder);
      }
    }

    @Override
    public Object decode(Decoder decoder) {
      Bytes rest = decoder.readRaw(decoder.getRemaining());
      try {
        decoder.reset(rest.array(), rest.offset(), rest.length());
        return codec.decode(decoder);
      } catch (RuntimeException e) {
        int length =
            Stream.concat(Stream.of(codec.getSchema()), schemas.listStageKeys().stream())
                .flatMapToInt(schema -> SchemaConversion.measureValue(schema, rest).stream())
                .findFirst()
                .orElseGet(() -> lengthProbe.apply(rest).orElseThrow(() -> e));
        decoder.reset(rest.array(), rest.offset(), rest.length());
        return new UnreadableKey(Bytes.wrap(decoder.readRaw(length).toByteArray()), e);
      }
    }
  }

  /**
   * Returns {@code codec}, extended to such keys if those with {@code schema} can be rejected.
   *
   * @param lengthProbe measures a key that no schema describes
   */
  public static Codec<Object> extendCodec(
      TaskState state,
      Schema schema,
      Codec<Object> codec,
      Function<Bytes, OptionalInt> lengthProbe) {
    if (Schemas.listParts(schema).anyMatch(Schema.UnionOf.class::isInstance)) {
      state.getSchemas().addStageKey(schema);
    }
    return schema instanceof Schema.Scalar
        ? codec
        : new TolerantCodec(state.getSchemas(), codec, lengthProbe);
  }

  /**
   * Like {@link #extendCodec}, but only if a deploy can have removed a key's variant. Any other key
   * still gets records, and so must not lose its entries.
   */
  static Codec<Object> extendToRemovedVariants(TaskState state, Codec<Object> codec) {
    return Schemas.listParts(codec.getSchema()).anyMatch(UnreadableKey::hasVariants)
        ? new TolerantCodec(state.getSchemas(), codec, _ -> OptionalInt.empty())
        : codec;
  }

  /** An outline shows neither the variants of an unknown form, nor those of a map's keys. */
  private static boolean hasVariants(Schema schema) {
    return schema instanceof Schema.UnionOf
        || schema instanceof Schema.Dynamic
        || (schema instanceof Schema.Document(DocumentOutline outline)
            && outline.getParts().stream()
                .map(DocumentOutline.Part::type)
                .anyMatch(
                    type ->
                        type.equals(DocumentOutline.VARIANT)
                            || type.contains(DocumentOutline.ANY)
                            || type.contains("map of ")));
  }
}
