package dev.ebb.json;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.KeyEncoding;
import dev.ebb.api.compat.Revision;

/** Converts values to and from the text of their JSON forms. */
final class JsonTexts {
  private JsonTexts() {}

  static <T> T readMessage(Format<T> format, String json) {
    return format.readValue(Format.TEXT.toMessage(json));
  }

  static <T> String writeMessage(Format<T> format, T value) {
    return Format.TEXT.readValue(format.toMessage(value));
  }

  static <T> String writeStored(Format<T> format, T value) {
    return Codecs.STRING.fromByteArray(format.toByteArray(value));
  }

  static <T> String writeKey(Format<T> format, T key) {
    var encoder = new Encoder();
    KeyEncoding.encodeKey(format, key, encoder);
    return Codecs.STRING.fromByteArray(encoder.toByteArray());
  }

  /** Returns what the latest revision reads after {@code writer} has stored {@code value}. */
  static <T> T storeAndRead(Format<T> format, T value, Revision writer) {
    return format.fromByteArray(writer.call(() -> format.toByteArray(value)));
  }
}
