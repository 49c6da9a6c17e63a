package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.worker.schema.SchemaConversion;
import dev.ebb.worker.schema.Schemas;
import dev.ebb.worker.schema.StateSchemas;
import java.util.stream.Stream;

/**
 * The stored form of a key with a constant or a subtype that a deploy has removed. Its wakeups
 * still delete its expired entries, and turn its timers into dead letters.
 */
public record UnreadableKey(Bytes encoding, RuntimeException failure) {
  private record TolerantCodec(StateSchemas schemas, Codec<Object> codec) implements Codec<Object> {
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
                .orElseThrow(() -> e);
        decoder.reset(rest.array(), rest.offset(), rest.length());
        return new UnreadableKey(Bytes.wrap(decoder.readRaw(length).toByteArray()), e);
      }
    }
  }

  /** Returns {@code codec}, extended to such keys if keys with {@code schema} can have variants. */
  static Codec<Object> extendCodec(TaskState state, Schema schema, Codec<Object> codec) {
    if (Schemas.listParts(schema).anyMatch(Schema.UnionOf.class::isInstance)) {
      state.getSchemas().addStageKey(schema);
    } else if (Schemas.listParts(schema).noneMatch(Schema.Document.class::isInstance)) {
      return codec;
    }
    return new TolerantCodec(state.getSchemas(), codec);
  }
}
