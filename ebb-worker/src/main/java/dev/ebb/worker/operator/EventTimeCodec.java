package dev.ebb.worker.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import java.util.function.Function;

/**
 * The stored form of an event-time table's value. Those of release 0.1.0 have no version, and start
 * with a number from 0, so the version is stored negated.
 */
record EventTimeCodec<V, L>(Codec<V> content, Codec<L> legacyContent, Function<L, V> upgrade)
    implements Codec<V> {
  private static final int FORMAT_VERSION = 1;

  static <V extends Record, L extends Record> Codec<V> of(
      Class<V> type, Class<L> legacyType, Function<L, V> upgrade) {
    return new EventTimeCodec<>(Codecs.ofRecord(type), Codecs.ofRecord(legacyType), upgrade);
  }

  @Override
  public void encode(V value, Encoder encoder) {
    encoder.writeSignedVarLong(-FORMAT_VERSION);
    content.encode(value, encoder);
  }

  @Override
  public V decode(Decoder decoder) {
    Bytes value = decoder.readRaw(decoder.getRemaining());
    var versioned = new Decoder(value);
    long version = -versioned.readSignedVarLong();
    if (version <= 0) {
      return upgrade.apply(legacyContent.decode(new Decoder(value)));
    }
    if (version != FORMAT_VERSION) {
      throw new DecodingException(
          "an event-time table has format version " + version + ", expected " + FORMAT_VERSION);
    }
    return content.decode(versioned);
  }
}
