package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change of a {@link Table}. A null {@code value} removes the key. */
public record TableUpdate(Object key, @Nullable Object value) {
  static Codec<TableUpdate> createCodec(Codec<Object> keyCodec, Codec<Object> valueCodec) {
    Codec<@Nullable Object> nullableCodec = Codecs.ofNullable(valueCodec);
    return new Codec<>() {
      @Override
      public void encode(TableUpdate update, Encoder encoder) {
        keyCodec.encode(update.key, encoder);
        nullableCodec.encode(update.value, encoder);
      }

      @Override
      public TableUpdate decode(Decoder decoder) {
        return new TableUpdate(keyCodec.decode(decoder), nullableCodec.decode(decoder));
      }

      @Override
      public Schema getSchema() {
        return new Schema.RecordOf(
            "TableUpdate",
            List.of(
                new Schema.Member("key", keyCodec.getSchema()),
                new Schema.Member("value", nullableCodec.getSchema())));
      }
    };
  }
}
