package dev.ebb.json;

import static dev.ebb.json.JsonTexts.readMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.ebb.api.Format;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MalformedInputTest {
  record Reading(byte level, short count, List<Byte> levels, Map<Byte, String> names) {}

  sealed interface Event {}

  record Leg(int truck, byte[] points, Object note) implements Event {}

  private static final Format<Reading> READING = Json.createFormat(Reading.class);
  private static final Format<Event> EVENT = Json.createUnionFormat(Event.class, "type", Leg.class);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"level\":128,\"count\":0}",
        "{\"level\":255.0,\"count\":0}",
        "{\"level\":0,\"count\":0,\"levels\":[255]}",
        "{\"level\":0,\"count\":0,\"names\":{\"255\":\"a\"}}"
      })
  void rejectsByteOutOfRange(String json) {
    assertThatThrownBy(() -> readMessage(READING, json)).isInstanceOf(DecodingException.class);
  }

  @Test
  void readsEveryNumberThatFits() {
    assertThat(readMessage(READING, "{\"level\":-128.0,\"count\":17.0,\"levels\":[127]}"))
        .isEqualTo(new Reading((byte) -128, (short) 17, List.of((byte) 127), null));
  }

  static Stream<Bytes> listMalformedEvents() {
    return Stream.of(
        Bytes.encodeUtf8("{\"truck\":1,\"points\":\"\uD83D\uDE9AAAA\"}"),
        Bytes.encodeUtf8("{\"truck\":\"\\ud800\"}"),
        Bytes.encodeUtf8("{\"truck\":1e99999999999}"),
        Bytes.wrap(HexFormat.of().parseHex("edb29432")));
  }

  @ParameterizedTest
  @MethodSource("listMalformedEvents")
  void throwsDecodingExceptionWhoseMessageFitsInHeader(Bytes json) {
    var message = new Message(null, json);
    String error =
        catchThrowableOfType(DecodingException.class, () -> EVENT.readValue(message)).getMessage();

    assertThat(Bytes.encodeUtf8Exact(error).decodeUtf8()).startsWith("malformed Event: ");
  }

  @Test
  void ignoresOverflowingExponentInUnknownField() {
    assertThat(readMessage(EVENT, "{\"truck\":1,\"other\":1e99999999999}"))
        .isEqualTo(new Leg(1, null, null));
  }
}
