package dev.ebb.examples.fleet.telemetry;

import dev.ebb.api.codec.Bytes;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Reads the fields of any JSON object, and reports why a value is not one. */
final class JacksonReader {
  // The table of names is shared between records, so its overflow must not fail one of them.
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW).build();
  private static final Map<String, Field> FIELDS_BY_NAME =
      Arrays.stream(Field.values())
          .collect(Collectors.toMap(field -> field.jsonName, field -> field));

  private JacksonReader() {}

  static void readFields(Bytes json, FieldValues values) throws InvalidTelemetryException {
    values.clear();
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), decodeUtf8(json))) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new InvalidTelemetryException("the value is not a JSON object");
      }
      while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
        Field field = FIELDS_BY_NAME.get(parser.currentName());
        JsonToken token = parser.nextToken();
        if (field != null) {
          switch (token) {
            case VALUE_STRING -> values.setString(field, Bytes.encodeUtf8(parser.getString()));
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
                values.setNumber(field, parser.getString());
            default -> values.setOther(field);
          }
        }
        parser.skipChildren();
      }
      if (parser.nextToken() != null) {
        throw new InvalidTelemetryException("the value continues after the JSON object");
      }
    } catch (JacksonException e) {
      throw new InvalidTelemetryException("invalid JSON: " + e.getOriginalMessage());
    }
  }

  /** Jackson's byte parser would also accept UTF-16 and overlong sequences. */
  private static String decodeUtf8(Bytes json) throws InvalidTelemetryException {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(json.toByteBuffer()).toString();
    } catch (CharacterCodingException _) {
      throw new InvalidTelemetryException("the value is not valid UTF-8");
    }
  }
}
