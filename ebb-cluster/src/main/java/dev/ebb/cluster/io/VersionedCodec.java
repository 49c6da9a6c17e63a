package dev.ebb.cluster.io;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import java.util.Map;
import java.util.function.Function;

/**
 * A stored format, which starts with its version.
 *
 * @param earlierDecoders by version, the readers of the content that earlier releases wrote
 */
public record VersionedCodec<T>(
    String formatName,
    int version,
    Codec<T> content,
    Map<Integer, Function<Decoder, T>> earlierDecoders)
    implements Codec<T> {
  public VersionedCodec(String formatName, int version, Codec<T> content) {
    this(formatName, version, content, Map.of());
  }

  @Override
  public void encode(T value, Encoder encoder) {
    encoder.writeVarLong(version);
    content.encode(value, encoder);
  }

  @Override
  public T decode(Decoder decoder) {
    long storedVersion = decoder.readVarLong();
    if (storedVersion == version) {
      return content.decode(decoder);
    }
    Function<Decoder, T> earlierDecoder = earlierDecoders.get((int) storedVersion);
    if (earlierDecoder == null) {
      throw new DecodingException(
          "%s has format version %d, but this build reads version %d"
              .formatted(formatName, storedVersion, version));
    }
    return earlierDecoder.apply(decoder);
  }
}
