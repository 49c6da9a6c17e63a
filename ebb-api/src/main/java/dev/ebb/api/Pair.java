package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Two values whose codecs are known only once a pipeline is defined. */
record Pair<A, B extends @Nullable Object>(A first, B second) {
  /** The names appear in the schema, and so in a deploy's messages. */
  static <A, B extends @Nullable Object> Codec<Pair<A, B>> createCodec(
      String firstName, Codec<A> firstCodec, String secondName, Codec<B> secondCodec) {
    return new Codec<>() {
      @Override
      public void encode(Pair<A, B> pair, Encoder encoder) {
        firstCodec.encode(pair.first, encoder);
        secondCodec.encode(pair.second, encoder);
      }

      @Override
      public Pair<A, B> decode(Decoder decoder) {
        return new Pair<>(firstCodec.decode(decoder), secondCodec.decode(decoder));
      }

      @Override
      public Schema getSchema() {
        return new Schema.RecordOf(
            "(" + firstName + ", " + secondName + ")",
            List.of(
                new Schema.Member(firstName, firstCodec.getSchema()),
                new Schema.Member(secondName, secondCodec.getSchema())));
      }
    };
  }
}
