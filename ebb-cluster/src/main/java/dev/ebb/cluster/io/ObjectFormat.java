package dev.ebb.cluster.io;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.compat.Revision;
import java.io.IOException;
import java.util.Map;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** The format of a small object: a {@link VersionedCodec}'s version and value, and their CRC32C. */
public final class ObjectFormat<T> {
  private final String description;
  private final VersionedCodec<T> codec;

  public ObjectFormat(
      String description, int firstVersion, Function<Revision, Codec<T>> codecFactory) {
    this.description = description;
    codec = new VersionedCodec<>(description, firstVersion, codecFactory, Map.of());
  }

  public ObjectFormat(
      String description,
      int firstVersion,
      Class<T> type,
      Map<Integer, Function<Decoder, T>> earlierDecoders) {
    this.description = description;
    codec = new VersionedCodec<>(description, firstVersion, type, earlierDecoders);
  }

  public ObjectFormat(String description, int firstVersion, Class<T> type) {
    this(description, firstVersion, type, Map.of());
  }

  public byte[] encode(T value) {
    int version = codec.getWrittenVersion();
    return encode(version, version, value);
  }

  /** Like {@link #encode(Object)}, but names the format {@code storedVersion}. */
  public byte[] encodeAs(int storedVersion, T value) {
    return encode(storedVersion, codec.getWrittenVersion(), value);
  }

  private byte[] encode(int storedVersion, int contentVersion, T value) {
    var encoder = new Encoder();
    encoder.writeInt(storedVersion);
    codec.getCodec(contentVersion).encode(value, encoder);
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
    try {
      return codec.decodeContent(decoder.readInt(), decoder);
    } catch (DecodingException failure) {
      throw new IOException("cannot read " + description + ": " + failure.getMessage(), failure);
    }
  }

  private static int computeChecksum(byte[] content, int length) {
    var checksum = new CRC32C();
    checksum.update(content, 0, length);
    return (int) checksum.getValue();
  }
}
