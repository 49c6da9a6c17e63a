package dev.ebb.runtime.watermark;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.FeatureLevel;
import dev.ebb.api.compat.Revision;
import java.util.ArrayList;
import java.util.function.Function;

/**
 * The stored form of an event-time table's value. Those of release 0.1.0 have no version, and start
 * with a number from 0, so the version is stored negated.
 */
public record EventTimeCodec<V>(int version, Codec<V> content, Function<Bytes, V> earlierDecoder)
    implements Codec<V> {
  /** Returns the codec of version 1. */
  public static <V extends Record, L extends Record> EventTimeCodec<V> of(
      Class<V> type, Class<L> legacyType, Function<L, V> upgrade) {
    Codec<L> legacyContent = Codecs.ofRecord(legacyType);
    return new EventTimeCodec<>(
        1, Codecs.ofRecord(type), value -> upgrade.apply(legacyContent.decode(new Decoder(value))));
  }

  public <N extends Record> EventTimeCodec<N> addVersion(Class<N> type, Function<V, N> upgrade) {
    return addVersion(Codecs.ofRecord(type), upgrade);
  }

  public <N> EventTimeCodec<N> addVersion(Codec<N> newContent, Function<V, N> upgrade) {
    return new EventTimeCodec<>(
        version + 1, newContent, value -> upgrade.apply(decode(new Decoder(value))));
  }

  /**
   * Returns a codec that writes the form of the current feature level, and reads all forms. Each
   * level has the version after that of the previous one.
   */
  public <N> Codec<N> addLevels(Class<N> type, Function<V, N> upgrade) {
    var codecs = new ArrayList<EventTimeCodec<N>>();
    for (Revision level : FeatureLevel.SUPPORTED) {
      var levelContent = new RevisionCodec<>(type, level);
      codecs.add(
          codecs.isEmpty()
              ? addVersion(levelContent, upgrade)
              : codecs.getLast().addVersion(levelContent, Function.identity()));
    }
    return new Codec<>() {
      @Override
      public void encode(N value, Encoder encoder) {
        codecs.get(FeatureLevel.SUPPORTED.indexOf(FeatureLevel.getActive())).encode(value, encoder);
      }

      @Override
      public N decode(Decoder decoder) {
        return codecs.getLast().decode(decoder);
      }
    };
  }

  @Override
  public void encode(V value, Encoder encoder) {
    encoder.writeSignedVarLong(-version);
    content.encode(value, encoder);
  }

  @Override
  public V decode(Decoder decoder) {
    Bytes value = decoder.readRaw(decoder.getRemaining());
    var versioned = new Decoder(value);
    long storedVersion = -versioned.readSignedVarLong();
    if (storedVersion > version) {
      throw new DecodingException(
          "an event-time table has format version " + storedVersion + ", expected " + version);
    }
    return storedVersion < version ? earlierDecoder.apply(value) : content.decode(versioned);
  }
}
