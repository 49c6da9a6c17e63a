package dev.ebb.json;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.KeyEncoding;
import dev.ebb.api.compat.FirstRelease;

/** Converts values to and from the text of their JSON forms. */
final class JsonTexts {
  enum Writer {
    FIRST_RELEASE,
    CURRENT
  }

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

  static <T> T storeAndRead(Format<T> format, T value) {
    return format.fromByteArray(format.toByteArray(value));
  }

  /** Returns what is read after {@code writer} has stored {@code value}. */
  static <T> T storeAndRead(Format<T> format, T value, Writer writer) {
    return writer == Writer.CURRENT
        ? storeAndRead(format, value)
        : format.fromByteArray(FirstRelease.emulate(() -> format.toByteArray(value)));
  }

  /** Reads a value that an earlier release has stored as {@code json}. */
  static <T> T readStored(Format<T> format, String json) {
    return format.fromByteArray(Codecs.STRING.toByteArray(json));
  }
}
