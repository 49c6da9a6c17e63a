package dev.ebb.json.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.KeyEncoding;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what the JSON of a stored value omits. If a round trip loses anything, the JSON is followed
 * by the value's binary form. That takes the position of a {@link PatternedTimes} patch and ends
 * like one, so tools show only the JSON.
 *
 * @param codec the binary codec, which must name the value's classes and fields when it is called
 */
record OmittedFields<T>(Codec<T> codec) {
  private static final byte[] PREFIX = {0, 1, '{'};
  private static final byte[] SUFFIX = {'}', 0};

  /** Returns null if {@code reader} restores {@code value} from {@code json}. */
  byte @Nullable [] tryAppendFields(byte[] json, T value, Function<Bytes, T> reader) {
    byte[] fields;
    try {
      if (isRestored(json, value, reader)) {
        return null;
      }
      fields = Base64.getEncoder().encode(codec.toByteArray(value));
    } catch (RuntimeException _) {
      return null; // The binary codec refuses the value, which therefore has only its JSON.
    }
    var stored = new Encoder();
    for (byte[] part : new byte[][] {json, PREFIX, fields, SUFFIX}) {
      stored.writeRaw(part, 0, part.length);
    }
    return stored.toByteArray();
  }

  /** Returns null if {@code stored} does not have the binary form. */
  @Nullable T tryReadFields(Bytes stored) {
    if (stored.length() == 0 || stored.array()[stored.offset() + stored.length() - 1] != 0) {
      return null;
    }
    String text = new String(stored.toByteArray(), StandardCharsets.ISO_8859_1);
    int start = text.indexOf(new String(PREFIX, StandardCharsets.ISO_8859_1));
    return start < 0
        ? null
        : codec.fromByteArray(
            Base64.getDecoder()
                .decode(text.substring(start + PREFIX.length, text.length() - SUFFIX.length)));
  }

  private boolean isRestored(byte[] json, T value, Function<Bytes, T> reader) {
    byte[] expected = encodeCanonical(value);
    try {
      return Arrays.equals(expected, encodeCanonical(reader.apply(Bytes.wrap(json))));
    } catch (DecodingException _) {
      return false;
    }
  }

  /** Ignores the classes of containers, which JSON does not keep. */
  private byte[] encodeCanonical(T value) {
    var encoder = new Encoder();
    KeyEncoding.encodeKey(codec, value, encoder);
    return encoder.toByteArray();
  }
}
