package dev.ebb.cluster.io;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.io.IOException;
import java.util.Map;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * The format of a small object: a version, a value, and a CRC32C of both.
 *
 * @param earlierDecoders read the values of earlier versions
 */
public record ObjectFormat<T>(
    String description,
    int version,
    Codec<T> codec,
    Map<Integer, Function<Decoder, T>> earlierDecoders) {
  public ObjectFormat(String description, int version, Codec<T> codec) {
    this(description, version, codec, Map.of());
  }

  public byte[] encode(T value) {
    var encoder = new Encoder();
    encoder.writeInt(version);
    codec.encode(value, encoder);
    encoder.writeInt(computeChecksum(encoder.getArray(), encoder.getSize()));
    return encoder.toByteArray();
  }

  public T decode(byte[] content) throws IOException {
    int length = content.length - Integer.BYTES;
    if (length < Integer.BYTES
        || new Decoder(new Bytes(content, length, Integer.BYTES)).readInt()
            != computeChecksum(content, length)) {
      throw new IOException(description + " does not match its checksum");
    }
    var decoder = new Decoder(new Bytes(content, 0, length));
    int storedVersion = decoder.readInt();
    Function<Decoder, T> earlierDecoder = earlierDecoders.get(storedVersion);
    if (earlierDecoder != null) {
      return earlierDecoder.apply(decoder);
    }
    if (storedVersion != version) {
      throw new IOException(
          description + " has format version " + storedVersion + ", expected " + version);
    }
    return codec.decode(decoder);
  }

  private static int computeChecksum(byte[] content, int length) {
    var checksum = new CRC32C();
    checksum.update(content, 0, length);
    return (int) checksum.getValue();
  }
}
