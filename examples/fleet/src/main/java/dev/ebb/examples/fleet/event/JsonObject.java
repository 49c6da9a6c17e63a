package dev.ebb.examples.fleet.event;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import java.util.HexFormat;
import java.util.Locale;

/**
 * Builds an output record. It takes only constant names, numbers and enums, so nothing needs
 * escaping.
 */
final class JsonObject {
  private final StringBuilder json = new StringBuilder(192);

  JsonObject put(String name, long value) {
    appendName(name).append(value);
    return this;
  }

  JsonObject put(String name, Enum<?> value) {
    appendName(name).append('"').append(value.name().toLowerCase(Locale.ROOT)).append('"');
    return this;
  }

  JsonObject putHex(String name, long value) {
    appendName(name).append('"').append(HexFormat.of().toHexDigits(value)).append('"');
    return this;
  }

  Message toMessage(int key) {
    return new Message(Bytes.encodeUtf8(Integer.toString(key)), Bytes.encodeUtf8(json + "}"));
  }

  private StringBuilder appendName(String name) {
    return json.append(json.isEmpty() ? '{' : ',').append('"').append(name).append("\":");
  }
}
