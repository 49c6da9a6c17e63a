package dev.ebb.examples.fleet.telemetry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.examples.fleet.telemetry.Telemetry.Leg;
import dev.ebb.examples.fleet.telemetry.Telemetry.Position;
import dev.ebb.examples.fleet.telemetry.Telemetry.Reassignment;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TelemetryJsonTest {
  private static final String JSON =
      """
      {"truck":17,"seq":991,"ts":1767225600123,"lat":41.878113,"lon":-87.629799,"speed":87.4,\
      "heading":271,"waypoint":1302}\
      """;
  private static final Position POSITION =
      new Position(17, 991, 1767225600123L, 41_878_113, -87_629_799, 874, 1302);

  @Test
  void parsesEachType() {
    var points = new byte[2048];
    new Random(1).nextBytes(points);

    assertThat(parseText(JSON)).isEqualTo(POSITION);
    assertThat(
            parseText(
                """
                {"type":"assignment","truck":17,"driver":9021,"depot":311,"region":4,"limit":105}\
                """))
        .isEqualTo(new Reassignment(17, new Assignment(9021, 311, 4, 105)));
    assertThat(parseText(formatLeg(points))).isEqualTo(new Leg(17, 5, Bytes.wrap(points)));
    assertThat(parseText(formatLeg(points).replace("/", "\\/")))
        .isEqualTo(new Leg(17, 5, Bytes.wrap(points)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"truck\":17.0",
        "\"truck\":0.17e2",
        "\"truck\":1700E-2",
        "\"truck\":17.000000000000000000000000",
        " \t\"truck\"\r\n: 17 ",
        "\"tr\\u0075ck\":17",
        "\"truck\":null,\"truck\":17",
        "\"type\":\"position\",\"truck\":17",
        "\"truck\":17,\"driver\":\"not used by positions\"",
        "\"truck\":17,\"other\":{\"truck\":3,\"list\":[null,\"}\"]}",
        "\"truck\":17,\"é\":\"é\"",
        "\"truck\":17,\"\":1,\"last_waypoint\":2"
      })
  void acceptsEquivalentForms(String truckField) {
    assertThat(parseText(JSON.replace("\"truck\":17", truckField))).isEqualTo(POSITION);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "truck":17,   |                          | Missing required creator property 'truck'
          :17,          | :null,                   | truck
          :17,          | :"17",                   | truck
          :17,          | :-1,                     | truck
          :17,          | :17.5,                   | truck
          :17,          | :17.00000000000000000001,| truck
          :17,          | :1e999999999,            | truck
          :17,          | :1e-999999999,           | truck
          :17,          | :2147483648,             | out of range
          :991,         | :9007199254740993,       | from 0 to 9007199254740992
          41.878113     | 90.000001                | field 'lat' must be a number from -90 to 90
          -87.629799    | -1e999                   | field 'lon' must be a number
          87.4          | -0.01                    | field 'speed' must be a number
          "heading":271 | "type":"refuel"          | field 'type' must be one of
          "heading":271 | "type":null              | field 'type' must be one of
          271           | 0271                     | malformed
          271           | 271.                     | malformed
          271           | [1,]                     | malformed
          1302}         | 1302,}                   | malformed
          1302}         | 1302                     | malformed
          1302}         | 1302}x                   | malformed
          1302}         | 1302}{}                  | Trailing token
          {             | [{                       | not a JSON object
          """)
  void rejectsWithCause(String target, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> parseText(JSON.replace(target, Objects.toString(replacement, ""))))
        .isInstanceOf(DecodingException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void rejectsShortLegAndAbsentValueAndInvalidUtf8() {
    assertThatThrownBy(() -> parseText(formatLeg(new byte[2040])))
        .hasMessage("field 'points' has 2040 bytes, expected 2048");
    assertThatThrownBy(() -> parseTelemetry(null)).hasMessage("the message has no value");
    byte[] latin1 = JSON.replace("heading", "é").getBytes(StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> parseTelemetry(Bytes.wrap(latin1)))
        .hasMessageContaining("Invalid UTF-8");
  }

  @Test
  void readsOnlyItsSlice() {
    byte[] array = ("xx" + JSON + "yy").getBytes(StandardCharsets.UTF_8);

    assertThat(parseTelemetry(new Bytes(array, 2, JSON.length()))).isEqualTo(POSITION);
    assertThatThrownBy(() -> parseTelemetry(new Bytes(array, 2, JSON.length() - 1)))
        .isInstanceOf(DecodingException.class);
  }

  private Telemetry parseText(String json) {
    return parseTelemetry(Bytes.encodeUtf8(json));
  }

  private static Telemetry parseTelemetry(Bytes json) {
    return TelemetryJson.FORMAT.readValue(new Message(null, json)).toTelemetry();
  }

  private static String formatLeg(byte[] points) {
    return "{\"type\":\"leg\",\"truck\":17,\"leg\":5,\"points\":\"%s\"}"
        .formatted(Base64.getEncoder().encodeToString(points));
  }
}
